package io.tallyhouse.store.disk;

import com.google.common.collect.Iterators;
import io.tallyhouse.store.disk.IndexDatabase.Edit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The edits that only the {@link RedoLog} has synced, laid over the database. It takes them a lap at a time, so no
 * batch waits for it, and it never sees what lived for less than a lap. Any thread may read.
 */
final class Overlay {
    /** Enough for the deletes that all workers have under way. */
    private static final int RECENT_READS = 1 << 13;

    /**
     * @param recentReads what the database said of some rows, by their hashes, since a vote reads the row that its promise
     *     has just read. A change of such a row is in one of these laps, which come first
     */
    private record Laps(RedoEdits open, RedoEdits ended, AtomicReferenceArray<@Nullable Edit> recentReads) {
        Laps(RedoEdits open, RedoEdits ended) {
            this(open, ended, new AtomicReferenceArray<>(RECENT_READS));
        }

        @Nullable
        Edit inMemory(byte[] key, int hash) {
            Edit edit = latest(key, hash);
            if (edit != null) {
                return edit;
            }
            Edit read = recentReads.get(hash & (RECENT_READS - 1));
            return read != null && Arrays.equals(read.key(), key) ? read : null;
        }

        /** Other sections are also written straight to the database. */
        Edit noteRead(Edit read, int hash) {
            if (Section.ROWS.has(read.key())) {
                recentReads.lazySet(hash & (RECENT_READS - 1), read);
            }
            return read;
        }

        @Nullable
        Edit latest(byte[] key) {
            return latest(key, RedoEdits.hash(key));
        }

        private @Nullable Edit latest(byte[] key, int hash) {
            Edit edit = open.get(key, hash);
            return edit != null ? edit : ended.get(key, hash);
        }
    }

    private final IndexDatabase database;
    private final StampedLock applying = new StampedLock();
    private volatile Laps laps = new Laps(new RedoEdits(0), new RedoEdits(0));

    Overlay(IndexDatabase database) {
        this.database = database;
    }

    Optional<byte[]> get(byte[] key) {
        Laps now = laps;
        int hash = RedoEdits.hash(key);
        Edit edit = now.inMemory(key, hash);
        if (edit == null) {
            edit = now.noteRead(new Edit(key, database.get(key).orElse(null)), hash);
        }
        return Optional.ofNullable(edit.value());
    }

    List<Optional<byte[]>> getAll(List<byte[]> keys) {
        Laps now = laps;
        List<Optional<byte[]>> values = new ArrayList<>(keys.size());
        List<byte[]> unknown = new ArrayList<>();
        List<Integer> places = new ArrayList<>();
        for (byte[] key : keys) {
            Edit edit = now.inMemory(key, RedoEdits.hash(key));
            if (edit == null) {
                unknown.add(key);
                places.add(values.size());
            }
            values.add(Optional.ofNullable(edit).map(Edit::value));
        }
        Iterator<Integer> place = places.iterator();
        for (Edit read : database.getAll(unknown)) {
            now.noteRead(read, RedoEdits.hash(read.key()));
            values.set(place.next(), Optional.ofNullable(read.value()));
        }
        return values;
    }

    /** The key's last edit, which is a delete if it has had none. Null if only the disk can tell. */
    @Nullable
    Edit peek(byte[] key) {
        Laps now = laps;
        int hash = RedoEdits.hash(key);
        Edit edit = now.inMemory(key, hash);
        return edit != null || database.mayHave(key) ? edit : now.noteRead(new Edit(key, null), hash);
    }

    /** Up to {@code limit} entries of one section, from {@code from} and below {@code to}, as they were at one moment. */
    <T> List<T> scan(byte[] from, byte[] to, int limit, BiFunction<byte[], byte[], T> decode) {
        if (Arrays.compareUnsigned(from, to) >= 0) {
            return List.of();
        }
        for (int wanted = limit; ; ) {
            Laps before = laps;
            List<Edit> stored = database.scan(from, to, wanted);
            boolean isAll = stored.size() < wanted;
            byte[] end = isAll ? to : Section.after(stored.getLast().key());
            List<Edit> found = mergeBetweenBatches(before, stored, from, end, limit);
            if (laps.open() != before.open()) {
                // The database may have moved on past these laps.
                continue;
            }
            if (isAll || found.size() == limit) {
                return found.stream().map(edit -> edit.decode(decode)).toList();
            }
            wanted *= 2;
        }
    }

    /** The writer's thread only. */
    void apply(List<Edit> edits) {
        long stamp = applying.writeLock();
        try {
            edits.forEach(laps.open()::add);
        } finally {
            applying.unlockWrite(stamp);
        }
    }

    int openKeys() {
        return laps.open().size();
    }

    /** The writer's thread only, once the lap before has been stored. */
    void endLap() {
        laps = new Laps(new RedoEdits(openKeys()), laps.open());
    }

    /** Syncs the ended lap to the database, together with {@code checkpoint}. */
    void storeEndedLap(Edit checkpoint) {
        database.write(Iterators.concat(
                Iterators.singletonIterator(checkpoint),
                new CheckpointChain(database).next().iterator(),
                laps.ended().all()));
        laps = new Laps(laps.open(), new RedoEdits(0));
    }

    /** Locks only on a second try, since the writer should not wait for a thread of lower priority. */
    private List<Edit> mergeBetweenBatches(Laps over, List<Edit> stored, byte[] from, byte[] to, int limit) {
        long stamp = applying.tryOptimisticRead();
        List<Edit> found = merge(over, stored, from, to, limit);
        if (applying.validate(stamp)) {
            return found;
        }
        stamp = applying.readLock();
        try {
            return merge(over, stored, from, to, limit);
        } finally {
            applying.unlockRead(stamp);
        }
    }

    private static List<Edit> merge(Laps over, List<Edit> stored, byte[] from, byte[] to, int limit) {
        Iterator<byte[]> keys = Iterators.mergeSorted(
                List.of(
                        over.open().keysPut(from, to),
                        over.ended().keysPut(from, to),
                        Iterators.transform(stored.iterator(), Edit::key)),
                Arrays::compareUnsigned);
        List<Edit> found = new ArrayList<>();
        int next = 0;
        for (byte[] previous = {}; found.size() < limit && keys.hasNext(); ) {
            byte[] key = keys.next();
            if (!Arrays.equals(key, previous)) {
                Edit old =
                        next < stored.size() && Arrays.equals(stored.get(next).key(), key) ? stored.get(next++) : null;
                Edit recent = over.latest(key);
                Edit edit = recent != null ? recent : old;
                if (edit != null && edit.value() != null) {
                    found.add(edit);
                }
            }
            previous = key;
        }
        return found;
    }
}
