package io.tallyhouse.simulation.clients;

import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import java.util.List;

/** One commit as its client knows it. */
final class Write {
    final Commit commit;
    final long sentAtMs;
    /** Zero until it is acknowledged. */
    long snapshotId;

    boolean refused;

    Write(Commit commit, long sentAtMs) {
        this.commit = commit;
        this.sentAtMs = sentAtMs;
    }

    List<String> added() {
        return commit.getSnapshots(0).getAddList().stream()
                .map(FileEntry::getPath)
                .toList();
    }

    List<String> removed() {
        return commit.getSnapshots(0).getRemoveList();
    }

    @Override
    public String toString() {
        return "the commit of " + added() + (snapshotId == 0 ? "" : " as snapshot " + snapshotId);
    }
}
