package io.tallyhouse.model.catalog;

import io.tallyhouse.model.TableId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Changes to one table, from any node. A call that returns is durable. One that fails with {@code UNKNOWN} may have
 * been applied, and may be resent with the same key; any other failure changed nothing.
 */
public interface Commits {
    /**
     * Checks that each added file is in the store with the stated size, then lands the commit. A known request key
     * wins over every refusal.
     */
    CommitResult commit(TableRef table, Commit commit);

    /**
     * As {@link #commit} for a small commit whose files are all known uploads, without blocking. Empty means that
     * nothing was changed, and that only {@link #commit} can land it or say why not.
     */
    CompletableFuture<Optional<CommitResult>> tryCommit(TableRef table, Commit commit);

    /** The first answer to a request with one of these keys. Ask before refusing a request for any other reason. */
    Optional<CommitResult> firstAnswer(TableId table, List<RequestKey> keys);

    /** Makes a new snapshot that holds the files of a readable one. */
    CommitResult restore(TableRef table, long snapshotId, List<RequestKey> keys);

    /** Of two drafts for one snapshot and name the first wins. Returns the winner; a loser's objects are collected. */
    Rendering recordRendering(TableId table, RenderingDraft draft);

    /**
     * Call before writing objects under the table's location, or issuing credentials that can. It schedules the sweep
     * for orphans, and keeps a dropped table's tombstone for at least that long. It seldom needs a log entry.
     */
    Head allowWrites(TableRef table, Duration duration);
}
