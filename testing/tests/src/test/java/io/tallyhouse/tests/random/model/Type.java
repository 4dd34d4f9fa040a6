package io.tallyhouse.tests.random.model;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * @param size a decimal's precision, or the length of a fixed
 * @param fields a struct's fields, a list's element, or a map's key and value
 */
public record Type(Kind kind, int size, int scale, List<Field> fields) {
    public static Type of(Kind kind) {
        return new Type(kind, 0, 0, List.of());
    }

    public static Type sized(Kind kind, int size, int scale) {
        return new Type(kind, size, scale, List.of());
    }

    public static Type nested(Kind kind, List<Field> fields) {
        return new Type(kind, 0, 0, List.copyOf(fields));
    }

    /** A list's element or a map's value. */
    public Field element() {
        return fields.getLast();
    }

    public Field mapKey() {
        return fields.getFirst();
    }

    /** Every field at every depth. */
    public List<Column> columns() {
        return columnsUnder(List.of()).toList();
    }

    /** With the fields of one struct, list or map changed; the table's own belong to the empty column. */
    public Type edit(List<Field> parent, UnaryOperator<List<Field>> change) {
        if (parent.isEmpty()) {
            return nested(kind, change.apply(fields));
        }
        return nested(
                kind,
                fields.stream()
                        .map(field -> field.key() == parent.getFirst().key()
                                ? field.withType(field.type().edit(parent.subList(1, parent.size()), change))
                                : field)
                        .toList());
    }

    private Stream<Column> columnsUnder(List<Field> parent) {
        return fields.stream().flatMap(field -> {
            List<Field> path = Stream.concat(parent.stream(), Stream.of(field)).toList();
            return Stream.concat(Stream.of(new Column(path)), field.type().columnsUnder(path));
        });
    }

    /** For a scalar, as Iceberg spells it. */
    @Override
    public String toString() {
        return switch (kind) {
            case DECIMAL -> "decimal(%d, %d)".formatted(size, scale);
            case FIXED -> "fixed[%d]".formatted(size);
            case STRUCT, LIST, MAP -> fields.stream().map(Field::toString).collect(joining(", ", kind + "<", ">"));
            default -> kind.toString();
        };
    }
}
