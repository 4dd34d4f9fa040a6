package io.tallyhouse.catalog.machine.files;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.RowNumbers;
import org.jspecify.annotations.Nullable;

/** The files that may hold rows which were written after a snapshot: see {@link RowNumbers}. */
public record NewerRows(long afterSnapshot) implements FileChoice {
    /** Refuses a listing in which old rows could pass for new ones, or new ones for old. */
    public static NewerRows of(TableView table, long afterSnapshot) {
        if (table.snapshotIds().isSkipped(afterSnapshot)) {
            throw Failure.INVALID.because(
                    "cannot tell which rows came after snapshot %d, since this table is a copy, or the catalog went back to one; read all rows again"
                            .formatted(afterSnapshot));
        }
        if (afterSnapshot < table.row.getLastRenumbering()) {
            throw Failure.INVALID.because(
                    "cannot tell which rows came after snapshot %d, since snapshot %d restored or replaced the table, or its rows were rewritten among older ones; read all rows again"
                            .formatted(afterSnapshot, table.row.getLastRenumbering()));
        }
        return new NewerRows(afterSnapshot);
    }

    @Override
    public byte @Nullable [] skip(byte[] partitionPrefix) {
        return null;
    }

    /** The listing itself passes over the files that were added by then. */
    @Override
    public boolean wants(FileEntry file) {
        return file.getNewestRowNumber() == 0 || file.getNewestRowNumber() > afterSnapshot;
    }
}
