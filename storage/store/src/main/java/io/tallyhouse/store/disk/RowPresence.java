package io.tallyhouse.store.disk;

import io.tallyhouse.runtime.KeyFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rules out rows that the database does not have, which is what every upload asks on each of its holders. It hears of
 * each row before the database does, and is never stored, so no crash or repair can make it wrong. A filter cannot forget, so
 * a new one is made from the database whenever the rows that were put since outnumber those that it began with. See
 * journal/design/absent-keys.md.
 */
final class RowPresence {
    /** They take 64 MiB. With more, more absent keys pass, and are left to the database's own filters. */
    private static final int MOST_KEYS = 32 << 20;

    private final long leastKeys;

    /** Null until the first has been made. */
    private volatile @Nullable KeyFilter filter;

    private @Nullable KeyFilter next;
    private long putsLeft;

    RowPresence(long leastKeys) {
        this.leastKeys = leastKeys;
    }

    boolean mayHave(byte[] key) {
        KeyFilter known = filter;
        return known == null || !Section.ROWS.has(key) || known.mayHave(key);
    }

    /** Call before the database gets the key. */
    synchronized void put(byte[] key) {
        if (Section.ROWS.has(key)) {
            putsLeft--;
            if (filter != null) {
                filter.add(key);
            }
            if (next != null) {
                next.add(key);
            }
        }
    }

    synchronized boolean isDue() {
        return putsLeft <= 0;
    }

    /**
     * One thread at a time.
     *
     * @param rows about how many there are
     * @param pages gives some keys of rows from a key on, and none at their end. It must show every key that was {@link
     *     #put} before it was first asked, unless that has been deleted
     */
    void renew(long rows, Pages pages) {
        long room = Math.max(rows, leastKeys);
        KeyFilter fresh = new KeyFilter((int) Math.min(2 * room, MOST_KEYS));
        begin(fresh, room);
        boolean isWhole = false;
        try {
            for (List<byte[]> page = pages.from(Section.ROWS.key());
                    !page.isEmpty();
                    page = pages.from(Section.after(page.getLast()))) {
                addAll(page, fresh);
            }
            isWhole = true;
        } finally {
            end(isWhole);
        }
    }

    @FunctionalInterface
    interface Pages {
        List<byte[]> from(byte[] key);
    }

    private synchronized void begin(KeyFilter fresh, long room) {
        next = fresh;
        putsLeft = room;
    }

    private synchronized void addAll(List<byte[]> keys, KeyFilter fresh) {
        keys.forEach(fresh::add);
    }

    private synchronized void end(boolean isWhole) {
        filter = isWhole ? next : filter;
        putsLeft = isWhole ? putsLeft : 0;
        next = null;
    }
}
