package io.tallyhouse.model.catalog;

import com.google.common.collect.ImmutableSet;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Columns' types by field id, in two arrays. A hash table has an object for each, which a commit would find in no cache. */
final class ColumnsById extends AbstractMap<Integer, Type> {
    private final int[] ids;
    private final Type[] types;

    /** @param columns in the order of their ids */
    ColumnsById(List<NestedField> columns) {
        ids = columns.stream().mapToInt(NestedField::fieldId).toArray();
        types = columns.stream().map(NestedField::type).toArray(Type[]::new);
    }

    @Override
    public @Nullable Type get(Object key) {
        if (!(key instanceof Integer id)) {
            return null;
        }
        // Most tables number their columns from one.
        int index = id > 0 && id <= ids.length && ids[id - 1] == id ? id - 1 : Arrays.binarySearch(ids, id);
        return index < 0 ? null : types[index];
    }

    @Override
    public boolean containsKey(Object key) {
        return get(key) != null;
    }

    @Override
    public int size() {
        return ids.length;
    }

    @Override
    public void forEach(BiConsumer<? super Integer, ? super Type> action) {
        for (int index = 0; index < ids.length; index++) {
            action.accept(ids[index], types[index]);
        }
    }

    @Override
    public Set<Entry<Integer, Type>> entrySet() {
        return IntStream.range(0, ids.length)
                .mapToObj(index -> Map.entry(ids[index], types[index]))
                .collect(ImmutableSet.toImmutableSet());
    }
}
