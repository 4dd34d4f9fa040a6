package io.tallyhouse.catalog.protocol;

import io.tallyhouse.model.TableId;
import java.util.Locale;
import java.util.Optional;

/**
 * A customer, and where its names and credentials are.
 *
 * @param id never used again, unlike the name
 */
public record TenantAccount(int id, String name, int homeShard) {
    /** The table with this UUID, unless it could only be another tenant's. It may not exist. */
    public Optional<TableId> tableWithUuid(String uuid) {
        return TableId.parse(uuid.toLowerCase(Locale.ROOT)).filter(table -> table.tenant() == id);
    }
}
