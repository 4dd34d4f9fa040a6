package io.tallyhouse.cli;

import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;

/** Loads that start together all find their table missing, and only one can make it. */
public final class MissingTables {
    private MissingTables() {}

    /** Another's table may have other columns, so the caller must check that its rows fit. */
    public static Table createOrLoad(Tenant tenant, TableIdentifier name, PartitionSpec spec) {
        try {
            return tenant.createTable(name, spec.schema(), spec, Map.of());
        } catch (RequestException taken) {
            if (taken.failure() != Failure.ALREADY_EXISTS) {
                throw taken;
            }
            try {
                return tenant.table(name);
            } catch (RequestException missing) {
                // The name may be a view's.
                throw missing.failure() == Failure.NO_SUCH_TABLE ? taken : missing;
            }
        }
    }
}
