package io.tallyhouse.store.disk;

import com.google.protobuf.ByteString;
import io.tallyhouse.store.format.Row;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The rows written last, so that the check of a fresh upload is answered on the I/O thread. Each key has one slot and
 * the newcomer takes it: a cache that favours frequent keys would turn away just the ones wanted here.
 */
public final class RecentRows {
    private static final int SLOT_BITS = 18;
    /** With the slots, this bounds the cache at about 110 MB; keys of the usual length fill 80. */
    private static final int MAX_KEY_CHARACTERS = 200;

    private record Entry(String key, ByteString row) {}

    private final AtomicReferenceArray<@Nullable Entry> slots = new AtomicReferenceArray<>(1 << SLOT_BITS);

    /** Spreads keys evenly over {@code 1 << bits} slots. */
    public static int slotOf(String key, int bits) {
        return (key.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - bits);
    }

    @Nullable
    Row get(String key) {
        Entry entry = slots.get(slotOf(key, SLOT_BITS));
        return entry != null && entry.key().equals(key) ? Formats.parse(Row.parser(), entry.row()) : null;
    }

    void put(String key, ByteString row) {
        if (key.length() <= MAX_KEY_CHARACTERS) {
            slots.set(slotOf(key, SLOT_BITS), new Entry(key, row));
        }
    }

    void forget(String key) {
        slots.updateAndGet(
                slotOf(key, SLOT_BITS), entry -> entry == null || entry.key().equals(key) ? null : entry);
    }
}
