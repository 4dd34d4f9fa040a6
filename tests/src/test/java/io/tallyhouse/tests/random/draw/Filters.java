package io.tallyhouse.tests.random.draw;

import io.tallyhouse.tests.random.model.Column;
import io.tallyhouse.tests.random.model.Contents;
import io.tallyhouse.tests.random.model.Filter;
import io.tallyhouse.tests.random.model.Kind;
import io.tallyhouse.tests.random.model.Partitioning;
import io.tallyhouse.tests.random.model.Times;
import io.tallyhouse.tests.random.model.Values;
import java.util.List;
import java.util.Objects;

/** Draws filters whose constants are a table's own values, their neighbours, or their types' edges. */
public record Filters(Dice dice, Contents contents, List<Partitioning> spec) {
    private static final List<Filter.Op> COMPARISONS = List.of(
            Filter.Op.EQ,
            Filter.Op.EQ,
            Filter.Op.EQ,
            Filter.Op.NOT_EQ,
            Filter.Op.LT,
            Filter.Op.LT_EQ,
            Filter.Op.GT,
            Filter.Op.GT_EQ);

    public Filter draw() {
        return draw(dice.pick(List.of(0, 0, 0, 1, 1, 2)));
    }

    private Filter draw(int depth) {
        if (depth == 0) {
            return check();
        }
        return switch (dice.between(0, 4)) {
            case 0, 1 -> new Filter.And(draw(depth - 1), draw(depth - 1));
            case 2, 3 -> new Filter.Or(draw(depth - 1), draw(depth - 1));
            default -> new Filter.Not(draw(depth - 1));
        };
    }

    private Filter check() {
        Column column = !spec.isEmpty() && dice.oneIn(3)
                ? dice.pick(spec).source()
                : dice.pick(contents.schema().columns().stream()
                        .filter(Column::isSingle)
                        .toList());
        if (column.kind().isNested() || dice.oneIn(8)) {
            return new Filter.Check(column, either(Filter.Op.IS_NULL, Filter.Op.NOT_NULL), List.of());
        }
        if (column.kind().isFloating() && dice.oneIn(5)) {
            return new Filter.Check(column, either(Filter.Op.IS_NAN, Filter.Op.NOT_NAN), List.of());
        }
        if (column.kind() == Kind.STRING && dice.oneIn(3)) {
            return new Filter.Check(
                    column,
                    either(Filter.Op.STARTS_WITH, Filter.Op.NOT_STARTS_WITH),
                    List.of(Scalars.prefix(dice, (String) constant(column))));
        }
        return dice.oneIn(5)
                ? new Filter.Check(
                        column, either(Filter.Op.IN, Filter.Op.NOT_IN), dice.repeat(1, 5, () -> constant(column)))
                : new Filter.Check(column, dice.pick(COMPARISONS), List.of(constant(column)));
    }

    private Filter.Op either(Filter.Op usual, Filter.Op negated) {
        return dice.oneIn(3) ? negated : usual;
    }

    /** An Iceberg expression can hold neither NaN nor the time 24:00:00. */
    private Object constant(Column column) {
        List<Object> stored = contents.written().values().stream()
                .map(column::of)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        while (true) {
            Object value = stored.isEmpty() || dice.oneIn(5) ? Scalars.any(dice, column.type()) : dice.pick(stored);
            value = dice.oneIn(5) ? Scalars.near(dice, column.type(), value) : value;
            if (!Values.isNaN(value) && !Times.isEndOfDay(column.type(), value)) {
                return value;
            }
        }
    }
}
