package io.tallyhouse.ingest.rows;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types.NestedField;

/**
 * What a post gives a new table. A field that has no value gets no column yet, since nothing shows its type. The table
 * keeps its place, so that files with one header make tables with one order.
 *
 * @param fields the {@link Columns#fold folded} names of all the post's fields, in its order
 */
public record FirstColumns(Schema schema, List<String> fields) {
    private static final String ORDER = "tallyhouse.field-order";

    /** Empty if every field has its column. */
    public Map<String, String> properties() {
        List<String> possible = fields.stream()
                .filter(Columns::isPossibleName)
                .limit(Columns.MAX_COLUMNS)
                .toList();
        return possible.size() > schema.columns().size() ? Map.of(ORDER, String.join("\n", possible)) : Map.of();
    }

    /** Moves each new column that has a place there. The table's own keep their order. */
    public static List<NestedField> inTheirPlaces(List<NestedField> all, int oldCount, Map<String, String> properties) {
        List<String> order =
                Splitter.on('\n').limit(Columns.MAX_COLUMNS).splitToList(properties.getOrDefault(ORDER, ""));
        List<NestedField> placed = new ArrayList<>(all.subList(0, oldCount));
        List<String> names = new ArrayList<>();
        placed.forEach(column -> names.add(Columns.fold(column.name())));
        for (NestedField added : all.subList(oldCount, all.size())) {
            String name = Columns.fold(added.name());
            int rank = order.indexOf(name);
            int place = rank < 0 ? placed.size() : afterTheLastOf(order.subList(0, rank), names);
            placed.add(place, added);
            names.add(place, name);
        }
        return placed;
    }

    private static int afterTheLastOf(List<String> earlier, List<String> names) {
        Set<String> wanted = Set.copyOf(earlier);
        int place = names.size();
        while (place > 0 && !wanted.contains(names.get(place - 1))) {
            place--;
        }
        return place;
    }
}
