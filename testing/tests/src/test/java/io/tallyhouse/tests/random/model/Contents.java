package io.tallyhouse.tests.random.model;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A table at one moment.
 *
 * @param written every row by its id, deleted or not, since a file may still hold it
 */
public record Contents(Type schema, SortedMap<Long, Row> written, Set<Long> deleted) {
    public static Contents empty(Type schema) {
        return new Contents(schema, new TreeMap<>(), Set.of());
    }

    public List<Row> rows() {
        return written.values().stream()
                .filter(row -> !deleted.contains(row.id()))
                .toList();
    }

    public List<Row> rows(Logic logic, ModelFilter filter) {
        return rows().stream().filter(row -> logic.keeps(filter, row)).toList();
    }

    /** The field as it is now named and typed, unless it has been dropped. */
    public Optional<Column> column(int key) {
        return schema.columns().stream()
                .filter(column -> column.field().key() == key)
                .findAny();
    }

    public Contents withSchema(Type other) {
        return new Contents(other, written, deleted);
    }

    /** Adds rows, or replaces those of the same ids. */
    public Contents with(List<Row> rows) {
        SortedMap<Long, Row> more = new TreeMap<>(written);
        rows.forEach(row -> more.put(row.id(), row));
        return new Contents(schema, more, deleted);
    }

    public Contents without(List<Row> rows) {
        Set<Long> more = new HashSet<>(deleted);
        rows.forEach(row -> more.add(row.id()));
        return new Contents(schema, written, more);
    }
}
