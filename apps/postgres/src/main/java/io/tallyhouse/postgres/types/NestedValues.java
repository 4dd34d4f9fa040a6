package io.tallyhouse.postgres.types;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.google.common.collect.Lists;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.query.engine.syntax.SqlTypes;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Turns the JSON in which COPY sends a nested value into the JSON that DuckDB casts to that value. */
final class NestedValues {
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();
    private static final Pattern HEX = Pattern.compile("(?:\\p{XDigit}{2})*+");

    private NestedValues() {}

    /** Whatever has another form than COPY's own stays as it is, for the cast to judge. */
    static String forCast(String json, Types.NestedField column) {
        StringWriter text = new StringWriter();
        try (JsonParser in = JSON.createParser(json);
                JsonGenerator out = JSON.createGenerator(text)) {
            if (in.nextToken() != null) {
                copy(in, out, column);
            }
            if (in.nextToken() != null) {
                throw SqlState.INVALID_TEXT_REPRESENTATION.because("a value goes on after its JSON");
            }
        } catch (IOException malformed) {
            throw SqlState.INVALID_TEXT_REPRESENTATION.because("the value of %s is no JSON".formatted(column.name()));
        }
        return text.toString();
    }

    /** @param field null for what the table has no place for */
    private static void copy(JsonParser in, JsonGenerator out, Types.@Nullable NestedField field) throws IOException {
        Type type = field == null ? null : field.type();
        switch (in.currentToken()) {
            case START_OBJECT -> {
                if (field != null && type instanceof Types.MapType) {
                    copyMap(
                            in,
                            out,
                            SqlTypes.parts(field).getFirst(),
                            SqlTypes.parts(field).getLast());
                    return;
                }
                out.writeStartObject();
                for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
                    out.writeFieldName(name);
                    in.nextToken();
                    copy(in, out, type instanceof Types.StructType struct ? struct.caseInsensitiveField(name) : null);
                }
                out.writeEndObject();
            }
            case START_ARRAY -> {
                out.writeStartArray();
                while (in.nextToken() != JsonToken.END_ARRAY) {
                    copy(
                            in,
                            out,
                            field != null && type instanceof Types.ListType
                                    ? SqlTypes.parts(field).getFirst()
                                    : null);
                }
                out.writeEndArray();
            }
            case VALUE_STRING -> copyString(in.getText(), out, field);
            default -> {
                if (isInteger(type)) {
                    LoadedValues.requireWhole(in.getText());
                }
                out.writeRawValue(in.getText());
            }
        }
    }

    private static void copyString(String text, JsonGenerator out, Types.@Nullable NestedField field)
            throws IOException {
        if (field != null
                && field.type() instanceof Types.StringType
                && SqlTypes.readName(field).equals("JSON")
                && isJson(text)) {
            out.writeRawValue(text);
        } else {
            out.writeString(field == null ? text : respelled(text, field.type()));
        }
    }

    private static String respelled(String text, Type type) {
        return switch (type.typeId()) {
            case BINARY, FIXED -> HEX.matcher(text).matches() ? text.replaceAll("..", "\\\\x$0") : text;
            case DATE, TIMESTAMP -> text.replaceFirst("^\\+", "");
            case INTEGER, LONG -> LoadedValues.requireWhole(text);
            default -> text;
        };
    }

    /** COPY sends a list of keys and one of values. An object with the keys themselves is taken too. */
    private static void copyMap(JsonParser in, JsonGenerator out, Types.NestedField key, Types.NestedField value)
            throws IOException {
        List<Map.Entry<String, String>> entries = new ArrayList<>();
        for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
            in.nextToken();
            entries.add(Map.entry(name, rewritten(in)));
        }
        out.writeStartObject();
        Optional<List<Map.Entry<String, String>>> sent = paired(entries);
        // Only COPY's own form has a JSON value inside a string.
        boolean keepsValues = sent.isEmpty() && value.type() instanceof Types.StringType;
        for (Map.Entry<String, String> entry : sent.orElse(entries)) {
            out.writeFieldName(respelled(entry.getKey(), key.type()));
            out.writeRawValue(keepsValues ? entry.getValue() : forCast(entry.getValue(), value));
        }
        out.writeEndObject();
    }

    private static Optional<List<Map.Entry<String, String>>> paired(List<Map.Entry<String, String>> fields)
            throws IOException {
        if (!Lists.transform(fields, Map.Entry::getKey).equals(List.of("keys", "values"))
                || !fields.stream().allMatch(field -> field.getValue().startsWith("["))) {
            return Optional.empty();
        }
        List<Map.Entry<String, String>> entries = new ArrayList<>();
        try (JsonParser keys = JSON.createParser(fields.getFirst().getValue());
                JsonParser values = JSON.createParser(fields.getLast().getValue())) {
            keys.nextToken();
            values.nextToken();
            while (keys.nextToken() != JsonToken.END_ARRAY && values.nextToken() != JsonToken.END_ARRAY) {
                if (keys.currentToken().isStructStart() || keys.currentToken() == JsonToken.VALUE_NULL) {
                    throw SqlState.FEATURE_NOT_SUPPORTED.because(
                            "COPY cannot load a map whose keys are nested or null; use INSERT");
                }
                entries.add(Map.entry(keys.getText(), rewritten(values)));
            }
            if (keys.currentToken() != JsonToken.END_ARRAY || values.nextToken() != JsonToken.END_ARRAY) {
                throw SqlState.INVALID_TEXT_REPRESENTATION.because("a map needs as many values as keys");
            }
        }
        return Optional.of(entries);
    }

    private static String rewritten(JsonParser in) throws IOException {
        StringWriter text = new StringWriter();
        try (JsonGenerator out = JSON.createGenerator(text)) {
            copy(in, out, null);
        }
        return text.toString();
    }

    private static boolean isJson(String text) {
        try (JsonParser in = JSON.createParser(text)) {
            return in.nextToken() != null && in.skipChildren().nextToken() == null;
        } catch (IOException malformed) {
            return false;
        }
    }

    private static boolean isInteger(@Nullable Type type) {
        return type instanceof Types.IntegerType || type instanceof Types.LongType;
    }
}
