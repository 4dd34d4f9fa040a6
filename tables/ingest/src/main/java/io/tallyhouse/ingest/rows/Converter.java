package io.tallyhouse.ingest.rows;

import static com.google.common.base.Preconditions.checkArgument;

import io.tallyhouse.data.columns.DeclaredTypes;
import io.tallyhouse.data.maps.MapKeys;
import io.tallyhouse.data.parquet.MapEntries;
import io.tallyhouse.ingest.text.Event;
import io.tallyhouse.ingest.text.JsonSyntax;
import io.tallyhouse.ingest.text.Value;
import io.tallyhouse.ingest.text.Value.Kind;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Reads a value as its column's type, however deeply that nests.
 *
 * @param memory is told roughly how many bytes each result takes
 */
record Converter(Scalars scalars, LongConsumer memory) {
    /** The comment of a string column that holds any value as JSON. */
    static final String JSON_COLUMN = "JSON";

    /** The comment of one that holds a string as it is, and any other value as JSON. */
    static final String MIXED_COLUMN = "any value";

    private static final int OBJECT_BYTES = 32;
    private static final int BUFFER_BYTES = 72;

    /** @throws IllegalArgumentException if it does not fit, saying why */
    @Nullable
    Object read(@Nullable Value value, NestedField column) {
        Type type = column.type();
        if (value == null || isMissing(value, column)) {
            checkArgument(column.isOptional(), "it is required");
            return null;
        }
        try {
            Object result = switch (type) {
                case Types.StructType struct -> struct(nested(value, Kind.OBJECT), struct);
                case Types.ListType list ->
                    list(
                            nested(value, Kind.ARRAY),
                            DeclaredTypes.part(column, list.fields().getFirst()));
                case Types.MapType map ->
                    map(
                            nested(value, Kind.OBJECT),
                            DeclaredTypes.part(column, map.fields().getFirst()),
                            DeclaredTypes.part(column, map.fields().getLast()));
                case Types.StringType _ when ExactValues.holdsJson(column) -> scalars.utf8(json(value));
                case Types.StringType _ when MIXED_COLUMN.equals(column.doc()) -> scalars.utf8(value.text());
                default -> scalars.read(value, type);
            };
            memory.accept(result instanceof ByteBuffer bytes ? BUFFER_BYTES + bytes.remaining() : OBJECT_BYTES);
            return result;
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException unfit) {
            String typeName = type.isNestedType() ? type.typeId().name().toLowerCase(Locale.ROOT) : type.toString();
            throw new IllegalArgumentException(
                    "%s does not fit %s: %s%s".formatted(value, typeName, unfit.getMessage(), nullAdvice(value)),
                    unfit);
        }
    }

    EventRow newRow(int width) {
        memory.accept(OBJECT_BYTES + (long) Long.BYTES * width);
        return new EventRow(width);
    }

    private EventRow struct(Value object, Types.StructType struct) {
        List<NestedField> fields = struct.fields();
        EventRow row = newRow(fields.size());
        Set<NestedField> seen = new HashSet<>();
        JsonSyntax.forEachMember(object, member -> {
            NestedField field = Optional.ofNullable(struct.field(member.name()))
                    .or(() -> Optional.ofNullable(struct.caseInsensitiveField(member.name())))
                    .orElseThrow(() -> new IllegalArgumentException("it has no field '%s'".formatted(member.name())));
            checkArgument(seen.add(field), "'%s' is there twice", member.name());
            row.set(fields.indexOf(field), member(member, field));
        });
        fields.forEach(
                field -> checkArgument(field.isOptional() || seen.contains(field), "'%s' is required", field.name()));
        return row;
    }

    private List<?> list(Value array, NestedField each) {
        List<@Nullable Object> elements = new ArrayList<>();
        JsonSyntax.forEachMember(array, element -> {
            memory.accept(Long.BYTES);
            elements.add(read(element.value(), each));
        });
        return elements;
    }

    private Map<?, ?> map(Value object, NestedField eachKey, NestedField eachValue) {
        MapEntries entries = new MapEntries();
        MapKeys keys = new MapKeys();
        JsonSyntax.forEachMember(object, member -> {
            memory.accept(2 * OBJECT_BYTES);
            Object key = read(new Value(Kind.CELL, member.name()), eachKey);
            checkArgument(keys.add(key), "'%s' is there twice", member.name());
            entries.add(key, member(member, eachValue));
        });
        return entries;
    }

    private @Nullable Object member(Event.Field member, NestedField field) {
        try {
            return read(member.value(), field);
        } catch (IllegalArgumentException unfit) {
            throw new IllegalArgumentException("in '%s', %s".formatted(member.name(), unfit.getMessage()), unfit);
        }
    }

    private static Value nested(Value value, Kind kind) {
        Value parsed = value.kind() == Kind.CELL ? JsonSyntax.parse(value.text()) : value;
        if (parsed == null || parsed.kind() != kind) {
            throw new IllegalArgumentException("it is not a JSON " + kind.name().toLowerCase(Locale.ROOT));
        }
        return parsed;
    }

    /** A cell holds JSON already, as an export of this column would. */
    private static String json(Value value) {
        Value parsed = value.kind() == Kind.CELL ? JsonSyntax.parse(value.text()) : value;
        return parsed == null ? "null" : parsed.toJson();
    }

    /** A blank is a value only in the types that have an empty one, and NaN in those that have it. */
    private boolean isMissing(Value value, NestedField column) {
        Type.TypeID type = column.type().typeId();
        if (scalars.mayBeMissing(value)) {
            return (type != Type.TypeID.FLOAT && type != Type.TypeID.DOUBLE)
                    || scalars.options().isNullMarker(value.text());
        }
        return (type != Type.TypeID.STRING || (value.kind() == Kind.CELL && ExactValues.holdsJson(column)))
                && !(type == Type.TypeID.BINARY && value.text().isEmpty())
                && scalars.isMissing(value);
    }

    private String nullAdvice(Value value) {
        String text = value.text().strip();
        return CellForms.isPlaceholder(text) && !scalars.options().exact()
                ? "; if it means no value, set null=" + text
                : "";
    }
}
