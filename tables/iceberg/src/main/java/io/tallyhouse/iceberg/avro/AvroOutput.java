package io.tallyhouse.iceberg.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.FileEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.apache.iceberg.CoreInternals;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestBuilder;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestRows;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.StructLike;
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

    private static final int CACHED_SCHEMA_CHARS = 1 << 20;
    private static final Encoding LISTS = new Encoding(ManifestRows.listSchema(), "manifest_file");
    private static final LoadingCache<StructType, Encoding> ENTRIES = Caffeine.newBuilder()
            .maximumWeight(CACHED_SCHEMA_CHARS)
            .weigher((StructType _, Encoding encoding) -> encoding.icebergSchema.length())
            .build(partition -> new Encoding(ManifestRows.entrySchema(partition), "manifest_entry"));

    private final PositionOutputStream out;
    private final Encoding encoding;
    private final AvroContainer container;

    private AvroOutput(OutputFile file, Packing packing, Encoding encoding, Map<String, String> properties) {
        this.encoding = encoding;
        out = file.createOrOverwrite();
        boolean deflates = packing == Packing.DEFLATED;
        // Its order is that of Avro's own writer, on which the hashes in released names depend.
        Map<String, byte[]> header = new HashMap<>();
        header.put(
                DataFileConstants.CODEC,
                (deflates ? DataFileConstants.DEFLATE_CODEC : DataFileConstants.NULL_CODEC).getBytes(UTF_8));
        properties.forEach((key, value) -> header.put(key, value.getBytes(UTF_8)));
        header.put("iceberg.schema", encoding.icebergSchema.getBytes(UTF_8));
        header.put(DataFileConstants.SCHEMA, encoding.avroSchema.getBytes(UTF_8));
        try {
            container = new AvroContainer(out, header, deflates);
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
            LISTS.records.write(
                    ManifestRows.listRows(manifest.snapshotId(), manifest.sequenceNumber())
                            .apply(manifest),
                    EncoderFactory.get().directBinaryEncoder(bytes, null));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        return bytes.toByteString();
    }

    static String listSchema() {
        return LISTS.avroSchema;
    }

    public void add(Object record) {
        try {
            encoding.records.write(record, container.records());
            container.endRecord();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /**
     * The same for a manifest's record of a data file, which it makes far more cheaply than Iceberg's classes do.
     *
     * @param location the table's, with its final slash
     */
    public void add(ManifestBuilder.Listing listing, String location, FileEntry file, StructLike partition) {
        try {
            new DataEntryEncoder(container.records(), location, encoding.partitions.get())
                    .write(listing, file, partition);
            container.endRecord();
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
            container.close();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** Iceberg's writers of values keep no state, so threads can share them. */
    private static final class Encoding {
        private final String icebergSchema;
        private final String avroSchema;
        private final DatumWriter<Object> records;

        /** Only for a manifest. */
        private final Supplier<DatumWriter<Object>> partitions;

        Encoding(Schema columns, String name) {
            org.apache.avro.Schema schema = AvroSchemaUtil.convert(columns, name);
            icebergSchema = SchemaParser.toJson(columns);
            avroSchema = schema.toString();
            records = InternalWriter.create(schema);
            partitions = Suppliers.memoize(() -> InternalWriter.create(schema.getField("data_file")
                    .schema()
                    .getField(DataFile.PARTITION_NAME)
                    .schema()));
        }
    }
}
