package io.tallyhouse.data.pruning;

import io.tallyhouse.data.partition.Derivation;
import io.tallyhouse.data.pruning.KnownValues.Nans;
import io.tallyhouse.data.pruning.KnownValues.Span;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.expressions.BoundPredicate;
import org.apache.iceberg.expressions.BoundReference;
import org.apache.iceberg.expressions.BoundTransform;
import org.apache.iceberg.expressions.Expression.Operation;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.NaNUtil;
import org.jspecify.annotations.Nullable;

/** One predicate of a filter, on a column or on a transform of one. Its term is whichever of the two it tests. */
final class Comparison {
    private final BoundReference<?> column;
    private final @Nullable Derivation derivation;
    private final Operation operation;
    private final Comparator<Object> order;
    private final List<Object> constants;

    Comparison(BoundPredicate<?> test) {
        this.column = test.ref();
        this.derivation = test.term() instanceof BoundTransform<?, ?> term
                        && !term.transform().isIdentity()
                ? new Derivation(term.transform(), column.type())
                : null;
        this.operation = test.op();
        this.order =
                test.term().type().isPrimitiveType() ? ValueOrder.of(test.term().type()) : (_, _) -> 0;
        if (test.isSetPredicate()) {
            this.constants = List.<Object>copyOf(test.asSetPredicate().literalSet()).stream()
                    .sorted(order)
                    .toList();
        } else {
            this.constants = test.isLiteralPredicate()
                    ? List.of(test.asLiteralPredicate().literal().value())
                    : List.of();
        }
    }

    int fieldId() {
        return column.fieldId();
    }

    Type columnType() {
        return column.type();
    }

    @Nullable
    Derivation derivation() {
        return derivation;
    }

    Operation operation() {
        return operation;
    }

    /** In order. */
    List<Object> constants() {
        return constants;
    }

    boolean matches(StructLike row) {
        Object value = column.eval(row);
        return holdsFor(derivation == null ? value : derivation.apply(value));
    }

    boolean mayMatch(KnownValues ofColumn) {
        return mayMatchTerm(derivation == null ? ofColumn : ofColumn.through(derivation));
    }

    boolean allMatch(KnownValues ofColumn) {
        return allMatchTerm(derivation == null ? ofColumn : ofColumn.through(derivation));
    }

    /** It allows for Iceberg's Java readers and Spark, to which a null differs from all and NaN is the greatest. */
    boolean mayMatchTerm(KnownValues values) {
        boolean byNullOrNan = switch (operation) {
            case IS_NULL, NOT_NAN, NOT_STARTS_WITH -> values.mayBeNull();
            case NOT_NULL, IS_NAN -> values.nans() != Nans.NONE;
            case NOT_EQ, NOT_IN -> values.mayBeNull() || values.nans() != Nans.NONE;
            case GT, GT_EQ -> values.nans() == Nans.SOME;
            default -> false;
        };
        return byNullOrNan || (values.span() != null && mayHoldIn(values.span(), operation));
    }

    boolean allMatchTerm(KnownValues values) {
        return (!values.mayBeNull() || holdsFor(null))
                && (values.nans() == Nans.NONE || holdsFor(Double.NaN))
                && (values.span() == null || !mayHoldIn(values.span(), operation.negate()));
    }

    private boolean holdsFor(@Nullable Object value) {
        if (value == null) {
            return operation == Operation.IS_NULL || operation == Operation.NOT_NAN;
        }
        boolean isNan = NaNUtil.isNaN(value);
        return switch (operation) {
            case NOT_NULL -> true;
            case IS_NAN -> isNan;
            case NOT_NAN -> !isNan;
            case EQ, IN -> Collections.binarySearch(constants, value, order) >= 0;
            case NOT_EQ, NOT_IN -> Collections.binarySearch(constants, value, order) < 0;
            case LT -> order.compare(value, constants.getFirst()) < 0;
            case LT_EQ -> order.compare(value, constants.getFirst()) <= 0;
            case GT -> !isNan && order.compare(value, constants.getFirst()) > 0;
            case GT_EQ -> !isNan && order.compare(value, constants.getFirst()) >= 0;
            case STARTS_WITH -> ValueOrder.startsWith(value, constants.getFirst());
            case NOT_STARTS_WITH -> !ValueOrder.startsWith(value, constants.getFirst());
            default -> false;
        };
    }

    private boolean mayHoldIn(Span span, Operation asked) {
        return switch (asked) {
            case IS_NULL, IS_NAN -> false;
            case LT -> reachesDown(span, constants.getFirst(), false);
            case LT_EQ -> reachesDown(span, constants.getFirst(), true);
            case GT -> reachesUp(span, constants.getFirst(), false);
            case GT_EQ -> reachesUp(span, constants.getFirst(), true);
            case EQ, IN -> holdsAConstant(span);
            case NOT_EQ, NOT_IN -> !isOneValue(span) || !holdsAConstant(span);
            case STARTS_WITH ->
                reachesUp(span, constants.getFirst(), true)
                        && (reachesDown(span, constants.getFirst(), true) || startsWithConstant(span.lower()));
            case NOT_STARTS_WITH -> !startsWithConstant(span.lower()) || !startsWithConstant(span.upper());
            default -> true;
        };
    }

    private boolean holdsAConstant(Span span) {
        int found = span.lower() == null ? 0 : Collections.binarySearch(constants, span.lower(), order);
        int first = found < 0 ? -found - 1 : found;
        return first < constants.size() && reachesUp(span, constants.get(first), true);
    }

    /** A zero stands for both zeros, which some engines tell apart. */
    private boolean reachesDown(Span span, Object constant, boolean equalWillDo) {
        int side = span.lower() == null ? -1 : order.compare(span.lower(), constant);
        return side < 0 || (side == 0 && (equalWillDo || ValueOrder.isZero(constant)));
    }

    private boolean reachesUp(Span span, Object constant, boolean equalWillDo) {
        if (span.upper() == null || (span.isPrefix() && ValueOrder.startsWith(constant, span.upper()))) {
            return true;
        }
        int side = order.compare(span.upper(), constant);
        return side > 0 || (side == 0 && (equalWillDo || ValueOrder.isZero(constant)));
    }

    private boolean isOneValue(Span span) {
        return span.lower() != null
                && span.upper() != null
                && !span.isPrefix()
                && !ValueOrder.isZero(span.lower())
                && order.compare(span.lower(), span.upper()) == 0;
    }

    private boolean startsWithConstant(@Nullable Object end) {
        return end != null && ValueOrder.startsWith(end, constants.getFirst());
    }
}
