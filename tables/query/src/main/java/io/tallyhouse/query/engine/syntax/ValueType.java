package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** A type as a plan gives it. */
record ValueType(JsonNode json) {
    enum Kind {
        JSON,
        TEXT,
        /** An integer or a decimal. */
        EXACT,
        FLOATING,
        BOOLEAN,
        /** A date or a timestamp. */
        TIME,
        NESTED,
        NULL,
        OTHER
    }

    /** From the coarsest. */
    private static final List<String> TIMES =
            List.of("DATE", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP", "TIMESTAMP WITH TIME ZONE", "TIMESTAMP_NS");

    static ValueType of(JsonNode planned) {
        return new ValueType(planned.has("return_type") ? planned.path("return_type") : planned.at("/value/type"));
    }

    static ValueType ofLiteral(JsonNode constant) {
        String kind = constant.at("/literal/kind").asText();
        String text = constant.at("/literal/text").asText();
        ObjectNode type = JsonNodeFactory.instance.objectNode();
        if (kind.equals("NUMERIC") && PostgresConstants.NUMBER.matcher(text).matches()) {
            BigDecimal number = new BigDecimal(text);
            type.putObject("type_info").put("width", number.precision()).put("scale", number.scale());
        }
        return new ValueType(type.put(
                "id",
                switch (kind) {
                    case "STRING" -> "VARCHAR";
                    case "INTEGER", "NUMERIC" -> "DECIMAL";
                    case "NULL_LITERAL" -> "NULL";
                    default -> kind;
                }));
    }

    String id() {
        return json.path("id").asText();
    }

    Kind kind() {
        return switch (id()) {
            case "VARCHAR" -> json.at("/type_info/alias").asText().equals("JSON") ? Kind.JSON : Kind.TEXT;
            case "ENUM" -> Kind.TEXT;
            case "FLOAT", "DOUBLE" -> Kind.FLOATING;
            case "BOOLEAN" -> Kind.BOOLEAN;
            case "NULL" -> Kind.NULL;
            case "LIST", "ARRAY", "STRUCT", "TUPLE", "MAP" -> Kind.NESTED;
            case "DECIMAL", "BIGNUM", "INTEGER", "UINTEGER" -> Kind.EXACT;
            case String id -> id.endsWith("INT") ? Kind.EXACT : TIMES.contains(id) ? Kind.TIME : Kind.OTHER;
        };
    }

    boolean isTextual() {
        return kind() == Kind.TEXT || kind() == Kind.JSON;
    }

    boolean holdsJson() {
        return kind() == Kind.JSON || (kind() == Kind.NESTED && parts().anyMatch(ValueType::holdsJson));
    }

    boolean isNumber() {
        return kind() == Kind.EXACT || kind() == Kind.FLOATING;
    }

    boolean isList() {
        return id().equals("LIST") || id().equals("ARRAY");
    }

    ValueType element() {
        return new ValueType(json.at("/type_info/child_type"));
    }

    /** In SQL, for a type that is not nested. */
    String name() {
        return id().equals("DECIMAL")
                ? "DECIMAL(%d, %d)".formatted(json.at("/type_info/width").asInt(), scale())
                : id();
    }

    /** Whether a cast to that type can change a value and not fail. */
    boolean mayBeRoundedBy(ValueType target) {
        return hasPartsThat(target, (from, to) -> switch (to.kind()) {
            case EXACT -> from.isTextual() || from.kind() == Kind.FLOATING || from.scale() > to.scale();
            case FLOATING -> to.id().equals("FLOAT") && from.id().equals("DOUBLE");
            case TIME -> to.isCoarseTime() && (from.isTextual() || TIMES.indexOf(from.id()) > TIMES.indexOf(to.id()));
            default -> false;
        });
    }

    /** Whether a cast to that type can drop the AM or PM of a text. */
    boolean mayLoseHalfDayIn(ValueType target) {
        return hasPartsThat(target, (from, to) -> from.isTextual() && TextCasts.isPlainTime(to.id()));
    }

    boolean mayBeChangedBy(ValueType target) {
        return mayBeRoundedBy(target) || mayLoseHalfDayIn(target);
    }

    boolean isCoarseTime() {
        return kind() == Kind.TIME && TIMES.indexOf(id()) < TIMES.indexOf("TIMESTAMP");
    }

    /** Tests the parts that a cast would pair. A text is paired with every part. */
    boolean hasPartsThat(ValueType other, BiPredicate<ValueType, ValueType> test) {
        if (other.kind() != Kind.NESTED) {
            return test.test(this, other);
        }
        if (kind() != Kind.NESTED) {
            return isTextual() && other.parts().anyMatch(part -> hasPartsThat(part, test));
        }
        boolean isByName = id().equals("STRUCT") && other.id().equals("STRUCT");
        return isByName
                ? fields().anyMatch(field -> other.fields()
                        .filter(match -> match.path("first")
                                .asText()
                                .equalsIgnoreCase(field.path("first").asText()))
                        .anyMatch(match -> typeOf(field).hasPartsThat(typeOf(match), test)))
                : Streams.zip(parts(), other.parts(), (from, to) -> from.hasPartsThat(to, test))
                        .anyMatch(holds -> holds);
    }

    Stream<ValueType> parts() {
        return element().json().isMissingNode() ? fields().map(ValueType::typeOf) : Stream.of(element());
    }

    private Stream<JsonNode> fields() {
        return json.at("/type_info/child_types").valueStream();
    }

    private static ValueType typeOf(JsonNode field) {
        return new ValueType(field.path("second"));
    }

    /** Of an integer or a decimal. */
    int wholeDigits() {
        return switch (id()) {
            case "DECIMAL" -> json.at("/type_info/width").asInt() - scale();
            case "HUGEINT", "UHUGEINT" -> Numerics.DIGITS;
            case "BIGINT" -> 19;
            case "UBIGINT" -> 20;
            default -> 10;
        };
    }

    int scale() {
        return json.at("/type_info/scale").asInt();
    }
}
