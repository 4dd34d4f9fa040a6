package io.tallyhouse.tests.random.model;

import java.util.Collections;
import java.util.List;

/** Which rows a filter keeps. A null satisfies no comparison, negated or not. The readers differ only over NaN. */
public enum Logic {
    /** NaN is the greatest number. */
    SQL,
    /** NaN is neither above nor below anything. */
    EXPRESSIONS;

    /** In rising order, so that "and" is the lesser and "or" the greater. */
    private enum Truth {
        NO,
        UNKNOWN,
        YES;

        static Truth of(boolean holds) {
            return holds ? YES : NO;
        }
    }

    public boolean keeps(ModelFilter filter, Row row) {
        return truth(filter, row) == Truth.YES;
    }

    private Truth truth(ModelFilter filter, Row row) {
        List<Truth> parts =
                filter.parts().stream().map(part -> truth(part, row)).toList();
        return switch (filter) {
            case ModelFilter.All _ -> Truth.YES;
            case ModelFilter.And _ -> Collections.min(parts);
            case ModelFilter.Or _ -> Collections.max(parts);
            case ModelFilter.Not _ ->
                parts.getFirst() == Truth.UNKNOWN ? Truth.UNKNOWN : Truth.of(parts.contains(Truth.NO));
            case ModelFilter.Check check -> truth(check, check.column().of(row));
        };
    }

    private Truth truth(ModelFilter.Check check, Object value) {
        List<Object> constants = check.constants();
        if (value == null && !constants.isEmpty()) {
            return Truth.UNKNOWN;
        }
        List<Integer> orders = constants.stream()
                .map(constant -> Values.compare(value, constant))
                .toList();
        return switch (check.op()) {
            case EQ, IN -> Truth.of(orders.contains(0));
            case NOT_EQ, NOT_IN -> Truth.of(!orders.contains(0));
            case LT -> ordered(value, orders.getFirst() < 0);
            case LT_EQ -> ordered(value, orders.getFirst() <= 0);
            case GT -> ordered(value, orders.getFirst() > 0);
            case GT_EQ -> ordered(value, orders.getFirst() >= 0);
            case STARTS_WITH -> Truth.of(((String) value).startsWith((String) constants.getFirst()));
            case NOT_STARTS_WITH -> Truth.of(!((String) value).startsWith((String) constants.getFirst()));
            case IS_NULL -> Truth.of(value == null);
            case NOT_NULL -> Truth.of(value != null);
            case IS_NAN -> Truth.of(Values.isNaN(value));
            case NOT_NAN -> Truth.of(!Values.isNaN(value));
        };
    }

    private Truth ordered(Object value, boolean holds) {
        return this == EXPRESSIONS && Values.isNaN(value) ? Truth.UNKNOWN : Truth.of(holds);
    }
}
