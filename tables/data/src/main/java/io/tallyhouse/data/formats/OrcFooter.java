package io.tallyhouse.data.formats;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import io.airlift.compress.Decompressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.lzo.LzoDecompressor;
import io.airlift.compress.snappy.SnappyDecompressor;
import io.airlift.compress.zstd.ZstdDecompressor;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** Reads the types in an ORC file's footer, as Iceberg's specification maps them. The numbers are those of ORC's messages. */
final class OrcFooter {
    private enum Codec {
        NONE,
        ZLIB,
        SNAPPY,
        LZO,
        LZ4,
        ZSTD
    }

    private enum Kind {
        BOOLEAN,
        BYTE,
        SHORT,
        INT,
        LONG,
        FLOAT,
        DOUBLE,
        STRING,
        BINARY,
        TIMESTAMP,
        LIST,
        MAP,
        STRUCT,
        UNION,
        DECIMAL,
        DATE,
        VARCHAR,
        CHAR,
        TIMESTAMP_INSTANT
    }

    private static final int MAX_POSTSCRIPT_BYTES = 256;
    private static final int MAX_TYPE_BYTES = 1 << 20;

    private static final int POSTSCRIPT_FOOTER_LENGTH = 1;
    private static final int POSTSCRIPT_CODEC = 2;
    private static final int POSTSCRIPT_CHUNK_BYTES = 3;
    private static final int FOOTER_TYPE = 4;
    private static final int TYPE_KIND = 1;
    private static final int TYPE_FIELD_NAME = 3;
    private static final int TYPE_PRECISION = 5;
    private static final int TYPE_SCALE = 6;
    private static final int TYPE_ATTRIBUTE = 7;

    private final CodedInputStream footer;
    private int types;
    private boolean hasIds;

    private OrcFooter(byte[] footer) {
        this.footer = CodedInputStream.newInstance(footer);
    }

    /** The last byte is the length of the postscript, which says how to read the footer before it. */
    static StoredTypes types(long size, StoredTypes.Ranges file) throws IOException {
        int tailBytes = (int) Math.min(MAX_POSTSCRIPT_BYTES, size);
        byte[] tail = file.read(size - tailBytes, tailBytes);
        int length = Byte.toUnsignedInt(tail[tail.length - 1]);
        checkArgument(length < tail.length, "it is not ORC");
        UnknownFieldSet postscript =
                UnknownFieldSet.parseFrom(ByteString.copyFrom(tail, tail.length - 1 - length, length));
        int footerBytes = number(postscript, POSTSCRIPT_FOOTER_LENGTH);
        long start = size - 1 - length - footerBytes;
        int codec = number(postscript, POSTSCRIPT_CODEC);
        checkArgument(footerBytes > 0 && start >= 0, "it is not ORC");
        checkArgument(codec >= 0 && codec < Codec.values().length, "its compression is not supported");
        OrcFooter reader = new OrcFooter(unpacked(
                file.read(start, Math.min(footerBytes, StoredTypes.MAX_SCHEMA_BYTES)),
                Codec.values()[codec],
                Math.min(number(postscript, POSTSCRIPT_CHUNK_BYTES), StoredTypes.MAX_SCHEMA_BYTES)));
        return new StoredTypes(reader.nextField("", 0).type().asStructType(), reader.hasIds);
    }

    /** The types come early in a footer, so the rest of a long one is left out. */
    private static byte[] unpacked(byte[] stored, Codec codec, int chunkBytes) throws IOException {
        if (codec == Codec.NONE) {
            return stored;
        }
        ByteArrayOutputStream plain = new ByteArrayOutputStream();
        byte[] buffer = new byte[chunkBytes];
        ByteBuffer in = ByteBuffer.wrap(stored);
        while (in.remaining() >= 3 && plain.size() < StoredTypes.MAX_SCHEMA_BYTES) {
            int header = Byte.toUnsignedInt(in.get())
                    | (Byte.toUnsignedInt(in.get()) << 8)
                    | (Byte.toUnsignedInt(in.get()) << 16);
            if (header >> 1 > in.remaining()) {
                break;
            }
            byte[] chunk = new byte[header >> 1];
            in.get(chunk);
            plain.write(unpackedChunk(chunk, (header & 1) == 1 ? Codec.NONE : codec, buffer));
        }
        return plain.toByteArray();
    }

    private static byte[] unpackedChunk(byte[] chunk, Codec codec, byte[] buffer) throws IOException {
        return switch (codec) {
            case NONE -> chunk;
            case ZLIB -> {
                try (Inflater inflater = new Inflater(true)) {
                    yield new InflaterInputStream(new ByteArrayInputStream(chunk), inflater).readNBytes(buffer.length);
                }
            }
            case SNAPPY -> decompressed(new SnappyDecompressor(), chunk, buffer);
            case LZO -> decompressed(new LzoDecompressor(), chunk, buffer);
            case LZ4 -> decompressed(new Lz4Decompressor(), chunk, buffer);
            case ZSTD -> decompressed(new ZstdDecompressor(), chunk, buffer);
        };
    }

    private static byte[] decompressed(Decompressor codec, byte[] chunk, byte[] buffer) {
        return Arrays.copyOf(buffer, codec.decompress(chunk, 0, chunk.length, buffer, 0, buffer.length));
    }

    /** Each type is followed by those inside it. */
    private NestedField nextField(String name, int depth) throws IOException {
        checkArgument(
                depth <= StoredTypes.MAX_DEPTH && ++types <= StoredTypes.MAX_TYPES,
                "its schema is too deep or too large");
        UnknownFieldSet stored = nextType();
        Map<String, String> attributes = new HashMap<>();
        for (ByteString encoded : stored.getField(TYPE_ATTRIBUTE).getLengthDelimitedList()) {
            UnknownFieldSet pair = UnknownFieldSet.parseFrom(encoded);
            attributes.put(text(pair, 1), text(pair, 2));
        }
        String id = attributes.get("iceberg.id");
        hasIds |= id != null;
        int fieldId = id == null ? -types : Integer.parseInt(id);
        NestedField field = NestedField.optional(fieldId, name, type(stored, attributes, depth + 1));
        return Boolean.parseBoolean(attributes.get("iceberg.required")) ? field.asRequired() : field;
    }

    private Type type(UnknownFieldSet stored, Map<String, String> attributes, int depth) throws IOException {
        return switch (Kind.values()[number(stored, TYPE_KIND)]) {
            case BOOLEAN -> Types.BooleanType.get();
            case BYTE, SHORT, INT -> Types.IntegerType.get();
            case LONG ->
                "TIME".equals(attributes.get("iceberg.long-type")) ? Types.TimeType.get() : Types.LongType.get();
            case FLOAT -> Types.FloatType.get();
            case DOUBLE -> Types.DoubleType.get();
            case DECIMAL -> Types.DecimalType.of(number(stored, TYPE_PRECISION), number(stored, TYPE_SCALE));
            case STRING, VARCHAR, CHAR -> Types.StringType.get();
            case BINARY ->
                switch (attributes.getOrDefault("iceberg.binary-type", "")) {
                    case "UUID" -> Types.UUIDType.get();
                    case "FIXED" -> Types.FixedType.ofLength(Integer.parseInt(attributes.get("iceberg.length")));
                    default -> Types.BinaryType.get();
                };
            case DATE -> Types.DateType.get();
            case TIMESTAMP -> Types.TimestampType.withoutZone();
            case TIMESTAMP_INSTANT -> Types.TimestampType.withZone();
            case LIST -> {
                NestedField element = nextField("element", depth);
                yield element.isRequired()
                        ? Types.ListType.ofRequired(element.fieldId(), element.type())
                        : Types.ListType.ofOptional(element.fieldId(), element.type());
            }
            case MAP -> {
                NestedField key = nextField("key", depth);
                NestedField value = nextField("value", depth);
                yield value.isRequired()
                        ? Types.MapType.ofRequired(key.fieldId(), value.fieldId(), key.type(), value.type())
                        : Types.MapType.ofOptional(key.fieldId(), value.fieldId(), key.type(), value.type());
            }
            case STRUCT -> {
                List<NestedField> fields = new ArrayList<>();
                for (ByteString name : stored.getField(TYPE_FIELD_NAME).getLengthDelimitedList()) {
                    fields.add(nextField(name.toStringUtf8(), depth));
                }
                yield Types.StructType.of(fields);
            }
            case UNION -> throw new IOException("it has a union, which no table can have");
        };
    }

    private UnknownFieldSet nextType() throws IOException {
        for (int tag = footer.readTag(); tag != 0; tag = footer.readTag()) {
            if (WireFormat.getTagFieldNumber(tag) == FOOTER_TYPE) {
                ByteString type = footer.readBytes();
                checkArgument(type.size() <= MAX_TYPE_BYTES, "its schema is too large");
                return UnknownFieldSet.parseFrom(type);
            }
            footer.skipField(tag);
        }
        throw new IOException("its footer lacks a type");
    }

    private static int number(UnknownFieldSet message, int field) {
        List<Long> values = message.getField(field).getVarintList();
        return values.isEmpty() ? 0 : Math.toIntExact(values.getLast());
    }

    private static String text(UnknownFieldSet message, int field) {
        List<ByteString> values = message.getField(field).getLengthDelimitedList();
        return values.isEmpty() ? "" : values.getLast().toStringUtf8();
    }
}
