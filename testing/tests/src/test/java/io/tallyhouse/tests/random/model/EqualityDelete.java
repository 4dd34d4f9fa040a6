package io.tallyhouse.tests.random.model;

import java.util.List;
import java.util.Objects;

/** Deletes the rows that agree with one of its own in some columns, where a null agrees with a null. */
public record EqualityDelete(List<Column> columns, List<Row> keys) {
    public boolean matches(Row row) {
        return keys.stream()
                .anyMatch(key -> columns.stream().allMatch(column -> Objects.equals(column.of(key), column.of(row))));
    }

    /** A schema of these columns alone. */
    public Type narrow(Type struct) {
        return Type.nested(
                Kind.STRUCT,
                struct.fields().stream()
                        .filter(field -> columns.stream().anyMatch(column -> column.isOrIsInside(field)))
                        .map(field -> field.type().kind() == Kind.STRUCT ? field.withType(narrow(field.type())) : field)
                        .toList());
    }
}
