package io.tallyhouse.maintenance.compaction;

import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Instant;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A commit that swaps files for others with the same rows. */
record Replacement(List<FileEntry> remove, List<FileEntry> add) {
    private static final Logger LOG = LoggerFactory.getLogger(Replacement.class);
    private static final int SENDS = 3;

    /**
     * Lands over what has been committed since that snapshot. Returns false only if it certainly did not, and never
     * will. New files that do not land are left to the sweep: a tenant may have committed them, and only it is fenced.
     */
    boolean commit(Job job, long readSnapshot) {
        return commit(job, Commit.newBuilder().setReadSnapshotId(readSnapshot));
    }

    /** For rows that change their partition, which equality deletes would not follow. It lands over appends. */
    boolean commitRefiling(Job job) {
        return commit(
                job,
                Commit.newBuilder()
                        .setReadSnapshotId(job.snapshotId())
                        .setUneditedSince(job.snapshotId())
                        .setRefilesRows(true));
    }

    private boolean commit(Job job, Commit.Builder terms) {
        Commit commit = terms.addKeys(RequestKey.newBuilder()
                        .setKey("compaction-" + job.context().uuids().get()))
                .setCopiedUnderSchemaId(job.layout().schema().schemaId())
                .setKeepsRowNumbers(job.copies().keepNumbers())
                .addAllKnownUploads(job.uploadsAmong(add))
                .addSnapshots(SnapshotDraft.newBuilder()
                        .setOperation(Operation.REPLACE)
                        .addAllAdd(add)
                        .addAllRemove(remove.stream().map(FileEntry::getPath).toList()))
                .build();
        boolean landed = send(job, commit);
        MeterRegistry metrics = job.context().metrics();
        metrics.counter("tallyhouse.compaction.commits", "outcome", landed ? "landed" : "refused")
                .increment();
        if (landed) {
            count(metrics, "removed", remove);
            count(metrics, "added", add);
        }
        return landed;
    }

    /** Returns false only if it certainly did not land. */
    static boolean send(Job job, Commit commit) {
        for (int sends = 1; ; sends++) {
            try {
                job.catalog().commits().commit(TableRef.byId(job.table()), commit);
                return true;
            } catch (RequestException problem) {
                if (Commits.isForLostUpload(problem)) {
                    commit.getKnownUploadsList().stream()
                            .filter(upload -> problem.getMessage().contains(upload.getPath()))
                            .forEach(upload -> LOG.warn(
                                    "A merge must write again what it stored at {}: {}",
                                    Instant.ofEpochMilli(upload.getWrittenAtMs()),
                                    problem.getMessage()));
                }
                Failure failure = problem.failure();
                boolean overtaken =
                        failure == Failure.CONFLICT || failure == Failure.EXPIRED || failure == Failure.NO_SUCH_TABLE;
                // After an unknown outcome a refusal proves nothing: the earlier send may still be on its way.
                if (overtaken && sends == 1) {
                    return false;
                }
                if (sends == SENDS || (failure != Failure.UNKNOWN && failure != Failure.UNAVAILABLE)) {
                    throw problem;
                }
            }
        }
    }

    private static void count(MeterRegistry metrics, String change, List<FileEntry> files) {
        metrics.counter("tallyhouse.compaction.files", "change", change).increment(files.size());
        long bytes = files.stream().mapToLong(FileEntry::getSizeBytes).sum();
        metrics.counter("tallyhouse.compaction.bytes", "change", change).increment((double) bytes);
    }
}
