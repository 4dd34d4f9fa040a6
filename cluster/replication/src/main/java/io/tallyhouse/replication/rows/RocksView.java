package io.tallyhouse.replication.rows;

import com.google.protobuf.ByteString;
import io.tallyhouse.replication.Rows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * Rows as one thread sees them. It closes the cursors that their user forgot, and remembers a storage error even if
 * its user caught it: a refusal caused by one replica's disk must not pass for a command's result.
 */
final class RocksView implements Rows {
    private final Set<RocksCursor> cursors = new HashSet<>();
    private final RocksFamilies families;
    private final ReadOptions options;
    private @Nullable RuntimeException failure;

    RocksView(RocksFamilies families, ReadOptions options) {
        this.families = families;
        this.options = options;
    }

    RocksIterator iterate(byte[] from, ReadOptions bounded) {
        return families.database().newIterator(families.of(from), bounded);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        try {
            return families.database().get(families.of(key), options, key);
        } catch (RocksDBException problem) {
            throw failed(problem);
        }
    }

    @Override
    public Cursor scan(byte[] from, byte[] to) {
        RocksCursor cursor = new RocksCursor(from, to, options, this);
        cursors.add(cursor);
        cursor.start(from);
        return cursor;
    }

    /** See {@link FilteredRows.Lister}. Deleted rows count as work too. */
    Optional<List<byte[]>> keys(byte[] prefix, int most) {
        List<byte[]> keys = new ArrayList<>();
        try (Slice end = new Slice(Rows.after(prefix));
                ReadOptions bounded = new ReadOptions(options)
                        .setIterateUpperBound(end)
                        .setMaxSkippableInternalKeys(most)
                        .setFillCache(false);
                RocksIterator iterator = iterate(prefix, bounded)) {
            for (iterator.seek(prefix); iterator.isValid() && keys.size() <= most; iterator.next()) {
                keys.add(iterator.key());
            }
            iterator.status();
        } catch (RocksDBException tooManyDeletedOrUnreadable) {
            return Optional.empty();
        }
        return keys.size() <= most ? Optional.of(keys) : Optional.empty();
    }

    RuntimeException failed(RocksDBException problem) {
        failure = RocksErrors.unchecked(problem);
        return failure;
    }

    void closed(RocksCursor cursor) {
        cursors.remove(cursor);
    }

    /** Runs a command or query on these rows. */
    ByteString run(Supplier<ByteString> work) {
        ByteString result;
        try {
            result = work.get();
        } catch (RuntimeException problem) {
            throw failure == null ? problem : failure;
        } finally {
            if (!cursors.isEmpty()) {
                List.copyOf(cursors).forEach(RocksCursor::close);
            }
        }
        if (failure != null) {
            throw failure;
        }
        return result;
    }
}
