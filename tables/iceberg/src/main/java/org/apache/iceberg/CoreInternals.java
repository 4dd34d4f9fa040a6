package org.apache.iceberg;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The few parts of iceberg-core that a catalog which writes manifests needs and that are not public. This class sits
 * in Iceberg's package to reach them, so that an upgrade that moves one fails here, at compile time.
 */
public final class CoreInternals {
    private CoreInternals() {}

    public static ManifestFile withRanges(
            ManifestFile manifest, @Nullable List<ManifestFile.PartitionFieldSummary> partitions) {
        return described(manifest, manifest.path(), manifest.partitionSpecId(), partitions);
    }

    public static ManifestFile movedTo(ManifestFile committed, String location) {
        return underSpec(committed, location, committed.partitionSpecId());
    }

    /** The same file, to be read by another spec with the same fields. */
    public static ManifestFile underSpec(ManifestFile committed, String location, int specId) {
        return described(committed, location, specId, committed.partitions());
    }

    private static ManifestFile described(
            ManifestFile written,
            String location,
            int specId,
            @Nullable List<ManifestFile.PartitionFieldSummary> partitions) {
        return new GenericManifestFile(
                location,
                written.length(),
                specId,
                written.content(),
                written.sequenceNumber(),
                written.minSequenceNumber(),
                written.snapshotId(),
                partitions,
                null,
                written.addedFilesCount(),
                written.addedRowsCount(),
                written.existingFilesCount(),
                written.existingRowsCount(),
                written.deletedFilesCount(),
                written.deletedRowsCount(),
                null);
    }

    public static String fieldsJson(PartitionSpec spec) {
        return PartitionSpecParser.toJsonFields(spec);
    }

    public static PartitionSpec bindUnchecked(UnboundPartitionSpec spec, Schema schema) {
        return spec.bindUnchecked(schema);
    }
}
