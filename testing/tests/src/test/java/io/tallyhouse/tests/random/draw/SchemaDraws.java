package io.tallyhouse.tests.random.draw;

import io.tallyhouse.tests.random.model.Column;
import io.tallyhouse.tests.random.model.Field;
import io.tallyhouse.tests.random.model.Kind;
import io.tallyhouse.tests.random.model.SpecField;
import io.tallyhouse.tests.random.model.Transform;
import io.tallyhouse.tests.random.model.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Draws fields and partition specs. */
public final class SchemaDraws {
    private static final List<Kind> SCALARS =
            Stream.of(Kind.values()).filter(kind -> !kind.isNested()).toList();

    /** The two zeros, or two NaNs, would be one key to some writers and two to others. */
    private static final List<Kind> MAP_KEYS =
            SCALARS.stream().filter(kind -> !kind.isFloating()).toList();

    private final Dice dice;
    private int lastKey;
    private int lastName;

    public SchemaDraws(Dice dice) {
        this.dice = dice;
    }

    public Type table() {
        List<Field> fields = new ArrayList<>(dice.repeat(2, 6, () -> field(name(), 2, dice.oneIn(6))));
        fields.add(dice.between(0, fields.size()), Field.ID);
        return Type.nested(Kind.STRUCT, fields);
    }

    public Field optionalField(String name) {
        return field(name, 1, false);
    }

    /** One whose name and type ingest can tell from an event. */
    public Field eventField() {
        return new Field(++lastKey, "e" + ++lastName, Type.of(Kind.BOOLEAN), false);
    }

    /** One that the table has never had. Writers must escape some for Parquet or Avro. */
    public String name() {
        return dice.pick(List.of("c", "c", "c", "c", "c", "c", "c", "Up", "é ")) + ++lastName;
    }

    public static boolean canWiden(Type type) {
        return type.kind() == Kind.INT
                || type.kind() == Kind.FLOAT
                || (type.kind() == Kind.DECIMAL && type.size() < 38);
    }

    public Type wider(Type type) {
        return switch (type.kind()) {
            case INT -> Type.of(Kind.LONG);
            case FLOAT -> Type.of(Kind.DOUBLE);
            default -> Type.sized(Kind.DECIMAL, dice.between(type.size() + 1, 38), type.scale());
        };
    }

    public List<SpecField> spec(Type schema) {
        List<Column> sources = schema.columns().stream()
                .filter(column -> column.isSingle() && !column.kind().isNested() && !column.equals(Column.ID))
                .toList();
        return dice.some(dice.pick(List.of(0, 1, 1, 1, 2, 2, 3)), sources).stream()
                .map(source -> new SpecField(transform(source.kind()), source))
                .toList();
    }

    private Transform transform(Kind source) {
        Transform.Name name = dice.oneIn(16)
                ? Transform.Name.VOID
                : dice.pick(Stream.of(Transform.Name.values())
                        .filter(each -> each != Transform.Name.VOID && each.takes(source))
                        .toList());
        boolean isText = source == Kind.STRING || source == Kind.BINARY;
        return new Transform(
                name,
                switch (name) {
                    case BUCKET -> dice.pick(List.of(1, 2, 3, 16, Integer.MAX_VALUE));
                    case TRUNCATE ->
                        dice.pick(isText ? List.of(1, 2, 3, 16) : List.of(1, 3, 10, 100, Integer.MAX_VALUE));
                    default -> 0;
                });
    }

    private Field field(String name, int depth, boolean required) {
        return new Field(++lastKey, name, depth > 0 && dice.oneIn(4) ? nested(depth - 1) : scalar(SCALARS), required);
    }

    private Type nested(int depth) {
        Kind kind = dice.pick(List.of(Kind.STRUCT, Kind.STRUCT, Kind.LIST, Kind.MAP));
        return Type.nested(
                kind,
                switch (kind) {
                    case STRUCT -> dice.repeat(1, 3, () -> field(name(), depth, dice.oneIn(6)));
                    case LIST -> List.of(field("element", depth, dice.oneIn(4)));
                    default ->
                        List.of(
                                new Field(++lastKey, "key", scalar(MAP_KEYS), true),
                                field("value", depth, dice.oneIn(4)));
                });
    }

    private Type scalar(List<Kind> kinds) {
        Kind kind = dice.pick(kinds);
        return switch (kind) {
            case DECIMAL -> {
                int precision = dice.pick(List.of(1, 3, 4, 9, 10, 18, 19, 20, 38));
                yield Type.sized(kind, precision, dice.pick(List.of(0, 1, precision / 2, precision)));
            }
            // SQL cannot write a table that has one, so they are rarer.
            case FIXED -> dice.oneIn(2) ? scalar(kinds) : Type.sized(kind, dice.pick(List.of(1, 3, 16, 20)), 0);
            default -> Type.of(kind);
        };
    }
}
