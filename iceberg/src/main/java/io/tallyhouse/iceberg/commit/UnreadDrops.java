package io.tallyhouse.iceberg.commit;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * PyIceberg may delete a whole file for the sake of a null or NaN. Its copies of our manifests prevent that, but it judges the
 * files of an open transaction by manifests of its own.
 */
final class UnreadDrops {
    private UnreadDrops() {}

    static void requireNoneWasMisjudged(List<SnapshotDraft> drafts) {
        Set<String> doubtful = new HashSet<>();
        for (SnapshotDraft draft : drafts) {
            // What it removes after reading is in an overwrite.
            if (draft.getOperation() == Operation.DELETE
                    && draft.getRemoveList().stream().anyMatch(doubtful::contains)) {
                throw Failure.UNSUPPORTED.because(
                        "PyIceberg deleted a whole file with nulls or NaNs that the same transaction wrote, and may have"
                                + " misjudged its rows: commit before the delete or overwrite, or make this change in SQL");
            }
            draft.getAddList().stream().filter(UnreadDrops::hasGaps).forEach(file -> doubtful.add(file.getPath()));
        }
    }

    private static boolean hasGaps(FileEntry file) {
        return file.getColumnsList().stream().anyMatch(column -> column.getNullCount() > 0 || column.getNanCount() > 0);
    }
}
