package org.apache.iceberg;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.jspecify.annotations.Nullable;

/**
 * The few parts of iceberg-core that a catalog which writes manifests needs and that are not public. This class sits
 * in Iceberg's package to reach them, so that an upgrade that moves one fails here, at compile time.
 */
public final class CoreInternals {
    /** A live file of a manifest, with inherited values filled in. It is valid only during the call that gets it. */
    public record LiveEntry(ContentFile<?> file, long snapshotId) {}

    private CoreInternals() {}

    public static List<ManifestFile> readList(InputFile list) {
        return ManifestLists.read(list);
    }

    public static void writeList(
            OutputFile list,
            long snapshotId,
            @Nullable Long parentId,
            long sequenceNumber,
            List<ManifestFile> manifests,
            Map<String, String> properties) {
        // Iceberg's own writer of lists takes no properties.
        V2Metadata.ManifestFileWrapper row = new V2Metadata.ManifestFileWrapper(snapshotId, sequenceNumber);
        try (FileAppender<ManifestFile> writer = InternalData.write(FileFormat.AVRO, list)
                .schema(V2Metadata.MANIFEST_LIST_SCHEMA)
                .named("manifest_file")
                .meta("snapshot-id", String.valueOf(snapshotId))
                .meta("parent-snapshot-id", String.valueOf(parentId))
                .meta("sequence-number", String.valueOf(sequenceNumber))
                .meta("format-version", "2")
                .set(properties)
                .overwrite()
                .build()) {
            manifests.forEach(manifest -> writer.add(row.wrap(manifest)));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** A newly written manifest, as the list of the snapshot that added it describes it. */
    public static ManifestFile committed(
            ManifestFile written, long sequenceNumber, @Nullable List<ManifestFile.PartitionFieldSummary> partitions) {
        return described(written, written.path(), written.partitionSpecId(), sequenceNumber, partitions);
    }

    public static ManifestFile movedTo(ManifestFile committed, String location) {
        return underSpec(committed, location, committed.partitionSpecId());
    }

    /** The same file, to be read by another spec with the same fields. */
    public static ManifestFile underSpec(ManifestFile committed, String location, int specId) {
        return described(committed, location, specId, committed.sequenceNumber(), committed.partitions());
    }

    private static ManifestFile described(
            ManifestFile written,
            String location,
            int specId,
            long sequenceNumber,
            @Nullable List<ManifestFile.PartitionFieldSummary> partitions) {
        return new GenericManifestFile(
                location,
                written.length(),
                specId,
                written.content(),
                sequenceNumber,
                written.minSequenceNumber() == ManifestWriter.UNASSIGNED_SEQ
                        ? sequenceNumber
                        : written.minSequenceNumber(),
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

    public static void forEachLive(
            ManifestFile manifest, InputFile content, PartitionSpec spec, Consumer<LiveEntry> action) {
        forEach(manifest, content, spec, true, entry -> action.accept(new LiveEntry(entry.file(), entry.snapshotId())));
    }

    public static void forEachDeleted(
            ManifestFile manifest, InputFile content, PartitionSpec spec, Consumer<ContentFile<?>> action) {
        forEach(manifest, content, spec, false, entry -> action.accept(entry.file()));
    }

    private static void forEach(
            ManifestFile manifest,
            InputFile content,
            PartitionSpec spec,
            boolean live,
            Consumer<ManifestEntry<?>> action) {
        try (ManifestReader<?> reader = new ManifestReader<>(
                content,
                spec.specId(),
                Map.of(spec.specId(), spec),
                InheritableMetadataFactory.fromManifest(manifest),
                manifest.content() == ManifestContent.DATA
                        ? ManifestReader.FileType.DATA_FILES
                        : ManifestReader.FileType.DELETE_FILES)) {
            for (ManifestEntry<?> entry : reader.entries()) {
                if (entry.isLive() == live) {
                    action.accept(entry);
                }
            }
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    public static PartitionSpec bindUnchecked(UnboundPartitionSpec spec, Schema schema) {
        return spec.bindUnchecked(schema);
    }
}
