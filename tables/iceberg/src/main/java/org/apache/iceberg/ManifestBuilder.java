package org.apache.iceberg;

import java.util.function.Consumer;
import org.apache.iceberg.ManifestEntry.Status;
import org.apache.iceberg.types.Types.StructType;

/** Makes the records of one new manifest, and counts what its list must say of them. */
public final class ManifestBuilder<F extends ContentFile<F>> {
    private final int specId;
    private final long snapshotId;
    private final Consumer<Object> records;
    private final GenericManifestEntry<F> entry = new GenericManifestEntry<>(StructType.of());
    private final V2Metadata.ManifestEntryWrapper<F> record;
    private final PartitionSummary partitions;
    private final int[] files = new int[Status.values().length];
    private final long[] rows = new long[Status.values().length];
    private long minSequenceNumber = Long.MAX_VALUE;

    public ManifestBuilder(PartitionSpec spec, long snapshotId, Consumer<Object> records) {
        this.specId = spec.specId();
        this.snapshotId = snapshotId;
        this.records = records;
        this.record = new V2Metadata.ManifestEntryWrapper<>(snapshotId);
        this.partitions = new PartitionSummary(spec);
    }

    public void added(F file, long dataSequenceNumber) {
        add(entry.wrapAppend(snapshotId, dataSequenceNumber, file));
    }

    public void existing(F file, long addedBy, long dataSequenceNumber, long fileSequenceNumber) {
        add(entry.wrapExisting(addedBy, dataSequenceNumber, fileSequenceNumber, file));
    }

    public void deleted(F file, long dataSequenceNumber, long fileSequenceNumber) {
        add(entry.wrapDelete(snapshotId, dataSequenceNumber, fileSequenceNumber, file));
    }

    public ManifestFile describe(String location, long length, ManifestContent content, long sequenceNumber) {
        return new GenericManifestFile(
                location,
                length,
                specId,
                content,
                sequenceNumber,
                minSequenceNumber == Long.MAX_VALUE ? sequenceNumber : minSequenceNumber,
                snapshotId,
                partitions.summaries(),
                null,
                files[Status.ADDED.id()],
                rows[Status.ADDED.id()],
                files[Status.EXISTING.id()],
                rows[Status.EXISTING.id()],
                files[Status.DELETED.id()],
                rows[Status.DELETED.id()],
                null);
    }

    private void add(ManifestEntry<F> next) {
        files[next.status().id()]++;
        rows[next.status().id()] += next.file().recordCount();
        partitions.update(next.file().partition());
        if (next.isLive()) {
            minSequenceNumber = Math.min(minSequenceNumber, next.dataSequenceNumber());
        }
        records.accept(record.wrap(next));
    }
}
