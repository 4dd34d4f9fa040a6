package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.model.Failure;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.types.Type;

/** Writes pieces of DuckDB's SQL, and reads the JSON that it answers with. */
public final class Sql {
    private static final ObjectReader READER = RestJson.MAPPER.reader().with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS);

    /** As a tree it takes ten times this, on the node's own heap. */
    public static final int MAX_JSON_CHARS = 16 << 20;

    private static final String HIDDEN = "#" + Long.toUnsignedString(new SecureRandom().nextLong(), 36);

    private Sql() {}

    /** A name of our own, quoted, that no tenant's column can have and no tenant's SQL can guess. */
    public static String hidden(String role) {
        return name(HIDDEN + role);
    }

    public static boolean isHidden(String name) {
        return name.startsWith(HIDDEN);
    }

    /** DuckDB's errors suggest the names that are in scope. */
    public static String withoutHidden(String message) {
        String hidden = "\"?(?:[^\\s\"]*\\.)?" + HIDDEN + "\\w*\"?";
        return message.replaceAll(", " + hidden + "|" + hidden + "(?:, )?", "");
    }

    public static String name(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String string(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    public static String cast(String expression, Type type) {
        return "CAST((%s) AS %s)".formatted(expression, SqlTypes.name(type));
    }

    public static <T> String list(Collection<T> items, Function<T, String> each) {
        return items.stream().map(each).collect(Collectors.joining(", "));
    }

    /** Gives a relation's columns as pairs of a name and a type. With no order of its own, the list could swap chunks of 2,048. */
    public static String describing(String relation) {
        return """
                SELECT to_json(list([column_name, column_type] ORDER BY place))
                FROM (SELECT *, row_number() OVER () AS place FROM (DESCRIBE FROM %s))""".formatted(relation);
    }

    /** For text that repeats a table's types for each clause or row. Longer text would have too large a tree anyway. */
    public static void requireShort(long chars) {
        if (chars > MAX_JSON_CHARS / 4) {
            throw Failure.TOO_LARGE.because("with its table's columns written out, the statement takes over 4 MiB");
        }
    }

    public static JsonNode json(String text) {
        return tryJson(text)
                .orElseThrow(() -> Failure.TOO_LARGE.because(
                        "the statement's syntax tree takes over 16 MiB, or is over 1,000 levels deep"));
    }

    public static Optional<JsonNode> tryJson(String text) {
        try {
            return text.length() <= MAX_JSON_CHARS ? Optional.of(READER.readTree(text)) : Optional.empty();
        } catch (JsonProcessingException tooDeep) {
            return Optional.empty();
        }
    }
}
