package io.tallyhouse.simulation.clients;

import io.tallyhouse.model.catalog.Commit;
import java.util.List;

/** One commit as its client knows it, with the rows that it adds and removes. */
final class Write {
    final Commit commit;
    final List<Long> added;
    final List<Long> removed;
    final long sentAtMs;
    /** Zero until it is acknowledged. */
    long snapshotId;

    boolean refused;

    Write(Commit commit, List<Long> added, List<Long> removed, long sentAtMs) {
        this.commit = commit;
        this.added = added;
        this.removed = removed;
        this.sentAtMs = sentAtMs;
    }

    @Override
    public String toString() {
        return "the commit of rows " + added.getFirst() + " to " + added.getLast()
                + (snapshotId == 0 ? "" : " as snapshot " + snapshotId);
    }
}
