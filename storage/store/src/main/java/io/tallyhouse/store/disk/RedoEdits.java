package io.tallyhouse.store.disk;

import io.tallyhouse.store.disk.IndexDatabase.Edit;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The last edit of each key in one lap of the {@link RedoLog}. One thread adds, and any may read. A walk down a large
 * tree misses the processor's cache at every step, so only a scan, and the first put of a key, make one.
 */
final class RedoEdits {
    /** Comparable, so that keys which were chosen to collide cost little. */
    static final class Key implements Comparable<Key> {
        private final byte[] bytes;
        private final int hash;

        Key(byte[] bytes) {
            this.bytes = bytes;
            CRC32C crc = new CRC32C();
            crc.update(bytes);
            hash = (int) crc.getValue();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Key key && Arrays.equals(bytes, key.bytes);
        }

        @Override
        public int hashCode() {
            return hash;
        }

        @Override
        public int compareTo(Key other) {
            return Arrays.compareUnsigned(bytes, other.bytes);
        }
    }

    private final Map<Key, Edit> latest;
    /** A set for each section, since a queue's keys then go at the end, along a path that is in the cache. */
    private final List<NavigableSet<byte[]>> keysPut = Stream.<NavigableSet<byte[]>>generate(
                    () -> new ConcurrentSkipListSet<>(Arrays::compareUnsigned))
            .limit(Section.TAGS)
            .toList();

    RedoEdits(int expected) {
        latest = new ConcurrentHashMap<>(expected);
    }

    @Nullable
    Edit get(Key key) {
        return latest.get(key);
    }

    void add(Edit edit) {
        Key key = new Key(edit.key());
        Edit before = latest.put(key, edit);
        boolean wasPut = before != null && before.value() != null;
        if (edit.value() != null && !wasPut) {
            keysPut.get(Section.indexOf(edit.key())).add(edit.key());
        } else if (edit.value() == null && wasPut && Section.isPutOnce(edit.key())) {
            latest.remove(key);
        }
    }

    int size() {
        return latest.size();
    }

    /** Within one section. Some may have been deleted since. */
    Iterator<byte[]> keysPut(byte[] from, byte[] to) {
        return keysPut.get(Section.indexOf(from)).subSet(from, to).iterator();
    }

    /** The puts and then the deletes, each in order, which is how RocksDB inserts fastest. */
    Iterator<Edit> all() {
        Stream<Edit> puts = keysPut.stream()
                .flatMap(NavigableSet::stream)
                .map(key -> latest.get(new Key(key)))
                .filter(Objects::nonNull)
                .filter(edit -> edit.value() != null);
        Stream<Edit> deletes = latest.values().stream()
                .filter(edit -> edit.value() == null)
                .sorted((first, second) -> Arrays.compareUnsigned(first.key(), second.key()));
        return Stream.concat(puts, deletes).toList().iterator();
    }
}
