package io.tallyhouse.iceberg.avro;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.ImmutableMap;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.zip.Deflater;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.iceberg.CoreInternals;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestRows;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.avro.InternalWriter;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.types.Types.StructType;
import org.jspecify.annotations.Nullable;

/** Writes a manifest or a list as Iceberg's own writers do, with an encoder that is prepared once for each type of partition. */
public final class AvroOutput {
    public enum Packing {
        DEFLATED,
        /** The same bytes on every node, since a reader may take each range from another. Machines' zlibs differ. */
        REPEATABLE
    }

    /** Any will do, since readers look for it only to split a large file. */
    private static final byte[] MARK =
            Hashing.murmur3_128().hashUnencodedChars("tallyhouse").asBytes();

    private static final int CACHED_SCHEMA_CHARS = 1 << 20;
    private static final Encoding LISTS = new Encoding(ManifestRows.listSchema(), "manifest_file");
    private static final LoadingCache<StructType, Encoding> ENTRIES = Caffeine.newBuilder()
            .maximumWeight(CACHED_SCHEMA_CHARS)
            .weigher((StructType _, Encoding encoding) -> encoding.icebergSchema.length())
            .build(partition -> new Encoding(ManifestRows.entrySchema(partition), "manifest_entry"));

    private final PositionOutputStream out;
    private final DataFileWriter<Object> writer;

    private AvroOutput(OutputFile file, Packing packing, Encoding encoding, Map<String, String> header) {
        out = file.createOrOverwrite();
        writer = new DataFileWriter<>(encoding)
                .setCodec(
                        packing == Packing.DEFLATED
                                ? CodecFactory.deflateCodec(Deflater.BEST_COMPRESSION)
                                : CodecFactory.nullCodec());
        header.forEach(writer::setMeta);
        try {
            writer.setMeta("iceberg.schema", encoding.icebergSchema).create(encoding.schema, out, MARK);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    public static AvroOutput manifest(OutputFile file, Packing packing, PartitionSpec spec, ManifestContent content) {
        return new AvroOutput(
                file,
                packing,
                ENTRIES.get(spec.partitionType()),
                ImmutableMap.of(
                        "schema", SchemaParser.toJson(spec.schema()),
                        "partition-spec", CoreInternals.fieldsJson(spec),
                        "partition-spec-id", String.valueOf(spec.specId()),
                        "format-version", "2",
                        "content", content.name().toLowerCase(Locale.ROOT)));
    }

    public static void writeList(
            OutputFile file,
            Packing packing,
            long snapshotId,
            @Nullable Long parentId,
            long sequenceNumber,
            List<ManifestFile> manifests) {
        AvroOutput list = new AvroOutput(
                file,
                packing,
                LISTS,
                ImmutableMap.of(
                        "snapshot-id", String.valueOf(snapshotId),
                        "parent-snapshot-id", String.valueOf(parentId),
                        "sequence-number", String.valueOf(sequenceNumber),
                        "format-version", "2"));
        manifests.stream()
                .map(ManifestRows.listRows(snapshotId, sequenceNumber))
                .forEachOrdered(list::add);
        list.close();
    }

    /** One record of a list, for {@link ManifestInput#listRecord}. */
    public static ByteString listRecord(ManifestFile manifest) {
        ByteString.Output bytes = ByteString.newOutput();
        try {
            LISTS.write(
                    ManifestRows.listRows(manifest.snapshotId(), manifest.sequenceNumber())
                            .apply(manifest),
                    EncoderFactory.get().directBinaryEncoder(bytes, null));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        return bytes.toByteString();
    }

    static String listSchema() {
        return LISTS.schema.toString();
    }

    public void add(Object record) {
        try {
            writer.append(record);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** Until it is closed, this leaves out the last block. */
    public long length() {
        try {
            return out.storedLength();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    public void close() {
        try {
            writer.close();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** Iceberg's writers of values keep no state, so threads can share them. */
    private static final class Encoding implements DatumWriter<Object> {
        private final String icebergSchema;
        private final org.apache.avro.Schema schema;
        private final DatumWriter<Object> records;

        Encoding(Schema columns, String name) {
            icebergSchema = SchemaParser.toJson(columns);
            schema = AvroSchemaUtil.convert(columns, name);
            records = InternalWriter.create(schema);
        }

        @Override
        public void setSchema(org.apache.avro.Schema same) {}

        @Override
        public void write(Object record, Encoder encoder) throws IOException {
            records.write(record, encoder);
        }
    }
}
