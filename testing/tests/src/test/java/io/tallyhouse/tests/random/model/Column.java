package io.tallyhouse.tests.random.model;

import static java.util.stream.Collectors.joining;

import java.util.List;

/** A field at any depth, with those that lead to it. */
public record Column(List<Field> path) {
    public static final Column ID = new Column(List.of(Field.ID));

    public Field field() {
        return path.getLast();
    }

    public Type type() {
        return field().type();
    }

    public Kind kind() {
        return type().kind();
    }

    public List<Field> parent() {
        return path.subList(0, path.size() - 1);
    }

    public boolean isTopLevel() {
        return path.size() == 1;
    }

    /** Whether a row has one value of it: it is in no list or map. */
    public boolean isSingle() {
        return parent().stream().allMatch(field -> field.type().kind() == Kind.STRUCT);
    }

    public boolean isOrIsInside(Field other) {
        return path.stream().anyMatch(field -> field.key() == other.key());
    }

    /** Null also where a struct around it is null. */
    public Object of(Row row) {
        Object value = row;
        for (Field field : path) {
            value = value == null ? null : ((Row) value).get(field);
        }
        return value;
    }

    @Override
    public String toString() {
        return path.stream().map(Field::name).collect(joining("."));
    }
}
