package io.tallyhouse.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Preconditions;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.SingleValueParser;
import org.apache.iceberg.data.GenericDataUtil;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Rows as JSON objects by column name. Values take Iceberg's JSON forms; nothing is guessed or dropped. */
final class RowJson {
    private RowJson() {}

    /** @throws IllegalArgumentException naming the field that does not fit */
    static Record parse(Types.StructType struct, JsonNode json) {
        Preconditions.checkArgument(json.isObject(), "expected an object");
        json.fieldNames()
                .forEachRemaining(
                        name -> Preconditions.checkArgument(struct.field(name) != null, "there is no column %s", name));
        Record row = GenericRecord.create(struct);
        struct.fields().forEach(field -> row.setField(field.name(), parse(field, json.path(field.name()))));
        return row;
    }

    /** Plain maps, lists, numbers and strings. */
    static @Nullable Object format(@Nullable Object value) {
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
                map.forEach((key, element) -> entries.put(String.valueOf(format(key)), format(element)));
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

    private static @Nullable Object parse(NestedField field, JsonNode json) {
        if (json.isNull() || json.isMissingNode()) {
            Preconditions.checkArgument(field.isOptional(), "%s is required", field.name());
            return null;
        }
        try {
            return switch (field.type()) {
                case Types.StructType struct -> parse(struct, json);
                case Types.ListType list -> parseList(list, json);
                case Types.MapType map -> parseMap(map, json);
                default -> parsePrimitive(field.type(), json);
            };
        } catch (IllegalArgumentException | DateTimeException unfit) {
            throw new IllegalArgumentException(field.name() + ": " + unfit.getMessage(), unfit);
        }
    }

    private static List<?> parseList(Types.ListType list, JsonNode json) {
        Preconditions.checkArgument(json.isArray(), "expected an array");
        return json.valueStream()
                .map(element -> parse(list.fields().getFirst(), element))
                .toList();
    }

    private static Map<?, ?> parseMap(Types.MapType map, JsonNode json) {
        Preconditions.checkArgument(json.isObject(), "expected an object");
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        json.forEachEntry((key, value) -> entries.put(
                parse(map.fields().getFirst(), new TextNode(key)),
                parse(map.fields().getLast(), value)));
        return entries;
    }

    /** Iceberg's parser takes neither 10 for a double nor a time outside UTC. */
    private static Object parsePrimitive(Type type, JsonNode json) {
        JsonNode strict = json;
        if (json.isIntegralNumber() && (type instanceof Types.DoubleType || type instanceof Types.FloatType)) {
            strict = new DoubleNode(json.doubleValue());
        } else if (json.isTextual() && type.equals(Types.TimestampType.withZone())) {
            Instant time = OffsetDateTime.parse(json.textValue()).toInstant();
            Preconditions.checkArgument(
                    time.truncatedTo(ChronoUnit.MICROS).equals(time), "%s is finer than a microsecond", json);
            strict = new TextNode(time.toString());
        }
        Object value = SingleValueParser.fromJson(type, strict);
        Preconditions.checkArgument(
                !(value instanceof Number number) || Double.isFinite(number.doubleValue()),
                "the number is too large for a %s",
                type);
        return GenericDataUtil.internalToGeneric(type, value);
    }
}
