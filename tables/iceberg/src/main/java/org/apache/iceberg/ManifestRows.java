package org.apache.iceberg;

import java.util.List;
import java.util.function.Function;
import org.apache.avro.io.DatumReader;
import org.apache.iceberg.avro.InternalReader;
import org.apache.iceberg.avro.NameMappingDatumReader;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;

/**
 * The records of manifests and their lists, apart from the files around them. Iceberg's own readers and writers work out their
 * schemas anew for each file, which is nearly all that a small one costs. See {@link CoreInternals} for the package.
 */
public final class ManifestRows {
    /** A file of a manifest, with inherited values filled in. It is valid only during the call that gets it. */
    public record ListedFile(ContentFile<?> file, long snapshotId, boolean isLive) {}

    private ManifestRows() {}

    public static Schema listSchema() {
        return V2Metadata.MANIFEST_LIST_SCHEMA;
    }

    public static Schema entrySchema(StructType partition) {
        return V2Metadata.entrySchema(partition);
    }

    /** Each row is valid until the next is made. */
    public static Function<ManifestFile, Object> listRows(long snapshotId, long sequenceNumber) {
        return new V2Metadata.ManifestFileWrapper(snapshotId, sequenceNumber)::wrap;
    }

    /** Its records are {@link ManifestFile}s. */
    public static DatumReader<Object> listReader() {
        Schema wanted = ManifestFile.schema();
        return new NameMappingDatumReader<>(
                MappingUtil.create(wanted),
                InternalReader.create(wanted)
                        .setRootType(GenericManifestFile.class)
                        .setCustomType(
                                ManifestFile.PARTITION_SUMMARIES_ELEMENT_ID, GenericPartitionFieldSummary.class));
    }

    /** With the field ids that the spec's manifests have. */
    public static StructType storedPartitionType(PartitionSpec spec) {
        return spec.rawPartitionType();
    }

    /** Its records are for {@link #listed}. */
    public static DatumReader<Object> entryReader(ManifestContent content, StructType partition) {
        List<NestedField> fields = DataFile.getType(partition).fields().stream()
                .map(field -> field.fieldId() == DataFile.PARTITION_ID
                                && partition.fields().isEmpty()
                        ? field.asOptional()
                        : field)
                .toList();
        Schema wanted = ManifestEntry.wrapFileSchema(StructType.of(fields));
        return new NameMappingDatumReader<>(
                MappingUtil.create(wanted),
                InternalReader.create(wanted)
                        .setRootType(GenericManifestEntry.class)
                        .setCustomType(
                                ManifestEntry.DATA_FILE_ID,
                                content == ManifestContent.DATA ? GenericDataFile.class : GenericDeleteFile.class)
                        .setCustomType(DataFile.PARTITION_ID, PartitionData.class));
    }

    public static ListedFile listed(ManifestFile manifest, Object record) {
        ManifestEntry<?> entry =
                InheritableMetadataFactory.fromManifest(manifest).apply((ManifestEntry<?>) record);
        return new ListedFile(entry.file(), entry.snapshotId(), entry.isLive());
    }
}
