package io.tallyhouse.iceberg.render;

import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.FileEntry;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The files that a range of snapshots added or removed, in the order in which the table gained them. */
interface Changes {
    /** Stops, and returns false, if the visitor does. */
    boolean visit(
            ChangeScan.Direction direction, long afterSnapshot, long throughSnapshot, Predicate<FileEntry> visitor);

    default void forEach(
            ChangeScan.Direction direction, long afterSnapshot, long throughSnapshot, Consumer<FileEntry> action) {
        visit(direction, afterSnapshot, throughSnapshot, entry -> {
            action.accept(entry);
            return true;
        });
    }
}
