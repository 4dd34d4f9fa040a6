package io.tallyhouse.query.engine.scan;

import com.google.common.base.Ascii;
import io.tallyhouse.data.columns.StoredColumn;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/**
 * Lets files be read together if they differ only in columns that the query does not use. DuckDB takes the columns from a
 * reading's first file, and looks for those in use by name in the others. So each layout is replaced by the first like it.
 */
final class SharedLayouts implements UnaryOperator<StoredColumn> {
    private final Set<Integer> usedIds;
    private final Map<List<StoredColumn>, StoredColumn> firstByUsedColumns = new HashMap<>();
    private final IdentityHashMap<StoredColumn, StoredColumn> replaced = new IdentityHashMap<>();

    SharedLayouts(List<Types.NestedField> columns, IntPredicate isUsed) {
        List<Types.NestedField> used = IntStream.range(0, columns.size())
                .filter(isUsed)
                .mapToObj(columns::get)
                .toList();
        this.usedIds = TypeUtil.indexById(Types.StructType.of(used)).keySet();
    }

    @Override
    public StoredColumn apply(StoredColumn layout) {
        return replaced.computeIfAbsent(
                layout,
                _ -> keepsItsNames(layout) && !FooterBounds.areSigned(layout)
                        ? firstByUsedColumns.computeIfAbsent(
                                withoutPlaces(layout.children().stream()
                                        .filter(this::isUsed)
                                        .toList()),
                                _ -> layout)
                        : layout);
    }

    private boolean isUsed(StoredColumn column) {
        return (column.id() != null && usedIds.contains(column.id()))
                || column.children().stream().anyMatch(this::isUsed);
    }

    /** DuckDB renames a column whose name is taken, by another or by one of its own. */
    private static boolean keepsItsNames(StoredColumn layout) {
        Set<String> taken = new HashSet<>(List.of("", "file_index", "file_row_number"));
        return layout.children().stream().allMatch(column -> taken.add(Ascii.toLowerCase(column.name())));
    }

    private static List<StoredColumn> withoutPlaces(List<StoredColumn> columns) {
        return columns.stream()
                .map(column -> new StoredColumn(
                        column.name(), column.id(), column.type(), withoutPlaces(column.children()), 0))
                .toList();
    }
}
