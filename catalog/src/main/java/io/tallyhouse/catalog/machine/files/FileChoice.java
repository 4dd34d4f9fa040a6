package io.tallyhouse.catalog.machine.files;

import io.tallyhouse.model.catalog.FileEntry;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which of a snapshot's files a listing wants. */
public interface FileChoice {
    /** Null if the partition may hold wanted files; otherwise a later entry key to go on from. */
    byte @Nullable [] skip(byte[] partitionPrefix);

    /** Whether a partition that is not skipped decides for all its files, which then need not be parsed. */
    default boolean wantsAll(byte[] partitionPrefix) {
        return false;
    }

    /** What judging one file costs, where a short filter costs one. */
    default int cost() {
        return 1;
    }

    /** The columns whose statistics {@link #wants} looks at. */
    default Set<Integer> fieldIds() {
        return Set.of();
    }

    /** @param bounds an {@link EntrySketch} of {@link ChunkBounds} */
    default boolean mayWantAny(FileEntry bounds) {
        return true;
    }

    /** @param file an {@link EntrySketch} */
    boolean wants(FileEntry file);
}
