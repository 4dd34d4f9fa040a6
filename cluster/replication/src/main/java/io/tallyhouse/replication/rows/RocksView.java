package io.tallyhouse.replication.rows;

import com.google.protobuf.ByteString;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.runtime.tombstones.LeapingCursor;
import io.tallyhouse.runtime.tombstones.RocksKeys;
import io.tallyhouse.runtime.tombstones.SortedKeys;
import io.tallyhouse.runtime.tombstones.Tombstones;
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
    private final Supplier<Tombstones.View> tombstones;
    private final SortedKeys stored;
    private @Nullable RuntimeException failure;

    RocksView(RocksFamilies families, ReadOptions options, Supplier<Tombstones.View> tombstones) {
        this.families = families;
        this.options = options;
        this.tombstones = tombstones;
        this.stored = new RocksKeys(families.database(), families::of, options, this::failed);
    }

    SortedKeys stored() {
        return stored;
    }

    /** The range must lie in one family. */
    LeapingCursor scanFamily(byte[] from, byte[] to) {
        return tombstones.get().scan(stored, from, to);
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
        RocksCursor cursor = new RocksCursor(from, to, this);
        cursors.add(cursor);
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
                RocksIterator iterator = families.database().newIterator(families.of(prefix), bounded)) {
            for (iterator.seek(prefix); iterator.isValid() && keys.size() <= most; iterator.next()) {
                keys.add(iterator.key());
            }
            iterator.status();
        } catch (RocksDBException tooManyDeletedOrUnreadable) {
            return Optional.empty();
        }
        return keys.size() <= most ? Optional.of(keys) : Optional.empty();
    }

    private RuntimeException failed(RocksDBException problem) {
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
