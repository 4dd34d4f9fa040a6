package io.tallyhouse.tests.random.model;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** A condition on rows. {@link Logic} gives it a meaning. */
public sealed interface ModelFilter {
    ModelFilter ALL = new All();

    enum Op {
        EQ,
        NOT_EQ,
        LT,
        LT_EQ,
        GT,
        GT_EQ,
        IN,
        NOT_IN,
        STARTS_WITH,
        NOT_STARTS_WITH,
        IS_NULL,
        NOT_NULL,
        IS_NAN,
        NOT_NAN;

        /** As Iceberg's JSON spells it. */
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    /** The filters that this one is made of. */
    default List<ModelFilter> parts() {
        return switch (this) {
            case And(ModelFilter left, ModelFilter right) -> List.of(left, right);
            case Or(ModelFilter left, ModelFilter right) -> List.of(left, right);
            case Not(ModelFilter inner) -> List.of(inner);
            case All _, Check _ -> List.of();
        };
    }

    default Stream<Check> checks() {
        return this instanceof Check check ? Stream.of(check) : parts().stream().flatMap(ModelFilter::checks);
    }

    record All() implements ModelFilter {
        @Override
        public String toString() {
            return "true";
        }
    }

    record And(ModelFilter left, ModelFilter right) implements ModelFilter {
        @Override
        public String toString() {
            return "(%s and %s)".formatted(left, right);
        }
    }

    record Or(ModelFilter left, ModelFilter right) implements ModelFilter {
        @Override
        public String toString() {
            return "(%s or %s)".formatted(left, right);
        }
    }

    record Not(ModelFilter inner) implements ModelFilter {
        @Override
        public String toString() {
            return "not " + inner;
        }
    }

    /** @param constants never null or NaN */
    record Check(Column column, Op op, List<Object> constants) implements ModelFilter {
        @Override
        public String toString() {
            return constants.stream()
                    .map(constant -> " " + Values.show(column.type(), constant))
                    .collect(joining(",", "(" + column + " " + op, ")"));
        }
    }
}
