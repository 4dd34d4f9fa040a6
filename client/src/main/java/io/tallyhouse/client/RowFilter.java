package io.tallyhouse.client;

import java.util.function.Predicate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.expressions.Binder;
import org.apache.iceberg.expressions.BoundPredicate;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionVisitors;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.NaNUtil;

/**
 * Tests rows as SQL does: a null satisfies no comparison, and NaN is neither above nor below anything. Iceberg's own
 * evaluator orders both, though pruning ignores them, so its answer would depend on how rows fall into files.
 */
final class RowFilter extends ExpressionVisitors.ExpressionVisitor<Predicate<StructLike>> {
    private RowFilter() {}

    static Predicate<StructLike> of(Schema schema, Expression filter) {
        return ExpressionVisitors.visit(
                Binder.bind(schema.asStruct(), Expressions.rewriteNot(filter), true), new RowFilter());
    }

    @Override
    public Predicate<StructLike> alwaysTrue() {
        return _ -> true;
    }

    @Override
    public Predicate<StructLike> alwaysFalse() {
        return _ -> false;
    }

    @Override
    public Predicate<StructLike> and(Predicate<StructLike> left, Predicate<StructLike> right) {
        return left.and(right);
    }

    @Override
    public Predicate<StructLike> or(Predicate<StructLike> left, Predicate<StructLike> right) {
        return left.or(right);
    }

    @Override
    public <T> Predicate<StructLike> predicate(BoundPredicate<T> test) {
        boolean isAbove = test.op() == Expression.Operation.GT || test.op() == Expression.Operation.GT_EQ;
        return row -> {
            T value = test.term().eval(row);
            boolean unordered = value == null || (isAbove && NaNUtil.isNaN(value));
            return (test.isUnaryPredicate() || !unordered) && test.test(value);
        };
    }
}
