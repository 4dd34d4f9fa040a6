package io.tallyhouse.data.deletes;

import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.PartitionId;

/**
 * Which data files a delete file applies to. It goes by the partition as the catalog stored it, because the values of
 * a dropped column no longer decode, and every partition would then look alike.
 */
public final class DeleteScope {
    private DeleteScope() {}

    public static boolean applies(FileEntry delete, FileEntry data) {
        boolean samePartition =
                delete.getSpecId() == data.getSpecId() && delete.getPartition().equals(data.getPartition());
        if (delete.getKind() == FileKind.EQUALITY_DELETES) {
            return equalityReaches(delete.getDataSequenceNumber(), data) && (samePartition || isTableWide(delete));
        }
        // Positions may name the rows of their own commit.
        return delete.getDataSequenceNumber() >= data.getDataSequenceNumber()
                && samePartition
                && (delete.getReferencedPath().isEmpty()
                        || delete.getReferencedPath().equals(data.getPath()));
    }

    /** Equality deletes whose spec has no fields, or only void ones, apply in every partition of every spec. */
    public static boolean isTableWide(FileEntry delete) {
        return delete.getKind() == FileKind.EQUALITY_DELETES
                && delete.getPartition().isEmpty();
    }

    public static PartitionId partitionOf(FileEntry file) {
        return PartitionId.newBuilder()
                .setSpecId(file.getSpecId())
                .setPartition(file.getPartition())
                .build();
    }

    /** An upsert deletes a key and adds its new row in one commit, so a key reaches only older files. */
    static boolean equalityReaches(long sequenceNumber, FileEntry data) {
        return sequenceNumber > data.getDataSequenceNumber();
    }
}
