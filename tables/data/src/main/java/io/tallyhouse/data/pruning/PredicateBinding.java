package io.tallyhouse.data.pruning;

import static org.apache.iceberg.expressions.Expression.Operation.EQ;
import static org.apache.iceberg.expressions.Expression.Operation.GT_EQ;
import static org.apache.iceberg.expressions.Expression.Operation.IN;
import static org.apache.iceberg.expressions.Expression.Operation.LT_EQ;
import static org.apache.iceberg.expressions.Expression.Operation.NOT_EQ;

import java.util.List;
import java.util.Objects;
import org.apache.iceberg.expressions.And;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expression.Operation;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Or;
import org.apache.iceberg.expressions.UnboundPredicate;
import org.apache.iceberg.expressions.UnboundTerm;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * Binds one predicate so that each constant is a value of its column's type, and the same rows match. Iceberg's binder
 * rounds constants, keeps a decimal's own scale, and turns {@code i < 3000000000} into true, also for nulls.
 */
record PredicateBinding(StructType schema, UnboundTerm<Object> term) {
    /** @param expression without NOT */
    @SuppressWarnings("unchecked")
    static Expression bind(StructType schema, Expression expression) {
        return switch (expression) {
            case And both -> Expressions.and(bind(schema, both.left()), bind(schema, both.right()));
            case Or either -> Expressions.or(bind(schema, either.left()), bind(schema, either.right()));
            case UnboundPredicate<?> test when test.literals() == null -> test.bind(schema, true);
            case UnboundPredicate<?> test ->
                new PredicateBinding(schema, (UnboundTerm<Object>) test.term()).exactly(test);
            default ->
                switch (expression.op()) {
                    case TRUE, FALSE -> expression;
                    default -> throw new IllegalArgumentException("it is not an unbound predicate: " + expression);
                };
        };
    }

    private Expression exactly(UnboundPredicate<?> test) {
        Type type = term.bind(schema, true).type();
        List<Constant> constants = test.literals().stream()
                .map(literal -> Constant.of(type, literal.value()))
                .toList();
        List<Object> exact = constants.stream()
                .filter(Constant::isExact)
                .map(constant -> Objects.requireNonNull(constant.floor()))
                .toList();
        if (!exact.isEmpty()) {
            return Expressions.predicate(test.op(), term, exact).bind(schema, true);
        }
        if (constants.isEmpty()) {
            return test.op() == IN ? Expressions.alwaysFalse() : Expressions.alwaysTrue();
        }
        Constant constant = constants.getFirst();
        return switch (test.op()) {
            case LT, LT_EQ -> compare(LT_EQ, constant.floor());
            case GT, GT_EQ -> compare(GT_EQ, constant.ceiling());
            case EQ, IN -> Expressions.alwaysFalse();
            case NOT_EQ, NOT_IN -> differsFromAll(Objects.requireNonNullElse(constant.floor(), constant.ceiling()));
            default -> throw new IllegalArgumentException(test.op() + " needs a string");
        };
    }

    /** Unlike a test for null, it keeps the files of nulls, which differ from every constant to some engines. */
    private Expression differsFromAll(Object anyValue) {
        return Expressions.or(compare(NOT_EQ, anyValue), compare(EQ, anyValue));
    }

    private Expression compare(Operation operation, @Nullable Object value) {
        return value == null
                ? Expressions.alwaysFalse()
                : Expressions.predicate(operation, term, List.of(value)).bind(schema, true);
    }
}
