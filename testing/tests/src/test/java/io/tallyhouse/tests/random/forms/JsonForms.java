package io.tallyhouse.tests.random.forms;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhouse.tests.random.model.Bytes;
import io.tallyhouse.tests.random.model.Column;
import io.tallyhouse.tests.random.model.Field;
import io.tallyhouse.tests.random.model.Kind;
import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.model.Times;
import io.tallyhouse.tests.random.model.Type;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;

/** The model's values and filters as JSON. The forms differ only in how they spell a scalar or a map. */
public enum JsonForms {
    /** Iceberg's, for filters, partitions and SQL's results. */
    ICEBERG,
    /** What ingest takes. */
    EVENTS,
    /** For PyIceberg's process, where a date or time is its number, since Python's own end with the year 9999. */
    PYTHON;

    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

    public JsonNode write(Type type, Object value) {
        return switch (value) {
            case null -> JSON.nullNode();
            case Row row -> {
                ObjectNode object = JSON.objectNode();
                type.fields().forEach(field -> object.set(field.name(), write(field.type(), row.get(field))));
                yield object;
            }
            case List<?> list -> writeAll(type.element(), list);
            case Map<?, ?> map -> writeMap(type, map);
            case Boolean flag -> JSON.booleanNode(flag);
            case Long whole -> writeWhole(type.kind(), whole);
            case Double real -> writeReal(type.kind(), real);
            case BigDecimal decimal -> JSON.textNode(decimal.toPlainString());
            case Bytes bytes ->
                JSON.textNode(type.kind() == Kind.UUID && this != PYTHON ? bytes.asUuid() : bytes.hex());
            default -> JSON.textNode((String) value);
        };
    }

    public JsonNode write(ModelFilter filter) {
        ObjectNode json = JSON.objectNode();
        return switch (filter) {
            case ModelFilter.All _ -> JSON.booleanNode(true);
            case ModelFilter.And(ModelFilter left, ModelFilter right) ->
                json.put("type", "and").setAll(Map.of("left", write(left), "right", write(right)));
            case ModelFilter.Or(ModelFilter left, ModelFilter right) ->
                json.put("type", "or").setAll(Map.of("left", write(left), "right", write(right)));
            case ModelFilter.Not(ModelFilter inner) -> json.put("type", "not").set("child", write(inner));
            case ModelFilter.Check(Column column, ModelFilter.Op op, List<Object> constants) -> {
                json.put("type", op.toString()).put("term", column.toString());
                if (op == ModelFilter.Op.IN || op == ModelFilter.Op.NOT_IN) {
                    yield json.set("values", writeAll(column.field(), constants));
                }
                yield constants.isEmpty() ? json : json.set("value", write(column.type(), constants.getFirst()));
            }
        };
    }

    /** Reads the forms of Iceberg and of Python. */
    public static Object read(Type type, JsonNode json) {
        if (json.isNull()) {
            return null;
        }
        String text = json.asText();
        return switch (type.kind()) {
            case BOOLEAN -> Boolean.valueOf(text);
            case INT, LONG -> Long.valueOf(text);
            case FLOAT -> (double) Float.parseFloat(text);
            case DOUBLE -> Double.valueOf(text);
            case DECIMAL -> new BigDecimal(text);
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> json.isNumber() ? json.asLong() : readTime(type.kind(), text);
            case STRING -> text;
            case UUID, FIXED, BINARY -> Bytes.ofUuid(text.toLowerCase(Locale.ROOT));
            case STRUCT -> {
                checkState(json.size() == type.fields().size(), "%s is no %s", json, type);
                yield Row.of(type, field -> read(field.type(), json.required(field.name())));
            }
            case LIST ->
                json.valueStream()
                        .map(each -> read(type.element().type(), each))
                        .toList();
            case MAP -> {
                Map<Object, Object> map = new HashMap<>();
                for (int entry = 0; entry < json.required("keys").size(); entry++) {
                    map.put(
                            read(type.mapKey().type(), json.get("keys").get(entry)),
                            read(type.element().type(), json.get("values").get(entry)));
                }
                yield map;
            }
        };
    }

    static String time(long micros) {
        return micros == Times.DAY ? "24:00:00" : DateTimeFormatter.ISO_LOCAL_TIME.format(Times.time(micros));
    }

    private static long readTime(Kind kind, String text) {
        return switch (text) {
            case "infinity" -> Times.infinity(kind);
            case "-infinity" -> -Times.infinity(kind);
            case "24:00:00" -> Times.DAY;
            default ->
                switch (kind) {
                    case DATE -> LocalDate.parse(text).toEpochDay();
                    case TIME -> Times.micros(LocalTime.parse(text));
                    default -> Times.micros(LocalDateTime.parse(text.replace("+00:00", "")));
                };
        };
    }

    private ArrayNode writeAll(Field field, Collection<?> values) {
        return JSON.arrayNode()
                .addAll(values.stream().map(each -> write(field.type(), each)).toList());
    }

    private JsonNode writeMap(Type type, Map<?, ?> map) {
        ObjectNode object = JSON.objectNode();
        if (this == EVENTS) {
            map.forEach((key, value) -> object.set(
                    write(type.mapKey().type(), key).asText(),
                    write(type.element().type(), value)));
            return object;
        }
        return object.setAll(Map.of(
                "keys", writeAll(type.mapKey(), map.keySet()), "values", writeAll(type.element(), map.values())));
    }

    private JsonNode writeWhole(Kind kind, long value) {
        if (this == PYTHON || kind == Kind.INT || kind == Kind.LONG) {
            return JSON.numberNode(value);
        }
        return JSON.textNode(
                switch (kind) {
                    case DATE -> LocalDate.ofEpochDay(value).toString();
                    case TIME -> time(value);
                    default ->
                        DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(Times.dateTime(value))
                                + (kind == Kind.TIMESTAMPTZ ? "+00:00" : "");
                });
    }

    /** Ingest refuses digits that a float would not give back. An infinity is written as text. */
    private JsonNode writeReal(Kind kind, double value) {
        return kind == Kind.FLOAT && this == EVENTS ? JSON.numberNode((float) value) : JSON.numberNode(value);
    }
}
