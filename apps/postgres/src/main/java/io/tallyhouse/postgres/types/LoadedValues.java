package io.tallyhouse.postgres.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.tallyhouse.postgres.wire.FrontendParser;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.query.engine.syntax.PostgresConstants;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.types.Types;

/** Turns the values of a COPY into texts that SQL can cast to their columns' types. */
public final class LoadedValues {
    private LoadedValues() {}

    /** The expression that reads such a text, with {@code %s} in its place. */
    public static String form(PgType type) {
        if (type.isArray()) {
            String texts = "from_json(%s, '[\"VARCHAR\"]')";
            return type.scalar() == PgScalar.BYTEA
                    ? "list_transform(" + texts + ", lambda digits: unhex(digits))"
                    : texts;
        }
        return switch (type.scalar()) {
            case BYTEA -> "unhex(%s)";
            case JSON -> "CAST(%s AS JSON)";
            default -> "%s";
        };
    }

    public static ByteBuffer text(PgType type, Types.NestedField column, boolean isBinary, byte[] sent) {
        PgScalar scalar = type.scalar();
        if (scalar == PgScalar.JSON) {
            String json = decoded(scalar, isBinary, ByteString.copyFrom(sent));
            return ByteBuffer.wrap(NestedValues.forCast(json, column).getBytes(UTF_8));
        }
        if (!type.isArray() && isReadAsSent(scalar, isBinary, sent)) {
            return ByteBuffer.wrap(sent);
        }
        ByteString bytes = ByteString.copyFrom(sent);
        if (!type.isArray()) {
            return ByteBuffer.wrap(
                    respelled(scalar, decoded(scalar, isBinary, bytes)).getBytes(UTF_8));
        }
        List<Optional<String>> elements = isBinary
                ? Lists.transform(
                        BinaryForms.elements(scalar, bytes),
                        element -> element.map(each -> decoded(scalar, true, each)))
                : TextForms.elements(decoded(scalar, false, bytes));
        ArrayNode list = JsonNodeFactory.instance.arrayNode();
        elements.forEach(
                element -> list.add(element.map(text -> respelled(scalar, text)).orElse(null)));
        return ByteBuffer.wrap(list.toString().getBytes(UTF_8));
    }

    private static boolean isReadAsSent(PgScalar type, boolean isBinary, byte[] sent) {
        boolean mayBeBeforeChrist = sent.length > 0 && sent[sent.length - 1] == 'C';
        boolean mayBeRounded = (type == PgScalar.INT4 || type == PgScalar.INT8)
                && (Bytes.contains(sent, (byte) '.') || Bytes.lastIndexOf(sent, (byte) '-') > 0);
        return (type == PgScalar.TEXT || (!isBinary && type != PgScalar.BYTEA && !mayBeBeforeChrist && !mayBeRounded))
                && Utf8.isWellFormed(sent);
    }

    private static String decoded(PgScalar type, boolean isBinary, ByteString bytes) {
        return isBinary
                ? TextForms.scalar(type, BinaryForms.read(type, bytes), ZoneOffset.UTC)
                : FrontendParser.text(bytes.asReadOnlyByteBuffer());
    }

    private static String respelled(PgScalar type, String text) {
        return switch (type) {
            case BYTEA -> {
                if (text.length() % 2 != 0) {
                    throw SqlState.INVALID_TEXT_REPRESENTATION.because(
                            "bytes have an odd number of hexadecimal digits");
                }
                yield ParameterValues.hexDigits(text);
            }
            case DATE, TIMESTAMP, TIMESTAMPTZ -> ParameterValues.withEra(text);
            case INT4, INT8 -> requireWhole(text);
            default -> text;
        };
    }

    /** DuckDB would round it. A whole number may have a point, as pandas gives one to a column that has gaps. */
    static String requireWhole(String text) {
        String number = text.strip().replace("_", "");
        if (PostgresConstants.NUMBER.matcher(number).matches()
                && new BigDecimal(number).stripTrailingZeros().scale() > 0) {
            throw SqlState.INVALID_TEXT_REPRESENTATION.because(
                    "%s is no integer".formatted(Ascii.truncate(number, 50, "...")));
        }
        return text;
    }
}
