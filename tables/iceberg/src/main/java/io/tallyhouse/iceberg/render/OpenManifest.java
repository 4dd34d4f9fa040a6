package io.tallyhouse.iceberg.render;

import io.tallyhouse.iceberg.avro.AvroOutput;
import io.tallyhouse.iceberg.avro.AvroOutput.Packing;
import io.tallyhouse.iceberg.compat.DistinctAvroNames;
import io.tallyhouse.iceberg.metadata.SnapshotIds;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.CoreInternals;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestBuilder;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestRows.ListedFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** A manifest that is being written for one snapshot. */
final class OpenManifest<F extends ContentFile<F>> {
    private static final int MAX_FILES = 2 * ManifestTiers.FULL_FILES;

    private final Class<F> fileType;
    private final ManifestContent content;
    private final String location;
    private final AvroOutput output;
    private final ManifestBuilder<F> entries;
    private final Rendition rendition;
    private int files;

    private OpenManifest(
            Class<F> fileType, Shelf shelf, Rendition rendition, OutputFile file, long shownId, Packing packing) {
        PartitionSpec spec = withoutFixed(rendition.spec(shelf.specId()));
        this.fileType = fileType;
        this.content = shelf.content();
        this.location = file.location();
        this.output = AvroOutput.manifest(DistinctAvroNames.ifNeeded(spec, file), packing, spec, content);
        this.entries = new ManifestBuilder<>(spec, shownId, output::add);
        this.rendition = rendition;
    }

    static OpenManifest<?> of(Shelf shelf, Rendition rendition, OutputFile file, long shownId, Packing packing) {
        return shelf.content() == ManifestContent.DATA
                ? new OpenManifest<>(DataFile.class, shelf, rendition, file, shownId, packing)
                : new OpenManifest<>(DeleteFile.class, shelf, rendition, file, shownId, packing);
    }

    void live(FileEntry entry, long snapshotId) {
        long addedBy = SnapshotIds.shown(entry.getAddedSnapshot(), entry.getAddedAlias());
        add(
                entry.getAddedSnapshot() == snapshotId
                        ? entries.added(entry.getDataSequenceNumber())
                        : entries.existing(addedBy, entry.getDataSequenceNumber(), entry.getAddedSnapshot()),
                entry);
    }

    void existing(ListedFile entry) {
        ContentFile<?> file = entry.file();
        count();
        entries.add(
                entries.existing(entry.snapshotId(), file.dataSequenceNumber(), file.fileSequenceNumber()),
                fileType.cast(file));
    }

    void deleted(FileEntry entry) {
        add(entries.deleted(entry.getDataSequenceNumber(), entry.getAddedSnapshot()), entry);
    }

    boolean isFull() {
        return files >= MAX_FILES || output.length() >= 2 * ManifestTiers.FULL_BYTES;
    }

    ManifestFile finish(long snapshotId) {
        output.close();
        ManifestFile written = entries.describe(location, output.length(), content, snapshotId);
        return CoreInternals.withRanges(written, rendition.summaries(written));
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

    private void add(ManifestBuilder.Listing listing, FileEntry entry) {
        count();
        FileEntry shown = rendition.shown(entry);
        StructLike partition = rendition.partition(entry);
        if (content == ManifestContent.DATA && !rendition.isFormer()) {
            entries.count(listing, shown.getRecordCount(), partition);
            output.add(listing, rendition.location(), shown, partition);
        } else {
            entries.add(listing, fileType.cast(rendition.file(shown)));
        }
    }

    private void count() {
        Scheduler.giveWay();
        files++;
    }
}
