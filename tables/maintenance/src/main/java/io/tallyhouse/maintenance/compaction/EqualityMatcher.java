package io.tallyhouse.maintenance.compaction;

import io.tallyhouse.data.decoder.RowFile;
import io.tallyhouse.data.deletes.DeletedKeys;
import io.tallyhouse.model.catalog.FileEntry;
import java.util.List;

/**
 * Turns equality deletes into positions. It loads as many keys as its memory allows, reads the key columns of the data
 * files for them, and goes on with the next lot.
 */
final class EqualityMatcher {
    /** A lot ends between delete files, and leaves most of the memory for its last one. */
    private static final int LOTS_IN_MEMORY = 8;

    private static final long MAX_BYTES = 256 << 20;

    private final Job job;
    private final List<FileEntry> data;
    private final DeletedRows deleted;
    private DeletedKeys lot;

    EqualityMatcher(Job job, List<FileEntry> data, DeletedRows deleted) {
        this.job = job;
        this.data = data;
        this.deleted = deleted;
        this.lot = new DeletedKeys(job.context().keyBytes());
    }

    /** Each job's share, which keeps all of a worker's within half its heap. */
    static long keyBytes(int jobsAtOnce) {
        return Math.min(MAX_BYTES, Runtime.getRuntime().maxMemory() / 2 / jobsAtOnce);
    }

    /** Afterwards the positions are right for each data file that is {@link Job#rewritable}. */
    void match(List<FileEntry> deletes) {
        for (RowFile delete : job.open(deletes)) {
            job.tryReading(() -> lot.add(delete));
            if (lot.heapBytes() >= job.context().keyBytes() / LOTS_IN_MEMORY) {
                matchLot();
            }
        }
        matchLot();
    }

    private void matchLot() {
        List<FileEntry> older = data.stream()
                .filter(file -> lot.reach(file) && !job.isUnreadable(file))
                .toList();
        for (RowFile file : job.open(older)) {
            job.tryReading(() -> lot.match(file, deleted.in(file.entry())::add));
        }
        lot = new DeletedKeys(job.context().keyBytes());
    }
}
