package io.tallyhouse.backup;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.primitives.Bytes;
import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.wire.SavedShard;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.Rows.Cursor;
import java.util.Arrays;
import java.util.Map.Entry;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One shard's rows in a backup, read a file at a time. */
final class SavedRows implements Rows {
    private static final int FILES_IN_MEMORY = 6;

    private final NavigableMap<byte[], Integer> filesByStart = new TreeMap<>(Arrays::compareUnsigned);
    private final LoadingCache<Integer, NavigableMap<byte[], byte[]>> files;

    SavedRows(Backup backup, SavedShard shard) {
        shard.getRowFileStartsList().forEach(start -> filesByStart.put(start.toByteArray(), filesByStart.size()));
        // Caffeine may turn a new entry away, and a scan would then read its file again for each row.
        files = CacheBuilder.newBuilder()
                .maximumSize(FILES_IN_MEMORY)
                .softValues()
                .build(CacheLoader.from(file -> {
                    NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
                    backup.rows(shard.getNumber(), file)
                            .forEach(piece -> rows.merge(
                                    piece.getKey().toByteArray(),
                                    piece.getValue().toByteArray(),
                                    Bytes::concat));
                    return rows;
                }));
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        Entry<byte[], Integer> file = filesByStart.floorEntry(key);
        return file == null ? null : files.getUnchecked(file.getValue()).get(key);
    }

    @Override
    public Cursor scan(byte[] from, byte[] to) {
        return new Cursor() {
            private @Nullable Entry<byte[], byte[]> row = atOrAfter(from);

            @Override
            public boolean valid() {
                return row != null && Arrays.compareUnsigned(row.getKey(), to) < 0;
            }

            @Override
            public byte[] key() {
                return Objects.requireNonNull(row).getKey();
            }

            @Override
            public byte[] value() {
                return Objects.requireNonNull(row).getValue();
            }

            @Override
            public void next() {
                row = atOrAfter(Arrays.copyOf(key(), key().length + 1));
            }

            @Override
            public void seek(byte[] target) {
                if (valid() && Arrays.compareUnsigned(target, key()) > 0) {
                    row = atOrAfter(target);
                }
            }

            @Override
            public void close() {}
        };
    }

    private @Nullable Entry<byte[], byte[]> atOrAfter(byte[] key) {
        for (int file : filesByStart
                .tailMap(Objects.requireNonNullElse(filesByStart.floorKey(key), key))
                .values()) {
            Entry<byte[], byte[]> row = files.getUnchecked(file).ceilingEntry(key);
            if (row != null) {
                return row;
            }
        }
        return null;
    }
}
