package io.tallyhouse.query.engine.write;

import io.tallyhouse.query.engine.syntax.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** A value that DuckDB can hold and cannot simply write to a table. */
enum Oddity {
    MISSING("%s IS NULL"),
    END_OF_DAY("%s >= TIME '24:00:00'"),
    NEGATIVE_ZERO("(%1$s = 0 AND signbit(%1$s))");

    private final String condition;

    Oddity(String condition) {
        this.condition = condition;
    }

    /** A condition that is true if the column has one at any depth. Empty if its type rules that out. */
    Optional<String> in(NestedField column) {
        return any(within(Sql.name(column.name()), column, 0));
    }

    private static Optional<String> any(List<String> conditions) {
        return conditions.isEmpty() ? Optional.empty() : Optional.of(String.join(" OR ", conditions));
    }

    private List<String> within(String value, NestedField field, int depth) {
        TypeID type = field.type().typeId();
        boolean applies = switch (this) {
            case MISSING -> field.isRequired();
            case END_OF_DAY -> type == TypeID.TIME;
            case NEGATIVE_ZERO -> type == TypeID.FLOAT || type == TypeID.DOUBLE;
        };
        List<String> found = new ArrayList<>(applies ? List.of(condition.formatted(value)) : List.of());
        if (field.type() instanceof Types.StructType struct) {
            List<String> inMembers = new ArrayList<>();
            for (NestedField member : struct.fields()) {
                inMembers.addAll(
                        within("struct_extract(%s, %s)".formatted(value, Sql.string(member.name())), member, depth));
            }
            any(inMembers).ifPresent(inner -> found.add("(%s IS NOT NULL AND (%s))".formatted(value, inner)));
        } else if (field.type() instanceof Types.ListType list) {
            found.addAll(among(value, list.fields().getFirst(), depth));
        } else if (field.type() instanceof Types.MapType map) {
            // A key is never NULL, and looking takes time.
            found.addAll(among(
                    "map_keys(%s)".formatted(value), map.fields().getFirst().asOptional(), depth));
            found.addAll(among("map_values(%s)".formatted(value), map.fields().getLast(), depth));
        }
        return found;
    }

    private List<String> among(String items, NestedField field, int depth) {
        String item = Sql.name("#item" + depth);
        return any(within(item, field, depth + 1)).stream()
                .map(inner -> "len(list_filter(%s, lambda %s: %s)) > 0".formatted(items, item, inner))
                .toList();
    }
}
