package io.tallyhouse.data.columns;

import io.tallyhouse.data.pruning.PartitionFit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.KnownUpload;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.store.Receipt;
import java.util.Optional;
import java.util.function.Supplier;

/** Judges whether an upload's receipt tells a commit all that the store and the file's footer would. */
public final class KnownUploads {
    private KnownUploads() {}

    /**
     * Empty if the commit must ask the store, for the file or for its footer.
     *
     * @param numbering of the schema that the commit is for
     */
    public static Optional<KnownUpload> of(
            FileEntry entry, Receipt receipt, TableLayout layout, Supplier<Long> numbering) {
        boolean numberedRightly = receipt.hasNumbering()
                && (receipt.getNumbering() == Numbering.NONE || receipt.getNumbering() == numbering.get());
        boolean isKnown = receipt.getSizeBytes() == entry.getSizeBytes()
                && (Footers.hasTableColumns(entry)
                        ? numberedRightly && (!receipt.hasSchemaDigest() || isProved(entry, receipt, layout))
                        : claimsNothing(entry));
        return isKnown ? Optional.of(upload(entry, receipt)) : Optional.empty();
    }

    /** Present if the receipt leaves only the file's schema to be checked. */
    public static Optional<KnownUpload> ofOtherColumns(FileEntry entry, Receipt receipt, TableLayout layout) {
        boolean isKnown = receipt.getSizeBytes() == entry.getSizeBytes()
                && receipt.hasSchemaDigest()
                && Footers.hasTableColumns(entry)
                && isProved(entry, receipt, layout);
        return isKnown ? Optional.of(upload(entry, receipt)) : Optional.empty();
    }

    private static boolean isProved(FileEntry entry, Receipt receipt, TableLayout layout) {
        return StatedMetrics.areConfirmed(entry, receipt)
                && (!PartitionFit.concerns(entry)
                        || new PartitionFit(layout.spec(entry.getSpecId()), layout.schema()).isStatedBy(entry));
    }

    private static boolean claimsNothing(FileEntry entry) {
        return entry.getKind() == FileKind.POSITION_DELETES
                || (entry.getColumnsCount() == 0 && !PartitionFit.concerns(entry));
    }

    private static KnownUpload upload(FileEntry entry, Receipt receipt) {
        KnownUpload.Builder upload = KnownUpload.newBuilder()
                .setPath(entry.getPath())
                .setWriteId(receipt.getWriteId())
                .setWrittenAtMs(receipt.getWrittenAtMs());
        if (receipt.hasSchemaDigest()) {
            upload.setSchemaDigest(receipt.getSchemaDigest());
        }
        return upload.build();
    }
}
