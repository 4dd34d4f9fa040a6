package io.tallyhouse.postgres.types;

import com.fasterxml.jackson.databind.node.NullNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.postgres.wire.FrontendParser;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.query.engine.syntax.OffsetDays;
import io.tallyhouse.query.engine.syntax.PostgresConstants;
import io.tallyhouse.query.engine.syntax.PostgresTypeNames;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/** Turns a client's parameters into those of the HTTP route. */
public final class ParameterValues {
    private static final int MAX_DECIMAL_DIGITS = 38;
    private static final int MAX_SQL_CHARS = 256 << 10;

    private ParameterValues() {}

    public static Object of(PgType type, boolean isBinary, Optional<ByteString> sent) {
        PgScalar scalar = type.scalar();
        if (sent.isEmpty()) {
            return nullOf(type);
        }
        Function<ByteString, String> text = bytes -> isBinary
                ? TextForms.scalar(scalar, BinaryForms.read(scalar, bytes), ZoneOffset.UTC)
                : FrontendParser.text(bytes.asReadOnlyByteBuffer());
        if (!type.isArray()) {
            return ofText(scalar, text.apply(sent.get()));
        }
        List<Optional<String>> elements = isBinary
                ? Lists.transform(BinaryForms.elements(scalar, sent.get()), element -> element.map(text))
                : TextForms.elements(text.apply(sent.get()));
        List<Object> values = elements.stream()
                .map(element -> element.map(each -> ofText(scalar, each)).orElse(NullNode.getInstance()))
                .toList();
        if (scalar == PgScalar.NUMERIC) {
            // DuckDB would round them to a type that they can share.
            var _ = PostgresConstants.digitsFor(texts(values));
        }
        return elements.stream().anyMatch(Optional::isPresent) ? values : typed(scalar.sqlName + "[]", values);
    }

    /** The type of a binary value that has none. Text can stand for any type, so it serves if SQL reads it as the same bytes. */
    public static PgType typeOfBinary(ByteString sent) {
        return Iterables.all(sent, each -> each > 0 && each != '\\') ? PgType.TEXT : new PgType(PgScalar.BYTEA, false);
    }

    /** A list that is text only for want of a type has no type at all if it has no text. */
    public static Object fittingAnyList(PgType type, Object value) {
        return type.scalar() == PgScalar.TEXT && value instanceof Map<?, ?> typed
                ? Objects.requireNonNull(typed.get("value"))
                : value;
    }

    /** The statement, with casts that keep these values and its own constants whole. */
    public static String fitted(String sql, List<?> values) {
        // No worker would take it, and it would take seconds to respell.
        if (sql.length() > MAX_SQL_CHARS) {
            throw Failure.TOO_LARGE.because("a statement has at most %d KiB".formatted(MAX_SQL_CHARS >> 10));
        }
        return PostgresConstants.respelled(
                PostgresTypeNames.respelled(sql), Lists.transform(values, ParameterValues::texts));
    }

    private static List<String> texts(Object value) {
        return switch (value) {
            case List<?> elements ->
                elements.stream().flatMap(each -> texts(each).stream()).toList();
            case Map<?, ?> typed -> texts(Objects.requireNonNull(typed.get("value")));
            default -> List.of(value.toString());
        };
    }

    /** Text has no type of its own, so that it can stand for a date or a number, as a quoted constant can. */
    public static boolean isUntyped(PgType type) {
        return !type.isArray() && type.scalar().sqlName.equals(PgScalar.TEXT.sqlName);
    }

    public static Object nullOf(PgType type) {
        return isUntyped(type)
                ? NullNode.getInstance()
                : typed(type.scalar().sqlName + (type.isArray() ? "[]" : ""), NullNode.getInstance());
    }

    /** Gives a type to each null that was declared as {@code varchar}. A type that is left open is {@code text}. */
    public static List<?> withTextNulls(List<PgType> types, List<?> values) {
        List<Object> typed = new ArrayList<>(values);
        for (int index = 0; index < types.size(); index++) {
            if (types.get(index).scalar() == PgScalar.VARCHAR && values.get(index) instanceof NullNode none) {
                typed.set(index, typed(PgScalar.VARCHAR.sqlName, none));
            }
        }
        return typed;
    }

    private static Object ofText(PgScalar type, String text) {
        return switch (type) {
            case TEXT, VARCHAR, BPCHAR, NAME -> text;
            case NUMERIC -> decimal(text);
            case BYTEA -> typed(type.sqlName, hexDigits(text));
            case DATE, TIMESTAMP, TIMESTAMPTZ -> typed(type.sqlName, withEra(OffsetDays.withMidnight(text)));
            default -> typed(type.sqlName, text);
        };
    }

    static String hexDigits(String bytes) {
        if (!bytes.startsWith("\\x")) {
            throw SqlState.INVALID_TEXT_REPRESENTATION.because("send bytes in the hex format, as in \\x00ff");
        }
        return bytes.substring(2);
    }

    /** DuckDB wants it after the day. */
    static String withEra(String time) {
        return time.endsWith(" BC") ? time.replaceFirst("^(\\S++)(.*) BC$", "$1 (BC)$2") : time;
    }

    private static BigDecimal decimal(String text) {
        return Optional.of(text)
                .filter(PostgresConstants.NUMBER.asMatchPredicate())
                .map(BigDecimal::new)
                .filter(number -> Ints.max(number.precision(), number.scale(), number.precision() - number.scale())
                        <= MAX_DECIMAL_DIGITS)
                .orElseThrow(() -> SqlState.NUMERIC_VALUE_OUT_OF_RANGE.because(
                        "a numeric parameter must be a number of at most 38 digits"));
    }

    private static Object typed(String type, Object value) {
        // Only nulls and empty lists come as a bare decimal, which would widen their neighbours.
        return Map.of("type", type.replace("DECIMAL", "DECIMAL(18,3)"), "value", value);
    }
}
