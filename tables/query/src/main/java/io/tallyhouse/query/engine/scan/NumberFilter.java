package io.tallyhouse.query.engine.scan;

import io.tallyhouse.model.catalog.RowNumbers;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.And;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Or;
import org.apache.iceberg.expressions.UnboundPredicate;

/**
 * A filter that may name {@link RowNumbers}, taken apart. Together the parts pass at least its rows.
 *
 * @param columns names only the table's own
 * @param after no row that passes has this number or a lower one
 */
record NumberFilter(Expression columns, long after) {
    /** The filter has no NOT: see {@link FilterPushdown}. */
    static NumberFilter of(Expression filter, Schema schema) {
        return RowNumbers.areIn(schema)
                ? of(filter, schema.findColumnName(RowNumbers.FIELD_ID))
                : new NumberFilter(filter, 0);
    }

    private static NumberFilter of(Expression filter, String name) {
        return switch (filter) {
            case And both -> of(both.left(), name).and(of(both.right(), name));
            case Or either -> of(either.left(), name).or(of(either.right(), name));
            case UnboundPredicate<?> test
            when test.ref().name().equals(name) -> new NumberFilter(Expressions.alwaysTrue(), Math.max(0, after(test)));
            default -> new NumberFilter(filter, 0);
        };
    }

    private static long after(UnboundPredicate<?> test) {
        return switch (test.op()) {
            case GT -> least(test);
            case GT_EQ, EQ, IN -> Math.max(0, least(test)) - 1;
            default -> 0;
        };
    }

    private static long least(UnboundPredicate<?> test) {
        return test.literals().stream()
                .mapToLong(literal -> ((Number) literal.value()).longValue())
                .min()
                .orElse(0);
    }

    private NumberFilter and(NumberFilter other) {
        return new NumberFilter(Expressions.and(columns, other.columns), Math.max(after, other.after));
    }

    private NumberFilter or(NumberFilter other) {
        return new NumberFilter(Expressions.or(columns, other.columns), Math.min(after, other.after));
    }
}
