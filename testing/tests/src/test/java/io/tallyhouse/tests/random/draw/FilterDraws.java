package io.tallyhouse.tests.random.draw;

import io.tallyhouse.tests.random.model.Column;
import io.tallyhouse.tests.random.model.Contents;
import io.tallyhouse.tests.random.model.Kind;
import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.SpecField;
import io.tallyhouse.tests.random.model.Times;
import io.tallyhouse.tests.random.model.Values;
import java.util.List;
import java.util.Objects;

/** Draws filters whose constants are a table's own values, their neighbours, or their types' edges. */
public record FilterDraws(Dice dice, Contents contents, List<SpecField> spec) {
    private static final List<ModelFilter.Op> COMPARISONS = List.of(
            ModelFilter.Op.EQ,
            ModelFilter.Op.EQ,
            ModelFilter.Op.EQ,
            ModelFilter.Op.NOT_EQ,
            ModelFilter.Op.LT,
            ModelFilter.Op.LT_EQ,
            ModelFilter.Op.GT,
            ModelFilter.Op.GT_EQ);

    public ModelFilter draw() {
        return draw(dice.pick(List.of(0, 0, 0, 1, 1, 2)));
    }

    private ModelFilter draw(int depth) {
        if (depth == 0) {
            return check();
        }
        return switch (dice.between(0, 4)) {
            case 0, 1 -> new ModelFilter.And(draw(depth - 1), draw(depth - 1));
            case 2, 3 -> new ModelFilter.Or(draw(depth - 1), draw(depth - 1));
            default -> new ModelFilter.Not(draw(depth - 1));
        };
    }

    private ModelFilter check() {
        Column column = !spec.isEmpty() && dice.oneIn(3)
                ? dice.pick(spec).source()
                : dice.pick(contents.schema().columns().stream()
                        .filter(Column::isSingle)
                        .toList());
        if (column.kind().isNested() || dice.oneIn(8)) {
            return new ModelFilter.Check(column, either(ModelFilter.Op.IS_NULL, ModelFilter.Op.NOT_NULL), List.of());
        }
        if (column.kind().isFloating() && dice.oneIn(5)) {
            return new ModelFilter.Check(column, either(ModelFilter.Op.IS_NAN, ModelFilter.Op.NOT_NAN), List.of());
        }
        if (column.kind() == Kind.STRING && dice.oneIn(3)) {
            return new ModelFilter.Check(
                    column,
                    either(ModelFilter.Op.STARTS_WITH, ModelFilter.Op.NOT_STARTS_WITH),
                    List.of(ScalarDraws.prefix(dice, (String) constant(column))));
        }
        return dice.oneIn(5)
                ? new ModelFilter.Check(
                        column,
                        either(ModelFilter.Op.IN, ModelFilter.Op.NOT_IN),
                        dice.repeat(1, 5, () -> constant(column)))
                : new ModelFilter.Check(column, dice.pick(COMPARISONS), List.of(constant(column)));
    }

    private ModelFilter.Op either(ModelFilter.Op usual, ModelFilter.Op negated) {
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
            Object value = stored.isEmpty() || dice.oneIn(5) ? ScalarDraws.any(dice, column.type()) : dice.pick(stored);
            value = dice.oneIn(5) ? ScalarDraws.near(dice, column.type(), value) : value;
            if (!Values.isNaN(value) && !Times.isEndOfDay(column.type(), value)) {
                return value;
            }
        }
    }
}
