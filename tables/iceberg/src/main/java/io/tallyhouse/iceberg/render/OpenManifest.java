package io.tallyhouse.iceberg.render;

import io.tallyhouse.iceberg.compat.DistinctAvroNames;
import io.tallyhouse.iceberg.metadata.SnapshotIds;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.CoreInternals;
import org.apache.iceberg.CoreInternals.LiveEntry;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** A manifest that is being written for one snapshot. */
final class OpenManifest<F extends ContentFile<F>> {
    private static final int MAX_FILES = 2 * ManifestTiers.FULL_FILES;

    private final Class<F> fileType;
    private final ManifestWriter<F> writer;
    private final Rendition rendition;
    private int files;

    private OpenManifest(Class<F> fileType, ManifestWriter<F> writer, Rendition rendition) {
        this.fileType = fileType;
        this.writer = writer;
        this.rendition = rendition;
    }

    static OpenManifest<?> of(
            Shelf shelf, Rendition rendition, OutputFile file, long shownId, Map<String, String> properties) {
        PartitionSpec spec = withoutFixed(rendition.spec(shelf.specId()));
        OutputFile output = DistinctAvroNames.ifNeeded(spec, file);
        return shelf.content() == ManifestContent.DATA
                ? new OpenManifest<>(
                        DataFile.class, ManifestFiles.write(2, spec, output, shownId, properties), rendition)
                : new OpenManifest<>(
                        DeleteFile.class,
                        ManifestFiles.writeDeleteManifest(2, spec, output, shownId, properties),
                        rendition);
    }

    void live(FileEntry entry, long snapshotId) {
        F file = counted(rendition.file(entry));
        if (entry.getAddedSnapshot() == snapshotId) {
            writer.add(file, entry.getDataSequenceNumber());
        } else {
            long addedBy = SnapshotIds.shown(entry.getAddedSnapshot(), entry.getAddedAlias());
            writer.existing(file, addedBy, entry.getDataSequenceNumber(), entry.getAddedSnapshot());
        }
    }

    void existing(LiveEntry entry) {
        ContentFile<?> file = entry.file();
        writer.existing(counted(file), entry.snapshotId(), file.dataSequenceNumber(), file.fileSequenceNumber());
    }

    void deleted(FileEntry entry) {
        writer.delete(counted(rendition.file(entry)), entry.getDataSequenceNumber(), entry.getAddedSnapshot());
    }

    boolean isFull() {
        return files >= MAX_FILES || writer.length() >= 2 * ManifestTiers.FULL_BYTES;
    }

    ManifestFile finish(long snapshotId) {
        try {
            writer.close();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        ManifestFile written = writer.toManifestFile();
        return CoreInternals.committed(written, snapshotId, rendition.summaries(written));
    }

    /**
     * Iceberg 1.12 writes and expects a length before a partition value of the type {@code fixed}. Other readers follow the
     * file's Avro schema, in which only {@code binary} has one. So that is the one form which all of them read.
     */
    private static PartitionSpec withoutFixed(PartitionSpec spec) {
        Map<Integer, Type> binary = new HashMap<>();
        for (PartitionField field : spec.fields()) {
            if (spec.partitionType().field(field.fieldId()).type() instanceof Types.FixedType) {
                binary.put(field.sourceId(), Types.BinaryType.get());
            }
        }
        return binary.isEmpty()
                ? spec
                : CoreInternals.bindUnchecked(spec.toUnbound(), TypeUtil.replaceFieldTypes(spec.schema(), binary));
    }

    private F counted(ContentFile<?> file) {
        Scheduler.giveWay();
        files++;
        return fileType.cast(file);
    }
}
