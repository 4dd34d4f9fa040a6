package io.tallyhouse.maintenance.compaction;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import io.tallyhouse.data.decoder.RowOrder;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.StoredObject;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Does what is due in one partition: merges of data files, then the delete files that are left. */
final class PartitionCompaction {
    /** From the least urgent to the most. */
    enum Outcome {
        /** Nothing more to do until files arrive. */
        SETTLED,
        /** Look again once it may have gone quiet. */
        UNSETTLED,
        /** Another commit got in the way. */
        OVERTAKEN,
        /** The turn ended first. */
        UNFINISHED
    }

    private final Job job;
    private final PartitionLister lister;
    private final Tiers tiers;
    private final Duration quietAfter;
    private final Instant turnEnds;

    PartitionCompaction(Job job, PartitionLister lister, Tiers tiers, Duration quietAfter, Instant turnEnds) {
        this.job = job;
        this.lister = lister;
        this.tiers = tiers;
        this.quietAfter = quietAfter;
        this.turnEnds = turnEnds;
    }

    Outcome run(Supplier<PartitionFiles> listing, Agenda agenda, MergeBatch batch) {
        if (isTurnOver()) {
            return Outcome.UNFINISHED;
        }
        PartitionFiles files = listing.get();
        MergePlan plan = new MergePlan(files, job.rewritable(files.data(), files.deletes()), tiers, job.order());
        if (plan.merges(true).isEmpty() && !isTidyingDue(job, files, true)) {
            return files.data().stream().anyMatch(job::isReserved) ? Outcome.UNSETTLED : Outcome.SETTLED;
        }
        boolean quiet = isQuiet(files, agenda);
        List<List<FileEntry>> merges = plan.merges(quiet);
        if (merges.isEmpty()) {
            return tidyDeletes(job, files, quiet);
        }
        Optional<RowOrder> order = job.order().filter(_ -> quiet);
        if (files.deletes().isEmpty()) {
            return merge(files, merges, order, Optional.of(batch));
        }
        batch.land();
        Outcome outcome = merge(files, merges, order, Optional.empty());
        Outcome tidied = Job.atHead(
                        job.context(), job.table(), after -> tidyDeletes(after, lister.list(after, files.id()), quiet))
                .orElse(Outcome.OVERTAKEN);
        return Comparators.max(outcome, tidied);
    }

    /** Rewrites the files that have held deleted rows for too long. */
    Outcome erase(PartitionId id, Erasure erasure) {
        if (isTurnOver()) {
            return Outcome.UNFINISHED;
        }
        PartitionFiles files = lister.list(job, id);
        List<FileEntry> candidates = job.rewritable(files.data(), files.deletes());
        List<FileEntry> overdue = erasure.overdue(job, candidates, files.deletes());
        // Deletes hold keys too, and nothing may have touched their partition since they went stale.
        Outcome outcome = overdue.isEmpty()
                ? tidyDeletes(job, files, true)
                : merge(files, tiers.pack(overdue, 1), Optional.empty(), Optional.empty());
        if (files.data().stream().noneMatch(job::isUnreadable)) {
            return outcome;
        }
        return Comparators.max(
                outcome,
                Job.atHead(
                                job.context().with(erasure.uncopyable()),
                                job.table(),
                                after -> eraseInOwnSchemas(after, id, erasure))
                        .orElse(Outcome.OVERTAKEN));
    }

    private Outcome eraseInOwnSchemas(Job copying, PartitionId id, Erasure erasure) {
        PartitionFiles files = lister.list(copying, id);
        List<FileEntry> leftAlone =
                files.data().stream().filter(job::isUnreadable).toList();
        Outcome outcome = Outcome.SETTLED;
        for (FileEntry file :
                erasure.overdue(copying, copying.rewritable(leftAlone, files.deletes()), files.deletes())) {
            if (isTurnOver()) {
                return Outcome.UNFINISHED;
            }
            job.beginWriting();
            Optional<FileMerge> copy = FileMerge.inOwnSchema(copying, file, files.deletes());
            if (copy.isPresent()) {
                outcome = Comparators.max(
                        outcome, new MergeCommit(copying, copy.get()).land() ? Outcome.UNSETTLED : Outcome.OVERTAKEN);
            }
        }
        return outcome;
    }

    private Outcome merge(
            PartitionFiles files, List<List<FileEntry>> merges, Optional<RowOrder> order, Optional<MergeBatch> batch) {
        Outcome outcome = files.whole() ? Outcome.UNSETTLED : Outcome.UNFINISHED;
        for (List<FileEntry> inputs : merges) {
            if (isTurnOver()) {
                return Outcome.UNFINISHED;
            }
            batch.ifPresent(earlier -> earlier.makeRoomFor(inputs));
            Optional<FileMerge> merge = FileMerge.write(job, inputs, files.deletes(), order.isPresent() ? 1 : 2, order);
            if (batch.isPresent()) {
                merge.ifPresent(batch.get()::add);
            } else if (merge.isPresent() && !new MergeCommit(job, merge.get()).land()) {
                outcome = Comparators.max(outcome, Outcome.OVERTAKEN);
            }
        }
        return outcome;
    }

    /** A turn that has only looked goes on, or the next one would look at the same partitions and stop there too. */
    private boolean isTurnOver() {
        return job.hasWritten() && job.context().clock().instant().isAfter(turnEnds);
    }

    private static boolean isTidyingDue(Job job, PartitionFiles files, boolean quiet) {
        return files.whole()
                && !files.deletes().isEmpty()
                && (new PositionDeleteTidier(job, files).isDue(quiet)
                        || new EqualityDeleteTidier(job, files).isDue(quiet));
    }

    private static Outcome tidyDeletes(Job job, PartitionFiles files, boolean quiet) {
        if (Streams.concat(files.data().stream(), files.deletes().stream()).anyMatch(job::isReserved)) {
            return Outcome.UNSETTLED;
        }
        Outcome outcome = quiet ? Outcome.SETTLED : Outcome.UNSETTLED;
        if (!files.whole() || files.deletes().isEmpty()) {
            return outcome;
        }
        outcome = Comparators.max(outcome, commit(job, new PositionDeleteTidier(job, files).write(quiet)));
        EqualityDeleteTidier equalities = new EqualityDeleteTidier(job, files);
        return equalities.isDue(quiet) ? Comparators.max(outcome, commit(job, equalities.write(quiet))) : outcome;
    }

    private static Outcome commit(Job job, Replacement replacement) {
        if (replacement.remove().isEmpty()) {
            return Outcome.SETTLED;
        }
        return replacement.commit(job, job.snapshotId()) ? Outcome.UNSETTLED : Outcome.OVERTAKEN;
    }

    private boolean isQuiet(PartitionFiles files, Agenda agenda) {
        long newestMs = Streams.concat(files.data().stream(), files.deletes().stream())
                .max(Comparator.comparingLong(FileEntry::getAddedSnapshot))
                .map(file -> agenda.arrivedByMs(files.id(), file).orElseGet(() -> arrivedAtMs(file)))
                .orElse(0L);
        return job.context().clock().millis() - newestMs >= quietAfter.toMillis();
    }

    /** By the store's time for a file of an earlier snapshot, since that may have expired. */
    private long arrivedAtMs(FileEntry file) {
        return file.getAddedSnapshot() == job.snapshotId()
                ? job.snapshot().getTimestampMs()
                : job.context()
                        .store()
                        .stat(TablePaths.key(job.table(), file.getPath()))
                        .map(StoredObject::writtenAtMs)
                        .orElse(0L);
    }
}
