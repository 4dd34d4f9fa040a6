package io.tallyhouse.catalog.machine.retention;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.ShardRowKind;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.WritableRows;
import org.jspecify.annotations.Nullable;

/** How many pins each tenant's credentials hold in the shard. A tenant with none has no row. */
final class PinCounts {
    private PinCounts() {}

    static void requireBelow(TableView table, long limit) {
        if (count(table) >= limit) {
            throw Failure.UNAVAILABLE.because("this tenant is at its limit 'pins-per-shard' of " + limit);
        }
    }

    /** For a pin that comes or goes with its table. */
    static void adjust(WritableRows rows, int tenant, int change) {
        byte[] key = key(tenant).bytes();
        long count = count(rows.get(key)) + change;
        if (count == 0) {
            rows.delete(key);
        } else {
            rows.put(key, Longs.toByteArray(count));
        }
    }

    static void adjust(TableEdit table, int change) {
        long count = count(table) + change;
        if (count == 0) {
            table.delete(key(table));
        } else {
            table.put(key(table), Longs.toByteArray(count));
        }
    }

    private static long count(TableView table) {
        return count(table.get(key(table)));
    }

    private static long count(byte @Nullable [] stored) {
        return stored == null ? 0 : Longs.fromByteArray(stored);
    }

    private static Key key(TableView table) {
        return key(table.id.tenant());
    }

    private static Key key(int tenant) {
        return ShardRowKind.PIN_COUNT.key().addInt(tenant);
    }
}
