package io.tallyhouse.data.formats;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.util.JsonUtil;

/** Reads the schema at the start of an Avro file. */
public final class AvroHeader {
    private static final int USUAL_BYTES = 64 << 10;
    private static final long MAX_FULL_NAME_CHARS = 64 << 20;
    private static final long HEAP_PER_CHAR = 16;
    private static final long HEAP_PER_TYPE = 500;

    static {
        // It registers Iceberg's logical type for maps.
        Reflection.initialize(Avro.class);
    }

    private AvroHeader() {}

    /** Refuses a schema that unfolds past these limits, as a short one does whose types refer to each other. */
    public static Schema parse(String json, int maxDepth, int maxTypes) {
        checkArgument(fullNameChars(json) <= MAX_FULL_NAME_CHARS, "its schema's names are too long");
        Schema schema = new Schema.Parser(NameValidator.NO_VALIDATION)
                .setValidateDefaults(false)
                .parse(json);
        var _ = typesLeft(schema, maxDepth, maxTypes);
        return schema;
    }

    /** A generous estimate for a parsed schema and a few readers of it. */
    public static long heapBytes(String json, Schema parsed) {
        int types = Integer.MAX_VALUE - typesLeft(parsed, Integer.MAX_VALUE, Integer.MAX_VALUE);
        return HEAP_PER_CHAR * json.length() + Character.BYTES * fullNameChars(json) + HEAP_PER_TYPE * types;
    }

    static StoredTypes types(long size, StoredTypes.Ranges file) throws IOException {
        String json;
        try {
            json = schemaJson(file.read(0, (int) Math.min(USUAL_BYTES, size)));
        } catch (EOFException _) {
            json = schemaJson(file.read(0, (int) Math.min(StoredTypes.MAX_SCHEMA_BYTES, size)));
        }
        return types(json);
    }

    static StoredTypes types(String json) {
        Schema schema = parse(json, StoredTypes.MAX_DEPTH, StoredTypes.MAX_TYPES);
        return new StoredTypes(
                AvroSchemaUtil.convert(schema).asStructType(),
                schema.getFields().stream().anyMatch(AvroSchemaUtil::hasFieldId));
    }

    /** An upper bound. Avro's parser joins a namespace to every name and alias under it. */
    private static long fullNameChars(String json) {
        long strings = 0;
        long longestName = 0;
        try (JsonParser parser = JsonUtil.factory().createParser(json)) {
            while (parser.nextToken() != null) {
                if (parser.hasToken(JsonToken.VALUE_STRING)) {
                    strings++;
                    if ("name".equals(parser.currentName()) || "namespace".equals(parser.currentName())) {
                        longestName = Math.max(longestName, parser.getTextLength());
                    }
                }
            }
        } catch (IOException malformed) {
            throw new IllegalArgumentException("its schema is not JSON", malformed);
        }
        return strings * longestName;
    }

    private static String schemaJson(byte[] start) throws IOException {
        InputStream in = new ByteArrayInputStream(start);
        checkArgument(
                Arrays.equals(in.readNBytes(DataFileConstants.MAGIC.length), DataFileConstants.MAGIC),
                "it is not Avro");
        BinaryDecoder decoder = DecoderFactory.get().directBinaryDecoder(in, null);
        for (long count = decoder.readMapStart(); count != 0; count = decoder.mapNext()) {
            for (long index = 0; index < count; index++) {
                String key = text(in, decoder.readInt());
                String value = text(in, decoder.readInt());
                if (key.equals(DataFileConstants.SCHEMA)) {
                    return value;
                }
            }
        }
        throw new IOException("its header has no schema");
    }

    private static String text(InputStream in, int length) throws IOException {
        if (length > in.available()) {
            throw new EOFException("its header is cut short, or too large");
        }
        return new String(in.readNBytes(length), UTF_8);
    }

    private static int typesLeft(Schema type, int depthLeft, int typesLeft) {
        checkArgument(depthLeft >= 0 && typesLeft > 0, "its schema is too deep or too large");
        List<Schema> children = switch (type.getType()) {
            case RECORD -> Lists.transform(type.getFields(), Schema.Field::schema);
            case UNION -> type.getTypes();
            case ARRAY -> List.of(type.getElementType());
            case MAP -> List.of(type.getValueType());
            default -> List.of();
        };
        int left = typesLeft - 1;
        for (Schema child : children) {
            left = typesLeft(child, depthLeft - 1, left);
        }
        return left;
    }
}
