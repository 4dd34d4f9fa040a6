package io.tallyhouse.iceberg.compat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;

/**
 * Avro defines a fixed type once and then refers to it by name, and PyIceberg 0.11 and 0.12 cannot follow that. So in the
 * header of a manifest with two UUID partition fields, or two like decimals, this defines each under a name of its own.
 */
public record DistinctAvroNames(OutputFile file) implements OutputFile {
    /** Any other spec's manifest keeps its bytes. */
    public static OutputFile ifNeeded(PartitionSpec spec, OutputFile file) {
        List<Type> named = spec.partitionType().fields().stream()
                .map(Types.NestedField::type)
                .filter(type -> type instanceof Types.UUIDType || type instanceof Types.DecimalType)
                .toList();
        return Set.copyOf(named).size() < named.size() ? new DistinctAvroNames(file) : file;
    }

    @Override
    public PositionOutputStream create() {
        return new HeldUntilClosed(file);
    }

    @Override
    public PositionOutputStream createOrOverwrite() {
        return create();
    }

    @Override
    public String location() {
        return file.location();
    }

    @Override
    public InputFile toInputFile() {
        return file.toInputFile();
    }

    private static void copyWithNames(byte[] avro, OutputStream target) throws IOException {
        InputStream source = new ByteArrayInputStream(avro);
        target.write(source.readNBytes(DataFileConstants.MAGIC.length));
        BinaryDecoder in = DecoderFactory.get().directBinaryDecoder(source, null);
        BinaryEncoder out = EncoderFactory.get().directBinaryEncoder(target, null);
        for (long count = in.readMapStart(); count != 0; count = in.mapNext()) {
            out.writeLong(count);
            for (long entry = 0; entry < count; entry++) {
                String key = in.readString();
                String value = in.readString();
                out.writeString(key);
                out.writeString(key.equals(DataFileConstants.SCHEMA) ? withNames(value) : value);
            }
        }
        out.writeMapEnd();
        source.transferTo(target);
    }

    /** A partition field is optional, so its type is the second in a union with null. */
    private static String withNames(String schemaJson) throws IOException {
        JsonNode schema = JsonUtil.mapper().readTree(schemaJson);
        Map<String, ObjectNode> defined = new HashMap<>();
        for (JsonNode field : typeOf(typeOf(schema, "data_file"), "partition").required("fields")) {
            ArrayNode union = (ArrayNode) field.required("type");
            String reference = union.required(1).asText();
            if (union.required(1) instanceof ObjectNode type && type.has("name")) {
                defined.put(type.required("name").asText(), type);
            } else if (defined.containsKey(reference)) {
                union.set(
                        1, defined.get(reference).deepCopy().put("name", reference + "_" + field.required("field-id")));
            }
        }
        return schema.toString();
    }

    private static JsonNode typeOf(JsonNode record, String name) {
        return record.required("fields")
                .valueStream()
                .filter(field -> field.required("name").asText().equals(name))
                .findFirst()
                .orElseThrow()
                .required("type");
    }

    /** Once it is closed, its position is the length of what was stored, which the manifest's list will state. */
    private static final class HeldUntilClosed extends PositionOutputStream {
        private final ByteArrayOutputStream held = new ByteArrayOutputStream();
        private final OutputFile file;
        private boolean isClosed;

        HeldUntilClosed(OutputFile file) {
            this.file = file;
        }

        @Override
        public long getPos() {
            return held.size();
        }

        @Override
        public void write(int value) {
            held.write(value);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            held.write(bytes, offset, length);
        }

        @Override
        public void close() throws IOException {
            if (isClosed) {
                return;
            }
            isClosed = true;
            byte[] written = held.toByteArray();
            held.reset();
            copyWithNames(written, held);
            try (OutputStream stored = file.create()) {
                held.writeTo(stored);
            }
        }
    }
}
