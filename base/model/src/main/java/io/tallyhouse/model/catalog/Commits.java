package io.tallyhouse.model.catalog;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Steps;
import io.tallyhouse.model.TableId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Changes to one table, from any node. A call that returns is durable. One that fails with {@code UNKNOWN} may have
 * been applied, and may be resent with the same key; any other failure changed nothing.
 */
public interface Commits {
    /** Ends the refusal of a file that the collector may have taken for an orphan. */
    String STALE_UPLOAD = "was uploaded too long ago to be committed; upload it again under a new name";

    /** Follows the name of a file that the store does not have. */
    String MISSING_UPLOAD = "is missing: it";

    /** @param asOf for {@link Commit#getDuplicatesAsOf}; empty below its level */
    record KnownIds(Set<ByteString> digests, OptionalLong asOf) {}

    /** Whether a commit was refused for good because of a file that its sender can write again. */
    static boolean isForLostUpload(RequestException refusal) {
        String message = String.valueOf(refusal.getMessage());
        return refusal.failure() == Failure.INVALID
                && (message.contains(STALE_UPLOAD) || message.contains(MISSING_UPLOAD));
    }

    /**
     * Checks that each added file is in the store with the stated size, then lands the commit. A known request key
     * wins over every refusal. A small commit whose files are all known uploads has no step that blocks.
     */
    CompletableFuture<CommitResult> commit(TableRef table, Commit commit, Steps steps);

    default CommitResult commit(TableRef table, Commit commit) {
        return Steps.await(steps -> commit(table, commit, steps));
    }

    /**
     * Lands one snapshot that adds too many files to hold in memory. Their columns are not checked, and a delete file must
     * be in the batch of its data file.
     */
    CommitResult commitFromBackup(TableId table, Commit withoutFiles, Iterable<List<FileEntry>> batches);

    /** The first answer to a request with one of these keys. If that was a refusal which was kept, it is thrown. */
    Optional<CommitResult> firstAnswer(TableId table, List<RequestKey> keys);

    /**
     * The last step of a request that has failed. If another copy of it has landed, this returns that answer. Otherwise it
     * throws the failure, and one that {@linkplain Failure#isKept is kept} is first put under the first key, so that no
     * copy can land later.
     */
    CommitResult firstAnswerOrRefuse(TableRef table, List<RequestKey> keys, RequestException failure);

    /** Which of these digests the table remembers from events that have landed: see {@link Deduplication}. */
    KnownIds knownEventIds(TableId table, List<ByteString> digests);

    /** Holds no list of the files. Its snapshot must stay retained or pinned meanwhile. */
    CommitResult removePartitions(TableRef table, PartitionRemoval removal);

    /**
     * Makes a new snapshot that holds the files of a readable one.
     *
     * @param overId if given, it is a {@code CONFLICT} unless that is still the head
     */
    CommitResult restore(TableRef table, long snapshotId, OptionalLong overId, List<RequestKey> keys);

    default CommitResult restore(TableRef table, long snapshotId, List<RequestKey> keys) {
        return restore(table, snapshotId, OptionalLong.empty(), keys);
    }

    /**
     * Makes new snapshots wait, but for restores and replacements of the table. A duration of zero lets them go on.
     * Returns the head.
     */
    Head pauseWriters(TableId table, Duration duration);

    /** Of two drafts for one snapshot and name the first wins. Returns the winner; a loser's objects are collected. */
    Rendering recordRendering(TableId table, RenderingDraft draft);

    /**
     * Call before writing objects under the table's location, or issuing credentials that can. It schedules the sweep
     * for orphans, and keeps a dropped table's tombstone for at least that long. It seldom needs a log entry.
     */
    Head allowWrites(TableRef table, Duration duration);

    public static boolean isEdit(Commit commit, SnapshotDraft draft) {
        return draft.getOperation() == Operation.APPEND
                ? commit.hasUneditedSince()
                : draft.getOperation() != Operation.REPLACE;
    }
}
