package io.tallyhouse.catalog.retention;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.table.Key;
import io.tallyhouse.catalog.table.TableEdit;
import io.tallyhouse.catalog.table.TableView;
import io.tallyhouse.model.Failure;

/** How many pins each tenant's credentials hold in the shard. A tenant with none has no row. */
final class PinCounts {
    private static final int MARKER = 0x11;

    private PinCounts() {}

    static void requireBelow(TableView table, long limit) {
        if (count(table) >= limit) {
            throw Failure.UNAVAILABLE.because("this tenant is at its limit 'pins-per-shard' of " + limit);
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
        byte[] stored = table.get(key(table));
        return stored == null ? 0 : Longs.fromByteArray(stored);
    }

    private static Key key(TableView table) {
        return new Key().addInt(0).addByte(MARKER).addInt(table.id.tenant());
    }
}
