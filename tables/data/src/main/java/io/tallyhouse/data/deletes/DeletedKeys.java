package io.tallyhouse.data.deletes;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import io.tallyhouse.data.columns.HeapBytes;
import io.tallyhouse.model.catalog.FileEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * The keys of some equality delete files, and the rows that they match. A key is its leaf values alone, so a null struct
 * equals a struct of nulls. Null equals null and NaN equals NaN, but the two zeros differ, as in Iceberg's Java readers.
 */
public final class DeletedKeys {
    private static final int BYTES_PER_MAP_ENTRY = 96;

    private final long maxHeapBytes;
    private final Map<Types.StructType, Keys> byColumns = new HashMap<>();
    private long heapBytes;

    public DeletedKeys(long maxHeapBytes) {
        this.maxHeapBytes = maxHeapBytes;
    }

    public void add(RowSource delete) {
        add(delete, _ -> {
            checkArgument(heapBytes <= maxHeapBytes, "its keys do not fit in memory");
            return true;
        });
    }

    private void add(RowSource delete, IntPredicate takesPosition) {
        Schema columns = delete.keyColumns();
        Keys keys = byColumns.computeIfAbsent(
                columns.asStruct(), _ -> new Keys(columns, delete.entry().getEqualityIdsList()));
        Long sequenceNumber = delete.entry().getDataSequenceNumber();
        keys.newest = Math.max(keys.newest, sequenceNumber);
        delete.forEachRow(keys.columns, (row, position) -> {
            if (takesPosition.test(position)) {
                Object key = keys.of(row);
                keys.deletedAt.merge(key, sequenceNumber, Math::max);
                heapBytes += BYTES_PER_MAP_ENTRY + HeapBytes.of(key);
            }
        });
    }

    /** Adds the keys from a position on while they fit, and returns the position of the first that did not. */
    public OptionalInt addFrom(RowSource delete, int first) {
        AtomicInteger leftOut = new AtomicInteger(-1);
        add(delete, position -> {
            if (position >= first && heapBytes > maxHeapBytes) {
                leftOut.compareAndSet(-1, position);
            }
            return position >= first && leftOut.get() < 0;
        });
        return leftOut.get() < 0 ? OptionalInt.empty() : OptionalInt.of(leftOut.get());
    }

    public long heapBytes() {
        return heapBytes;
    }

    /** Whether {@link #match} would read the file. */
    public boolean reach(FileEntry data) {
        return byColumns.values().stream().anyMatch(keys -> DeleteScope.equalityReaches(keys.newest, data));
    }

    /** Passes the positions of the deleted rows. Every delete must be of the file's partition, or table-wide. */
    public void match(RowSource data, IntConsumer deleted) {
        FileEntry entry = data.entry();
        for (Keys keys : byColumns.values()) {
            if (DeleteScope.equalityReaches(keys.newest, entry)) {
                data.forEachRow(keys.columns, (row, position) -> {
                    Long deletedAt = keys.deletedAt.get(keys.of(row));
                    if (deletedAt != null && DeleteScope.equalityReaches(deletedAt, entry)) {
                        deleted.accept(position);
                    }
                });
            }
        }
    }

    private static final class Keys {
        final Schema columns;
        final List<int[]> leaves;

        /** The highest sequence number at which each key was deleted. */
        final Map<@Nullable Object, Long> deletedAt = new HashMap<>();

        long newest;

        Keys(Schema columns, List<Integer> ids) {
            this.columns = columns;
            this.leaves = ids.stream().map(id -> path(columns, id)).toList();
        }

        @Nullable
        Object of(StructLike row) {
            if (leaves.size() == 1) {
                return leaf(row, leaves.getFirst());
            }
            List<@Nullable Object> values = new ArrayList<>(leaves.size());
            for (int[] path : leaves) {
                values.add(leaf(row, path));
            }
            return values;
        }

        private static @Nullable Object leaf(StructLike row, int[] path) {
            Object value = row;
            for (int depth = 0; value != null && depth < path.length; depth++) {
                value = ((StructLike) value).get(path[depth], Object.class);
            }
            return value;
        }

        /** The positions that lead from a row to a field. */
        private static int[] path(Schema columns, int id) {
            Map<Integer, Integer> parents = TypeUtil.indexParents(columns.asStruct());
            Deque<Integer> path = new ArrayDeque<>();
            for (Integer field = id; field != null; field = parents.get(field)) {
                Integer parent = parents.get(field);
                Type around = parent == null ? columns.asStruct() : columns.findType(parent);
                checkArgument(around.isStructType(), "it matches on a field of a list or map");
                path.addFirst(around.asStructType().fields().indexOf(columns.findField(field)));
            }
            return Ints.toArray(path);
        }
    }
}
