package io.tallyhouse.tests.random.draw;

import io.tallyhouse.tests.random.model.Bytes;
import io.tallyhouse.tests.random.model.Field;
import io.tallyhouse.tests.random.model.Kind;
import io.tallyhouse.tests.random.model.Times;
import io.tallyhouse.tests.random.model.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** Draws scalars. Each field keeps to a few, so that rows share partitions and filters meet them. */
final class ScalarDraws {
    private final Dice dice;
    private final Map<Integer, List<Object>> favourites = new HashMap<>();
    private final Map<Integer, Type> drawnFor = new HashMap<>();

    ScalarDraws(Dice dice) {
        this.dice = dice;
    }

    /** A field that has been widened gets some of its new type too. */
    List<Object> favourites(Field field) {
        List<Object> all = favourites.computeIfAbsent(field.key(), _ -> new ArrayList<>());
        if (!field.type().equals(drawnFor.put(field.key(), field.type()))) {
            all.addAll(dice.repeat(2, 6, () -> any(dice, field.type())));
            all.add(near(dice, field.type(), dice.pick(all)));
        }
        return all;
    }

    static Object any(Dice dice, Type type) {
        Object edge = dice.pick(Edges.of(type));
        return dice.oneIn(6) ? near(dice, type, edge) : edge;
    }

    /** A value of the type that is next to this one, or some way off. */
    static Object near(Dice dice, Type type, Object value) {
        long step = dice.pick(List.of(-1L, 1L, -1L, 1L, dice.bits() >> dice.between(20, 60)));
        return switch (value) {
            case Boolean flag -> !flag;
            case Long whole ->
                switch (type.kind()) {
                    case INT, DATE -> (long) (int) (whole + step);
                    case TIME -> Math.floorMod(whole + step, Times.DAY);
                    default -> whole + step;
                };
            case Double real
            when type.kind() == Kind.FLOAT -> (double) Math.nextAfter(real.floatValue(), step * Double.MAX_VALUE);
            case Double real -> Math.nextAfter(real, step * Double.MAX_VALUE);
            case BigDecimal decimal -> {
                BigDecimal moved = decimal.add(BigDecimal.valueOf(step, type.scale()));
                yield moved.precision() <= type.size() ? moved : decimal;
            }
            case String text -> step < 0 ? prefix(dice, text) : text + dice.pick(List.of("\0", "a", "\uFFFF", "🚀"));
            case Bytes(String hex)
            when type.kind() == Kind.BINARY && step < 0 -> new Bytes(hex.substring(0, hex.length() / 4 * 2));
            case Bytes(String hex) ->
                new Bytes((type.kind() == Kind.BINARY ? hex : hex.substring(0, hex.length() - 2))
                        + HexFormat.of().toHexDigits((byte) step));
            default -> throw new IllegalArgumentException(value + " is no scalar");
        };
    }

    static String prefix(Dice dice, String text) {
        int length = text.codePointCount(0, text.length());
        return text.substring(
                0, text.offsetByCodePoints(0, dice.between(0, dice.oneIn(2) ? length : Math.min(3, length))));
    }
}
