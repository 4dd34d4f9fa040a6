package org.apache.iceberg;

import com.google.common.base.Suppliers;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.iceberg.ManifestEntry.Status;
import org.apache.iceberg.types.Types.StructType;
import org.jspecify.annotations.Nullable;

/** Makes the records of one new manifest, and counts what its list must say of them. */
public final class ManifestBuilder<F extends ContentFile<F>> {
    /** What a record says besides its file. */
    public record Listing(
            int status,
            long snapshotId,
            long dataSequenceNumber,
            @Nullable Long fileSequenceNumber) {}

    private final int specId;
    private final long snapshotId;
    private final Consumer<Object> records;
    private final Supplier<GenericManifestEntry<F>> entry =
            Suppliers.memoize(() -> new GenericManifestEntry<>(StructType.of()));
    private final Supplier<V2Metadata.ManifestEntryWrapper<F>> record;
    private final PartitionSummary partitions;
    private final int[] files = new int[Status.values().length];
    private final long[] rows = new long[Status.values().length];
    private long minSequenceNumber = Long.MAX_VALUE;

    public ManifestBuilder(PartitionSpec spec, long snapshotId, Consumer<Object> records) {
        this.specId = spec.specId();
        this.snapshotId = snapshotId;
        this.records = records;
        this.record = Suppliers.memoize(() -> new V2Metadata.ManifestEntryWrapper<>(snapshotId));
        this.partitions = new PartitionSummary(spec);
    }

    public Listing added(long dataSequenceNumber) {
        return new Listing(Status.ADDED.id(), snapshotId, dataSequenceNumber, null);
    }

    public Listing existing(long addedBy, long dataSequenceNumber, long fileSequenceNumber) {
        return new Listing(Status.EXISTING.id(), addedBy, dataSequenceNumber, fileSequenceNumber);
    }

    public Listing deleted(long dataSequenceNumber, long fileSequenceNumber) {
        return new Listing(Status.DELETED.id(), snapshotId, dataSequenceNumber, fileSequenceNumber);
    }

    public void add(Listing listing, F file) {
        GenericManifestEntry<F> next = entry.get();
        if (listing.status() == Status.ADDED.id()) {
            next.wrapAppend(listing.snapshotId(), listing.dataSequenceNumber(), file);
        } else if (listing.status() == Status.EXISTING.id()) {
            next.wrapExisting(listing.snapshotId(), listing.dataSequenceNumber(), listing.fileSequenceNumber(), file);
        } else {
            next.wrapDelete(listing.snapshotId(), listing.dataSequenceNumber(), listing.fileSequenceNumber(), file);
        }
        count(listing, file.recordCount(), file.partition());
        records.accept(record.get().wrap(next));
    }

    /** For a record that the caller encodes itself. */
    public void count(Listing listing, long recordCount, StructLike partition) {
        files[listing.status()]++;
        rows[listing.status()] += recordCount;
        partitions.update(partition);
        if (listing.status() != Status.DELETED.id()) {
            minSequenceNumber = Math.min(minSequenceNumber, listing.dataSequenceNumber());
        }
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
}
