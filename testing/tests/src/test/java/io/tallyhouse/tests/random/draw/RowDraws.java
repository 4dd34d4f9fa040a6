package io.tallyhouse.tests.random.draw;

import io.tallyhouse.tests.random.model.Field;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.model.Type;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Draws batches of rows. A batch keeps to one, two or three values of each field, so its files have narrow bounds. */
public final class RowDraws {
    private final Dice dice;
    private final ScalarDraws scalars;
    private long lastId;

    public RowDraws(Dice dice) {
        this.dice = dice;
        this.scalars = new ScalarDraws(dice);
    }

    /**
     * Now and then it is long enough for a writer to use dictionaries and bloom filters.
     *
     * @param writable the scalars that the writer can spell
     */
    public List<Row> batch(Type schema, BiPredicate<Type, Object> writable) {
        Batch batch = new Batch(writable);
        Supplier<Row> row = () -> ((Row) batch.present(new Field(-1, "", schema, true))).with(Field.ID, nextId());
        return dice.oneIn(8) ? dice.repeat(40, 70, row) : dice.repeat(1, 6, row);
    }

    public long nextId() {
        return ++lastId;
    }

    public Object value(Field field, BiPredicate<Type, Object> writable) {
        return new Batch(writable).value(field);
    }

    private final class Batch {
        private final BiPredicate<Type, Object> writable;
        private final Map<Integer, List<Object>> choices = new HashMap<>();
        private final Map<Integer, Integer> nullChances = new HashMap<>();

        Batch(BiPredicate<Type, Object> writable) {
            this.writable = writable;
        }

        Object value(Field field) {
            int chances =
                    nullChances.computeIfAbsent(field.key(), _ -> dice.pick(List.of(1, 3, 3, 6, 6, 99, 99, 99, 99)));
            return !field.required() && dice.oneIn(chances) ? null : present(field);
        }

        Object present(Field field) {
            Type type = field.type();
            return switch (type.kind()) {
                case STRUCT -> Row.of(type, this::value);
                case LIST -> dice.repeat(0, 3, () -> value(type.element()));
                case MAP -> {
                    Map<Object, Object> map = new LinkedHashMap<>();
                    dice.repeat(0, 3, () -> present(type.mapKey())).forEach(key -> map.put(key, value(type.element())));
                    yield map;
                }
                default -> dice.pick(choices.computeIfAbsent(field.key(), _ -> choose(field)));
            };
        }

        private List<Object> choose(Field field) {
            Stream<Object> others = Stream.generate(() -> ScalarDraws.any(dice, field.type()));
            return Stream.concat(dice.some(Integer.MAX_VALUE, scalars.favourites(field)).stream(), others)
                    .filter(value -> writable.test(field.type(), value))
                    .limit(dice.between(1, 3))
                    .toList();
        }
    }
}
