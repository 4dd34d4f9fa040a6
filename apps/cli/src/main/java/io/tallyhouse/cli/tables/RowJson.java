package io.tallyhouse.cli.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.data.parquet.Records;
import io.tallyhouse.data.parquet.Struct;
import io.tallyhouse.ingest.rows.ExactValues;
import io.tallyhouse.ingest.text.Event;
import io.tallyhouse.ingest.text.JsonSyntax;
import io.tallyhouse.ingest.text.Value;
import io.tallyhouse.ingest.text.Value.Kind;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Rows as JSON objects by column name. Values are read as in events, but no name is guessed and no column added. */
public final class RowJson {
    private RowJson() {}

    /** @throws IllegalArgumentException naming the field that does not fit */
    public static Record parse(Types.StructType struct, List<Event.Field> members) {
        return Records.fromRow(struct, parseStruct(struct, members));
    }

    /** Plain maps, lists, numbers and strings. */
    public static @Nullable Object format(@Nullable Object value) {
        return switch (value) {
            case null -> null;
            case Record row -> {
                Map<String, @Nullable Object> fields = new LinkedHashMap<>();
                row.struct().fields().forEach(field -> fields.put(field.name(), format(row.getField(field.name()))));
                yield fields;
            }
            case List<?> list -> list.stream().map(RowJson::format).toList();
            case Map<?, ?> map -> {
                Map<String, @Nullable Object> entries = new LinkedHashMap<>();
                map.forEach((key, element) -> entries.put(formatKey(key), format(element)));
                yield entries;
            }
            case ByteBuffer bytes -> format(ByteBuffers.toByteArray(bytes));
            case byte[] bytes -> HexFormat.of().withUpperCase().formatHex(bytes);
            case BigDecimal decimal -> decimal.toPlainString();
            case OffsetDateTime time -> DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time);
            case Number _, Boolean _ -> value;
            default -> value.toString();
        };
    }

    private static String formatKey(Object key) {
        Object plain = format(key);
        return plain instanceof Map || plain instanceof List
                ? new String(RestJson.write(plain), UTF_8)
                : String.valueOf(plain);
    }

    private static StructLike parseStruct(Types.StructType struct, List<Event.Field> members) {
        Map<String, @Nullable Value> values = new HashMap<>();
        for (Event.Field member : members) {
            Preconditions.checkArgument(struct.field(member.name()) != null, "there is no column %s", member.name());
            Preconditions.checkArgument(!values.containsKey(member.name()), "%s is there twice", member.name());
            values.put(member.name(), member.value());
        }
        List<@Nullable Object> row = new ArrayList<>();
        struct.fields().forEach(field -> row.add(parse(field, values.get(field.name()))));
        return new Struct(row);
    }

    private static @Nullable Object parse(NestedField field, @Nullable Value value) {
        if (value == null) {
            Preconditions.checkArgument(field.isOptional(), "%s is required", field.name());
            return null;
        }
        try {
            return switch (field.type()) {
                case Types.StructType struct -> parseStruct(struct, members(value, Kind.OBJECT));
                case Types.ListType list ->
                    members(value, Kind.ARRAY).stream()
                            .map(element -> parse(list.fields().getFirst(), element.value()))
                            .toList();
                case Types.MapType map -> parseMap(map, members(value, Kind.OBJECT));
                default -> ExactValues.read(value, field.type());
            };
        } catch (IllegalArgumentException unfit) {
            throw new IllegalArgumentException(field.name() + ": " + unfit.getMessage(), unfit);
        }
    }

    private static Map<?, ?> parseMap(Types.MapType map, List<Event.Field> members) {
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        for (Event.Field member : members) {
            Object key = parse(map.fields().getFirst(), new Value(Kind.CELL, member.name()));
            Preconditions.checkArgument(!entries.containsKey(key), "%s is there twice", member.name());
            entries.put(key, parse(map.fields().getLast(), member.value()));
        }
        return entries;
    }

    private static List<Event.Field> members(Value value, Kind kind) {
        // A map's key is text, which then holds the JSON.
        Value nested = value.kind() == Kind.CELL ? JsonSyntax.parse(value.text()) : value;
        if (nested == null || nested.kind() != kind) {
            throw new IllegalArgumentException("expected an " + kind.name().toLowerCase(Locale.ROOT));
        }
        List<Event.Field> members = new ArrayList<>();
        JsonSyntax.forEachMember(nested, members::add);
        return members;
    }
}
