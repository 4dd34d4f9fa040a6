package io.tallyhouse.model.catalog;

import io.tallyhouse.model.upgrade.Gate;
import io.tallyhouse.model.upgrade.Level;
import java.util.List;
import java.util.function.Supplier;

/** Everything that can be done to a table once its id is known. Names and tenants are the home shards' business. */
public record Catalog(
        Gate gate,
        Supplier<List<Integer>> shards,
        Tables tables,
        Commits commits,
        Pins pins,
        Upkeep upkeep,
        Inventory inventory)
        implements Gate {
    @Override
    public Level level() {
        return gate.level();
    }
}
