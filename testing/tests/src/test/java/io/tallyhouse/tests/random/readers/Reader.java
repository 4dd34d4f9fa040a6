package io.tallyhouse.tests.random.readers;

import io.tallyhouse.tests.random.model.Logic;
import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.Row;
import java.util.List;
import java.util.Optional;

/** One way to get a table's rows. */
interface Reader {
    String name();

    /** The rows that it finds for the filter, in any order. */
    List<Row> rows(ModelFilter filter);

    /** How many filters it is given at a time. Those that read no rows are quick, and get more. */
    default int filters() {
        return 5;
    }

    default Logic logic() {
        return Logic.EXPRESSIONS;
    }

    /** Why it cannot be given this filter now, if it cannot. */
    default Optional<String> excuse(ModelFilter filter) {
        return Optional.empty();
    }

    /** Why this failure is its own and not the product's, if it is. */
    default Optional<String> excuse(RuntimeException failure) {
        return Optional.empty();
    }

    /** The row without what this reader cannot tell apart. */
    default Row blurred(Row row) {
        return row;
    }

    /** Whether it may or may not give this row. If it does, the values must still be right. */
    default boolean isUndecided(ModelFilter filter, Row row) {
        return false;
    }
}
