package io.tallyhouse.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.util.concurrent.RateLimiter;
import io.tallyhouse.cli.UnfinishedException;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Snapshot;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.UUIDUtil;

/** One run of an import. It uploads what earlier runs did not, and commits it all at most once. */
final class ImportRun {
    /** A commit is one request, which can have 32 MiB and 4 million JSON tokens. Such text has one in about 5 bytes. */
    private static final long MAX_COMMIT_CHARS = 16 << 20;

    private static final int MAX_FILES = 20_000;

    private final ImportSource source;
    private final Table table;
    private final Schema schema;
    private final ImportLog log;
    private final ThreadsOption threads;
    private final PrintWriter progress;
    private final List<String> pieces;
    private final ImportedFiles marks;
    private final RangeSet<Long> lost;
    private int copied;
    private int resumed;

    ImportRun(ImportSource source, Table table, ImportLog log, ThreadsOption threads, PrintWriter progress) {
        this.source = source;
        this.table = table;
        this.schema = table.schema();
        this.log = log;
        this.threads = threads;
        this.progress = progress;
        this.pieces = source.pieces().stream().map(ImportSource.Piece::id).toList();
        this.marks = new ImportedFiles(source, table);
        this.lost = table.skippedSnapshotIds();
        this.resumed = pieces.size();
    }

    /**
     * Returns the totals to print.
     *
     * @param again whether to add files that an earlier run has added
     */
    Map<String, Number> finish(boolean again) {
        Optional<ImportLog.Attempt> earlier = log.inDoubt();
        if (earlier.isPresent()) {
            Optional<Map<String, Number>> totals = settle(earlier.get());
            if (totals.isPresent()) {
                checkArgument(
                        earlier.get().pieces().equals(pieces),
                        "the interrupted import is now snapshot %s, but its source has changed since it was read",
                        totals.get().get("snapshot-id"));
                return recorded(totals.get());
            }
        }
        if (!again) {
            requireNew();
            marks.requireNew(log::hasSnapshot);
        }
        ImportLog.Attempt attempt = upload();
        if (attempt.files().isEmpty()) {
            return totals(table.head().snapshotId(), 0);
        }
        if (!again) {
            marks.requireNew(log::hasSnapshot);
        }
        log.addAttempt(attempt);
        if (!again) {
            requireStillNew();
        }
        return recorded(commitOrExplain(attempt, again));
    }

    private Map<String, Number> recorded(Map<String, Number> totals) {
        long snapshotId = requireNonNull(totals.get("snapshot-id")).longValue();
        UnfinishedException.guard("the rows were imported", () -> marks.recordTheRest(snapshotId));
        return totals;
    }

    private Map<String, Number> commitOrExplain(ImportLog.Attempt attempt, boolean again) {
        try {
            return commitWhileItFits(attempt, again);
        } catch (RequestException failed) {
            if (Resend.WITH_KEY.isSettledBy(failed.failure())) {
                log.addFailure();
                throw failed;
            }
            throw failed.failure().because(failed.getMessage() + "; run the same command again to finish", failed);
        }
    }

    /** Empty if the attempt never landed, and has been given up. */
    private Optional<Map<String, Number>> settle(ImportLog.Attempt earlier) {
        try {
            return Optional.of(commit(earlier));
        } catch (RequestException failed) {
            if (failed.failure() == Failure.UNAVAILABLE || failed.failure() == Failure.UNKNOWN) {
                throw Failure.UNKNOWN.because(failed.getMessage() + "; run the same command again to finish", failed);
            }
            return settleByHistory(earlier, failed);
        }
    }

    /** The cluster may have forgotten the key. The files may have been compacted, so their absence proves nothing. */
    private Optional<Map<String, Number>> settleByHistory(ImportLog.Attempt earlier, RequestException failed) {
        Long before = earlier.headBefore();
        List<DataFile> files = filesOf(earlier);
        long rows = files.stream().mapToLong(DataFile::recordCount).sum();
        boolean isWhole = true;
        long checked = before == null ? 0 : before;
        for (Snapshot snapshot : table.snapshots().toList()) {
            long id = snapshot.snapshotId();
            if (id > checked
                    && Long.toString(rows).equals(snapshot.summary().get("added-records"))
                    && table.files(id, Expressions.alwaysTrue())
                            .paths()
                            .contains(files.getFirst().location())) {
                log.addSuccess(id);
                return Optional.of(totals(id, rows));
            }
            if (id > checked && (id == checked + 1 || lost.encloses(Range.closed(checked + 1, id - 1)))) {
                checked = id;
            }
            isWhole = id <= checked;
        }
        Optional<Long> expired = marks.snapshotOf(earlier);
        if (expired.isPresent()) {
            log.addSuccess(expired.get());
            return Optional.of(totals(expired.get(), rows));
        }
        if (failed.failure() == Failure.CONFLICT) {
            log.addConflict();
            return Optional.empty();
        }
        if (!isWhole) {
            throw Failure.UNKNOWN.because(
                    "cannot finish an earlier run's commit: %s; if the table lacks the rows, delete %s and run the command again"
                            .formatted(failed.getMessage(), log.path()),
                    failed);
        }
        log.addFailure();
        return Optional.empty();
    }

    /** Each import shows its attempt before it looks at the others, so of two that run at once, one at least gives way. */
    private void requireStillNew() {
        try {
            requireNew();
        } catch (RuntimeException overtaken) {
            log.addFailure();
            throw overtaken;
        }
    }

    private void requireNew() {
        log.recallOtherSources();
        checkArgument(
                pieces.stream().noneMatch(log::isInDoubtElsewhere),
                "an unfinished import from another source may have added some of these files; finish that one first, or give --again");
        // A restored cluster has the same table, but skips the ids that its original uses next.
        Supplier<Long> head = Suppliers.memoize(() -> table.head().snapshotId());
        List<Long> snapshots = pieces.stream()
                .flatMap(piece -> log.snapshotsWith(piece).stream()
                        .filter(id -> id <= head.get() && !lost.contains(id))
                        .max(Long::compare)
                        .stream())
                .toList();
        if (!snapshots.isEmpty()) {
            throw Failure.INVALID.because(
                    "%d of the %d files were already imported, in snapshot %d; to add all the files a second time, give --again"
                            .formatted(snapshots.size(), pieces.size(), Collections.max(snapshots)));
        }
    }

    private List<DataFile> filesOf(ImportLog.Attempt attempt) {
        return FileTexts.parse(attempt.files(), table.spec(attempt.specId()));
    }

    private ImportLog.Attempt upload() {
        PartitionSpec spec = table.spec();
        Map<String, List<ImportSource.Piece>> batches = batchesByName();
        requireFewFiles(batches.size());
        List<String> left = batches.keySet().stream()
                .filter(name -> log.uploaded(name).isEmpty())
                .toList();
        left.forEach(name -> resumed -= requireNonNull(batches.get(name)).size());
        PieceUploads uploads = new PieceUploads(table, threads.count());
        AtomicInteger done = new AtomicInteger(resumed);
        AtomicInteger made = new AtomicInteger();
        RateLimiter reports = RateLimiter.create(1);
        threads.forEach(List.copyOf(batches.entrySet()), batch -> {
            List<String> files = log.uploaded(batch.getKey()).orElseGet(() -> {
                List<String> fresh = FileTexts.format(upload(uploads, batch.getValue()), spec);
                log.addUpload(batch.getKey(), fresh);
                int count = done.addAndGet(batch.getValue().size());
                if (reports.tryAcquire()) {
                    progress.printf("uploaded %d of %d files%n", count, pieces.size());
                }
                return fresh;
            });
            requireFewFiles(made.addAndGet(files.size()));
        });
        copied = uploads.copied();
        List<String> files = batches.keySet().stream()
                .flatMap(name -> log.uploaded(name).orElseThrow().stream())
                .toList();
        return new ImportLog.Attempt(
                UUIDUtil.generateUuidV7(),
                pieces,
                spec.specId(),
                FileTexts.shortened(files, spec, MAX_COMMIT_CHARS),
                table.head().snapshotId(),
                table.presentSchemaIdFor(schema),
                marks.text());
    }

    private static void requireFewFiles(int count) {
        checkArgument(
                count <= MAX_FILES,
                "the source makes over %s files; import parts of it, or use a table with fewer partitions",
                MAX_FILES);
    }

    private static List<DataFile> upload(PieceUploads uploads, List<ImportSource.Piece> batch) {
        try {
            return uploads.upload(batch);
        } catch (RequestException failed) {
            // Whatever became of an upload, the table is unchanged.
            throw failed.failure() == Failure.UNKNOWN
                    ? Failure.UNAVAILABLE.because(failed.getMessage(), failed)
                    : failed;
        }
    }

    /** A name changes with the batch's rows or the table's layout. It has the batch's place, as a table may list a file twice. */
    private Map<String, List<ImportSource.Piece>> batchesByName() {
        String layout = table.schema().asStruct() + " " + table.spec().specId();
        Map<String, List<ImportSource.Piece>> named = new LinkedHashMap<>();
        for (List<ImportSource.Piece> batch : source.batches()) {
            named.put(
                    ImportLog.digest(
                            layout + Lists.transform(batch, piece -> piece.id() + piece.version()) + named.size()),
                    batch);
        }
        return named;
    }

    private Map<String, Number> commitWhileItFits(ImportLog.Attempt first, boolean again) {
        for (ImportLog.Attempt attempt = first; ; log.addAttempt(attempt)) {
            try {
                return commit(attempt);
            } catch (RequestException refused) {
                if (refused.failure() != Failure.CONFLICT) {
                    throw refused;
                }
                long head = table.head().snapshotId();
                Integer present = table.presentSchemaIdFor(schema);
                boolean overtaken = marks.isOvertakenSince(requireNonNull(attempt.headBefore()));
                if (!overtaken && present.equals(attempt.schemaId())) {
                    throw refused;
                }
                if (!again) {
                    marks.requireNew(log::hasSnapshot);
                }
                attempt = new ImportLog.Attempt(
                        UUIDUtil.generateUuidV7(), pieces, first.specId(), first.files(), head, present, first.marks());
            }
        }
    }

    private Map<String, Number> commit(ImportLog.Attempt attempt) {
        List<DataFile> files = filesOf(attempt);
        Commit append = Commit.append(files)
                .withSummary(ImportedFiles.summaryOf(attempt))
                .unimportedSince(Objects.requireNonNullElse(attempt.headBefore(), 0L));
        Integer schemaId = attempt.schemaId();
        long snapshotId = table.commit((schemaId == null ? append : append.onSchema(schemaId)).withKey(attempt.key()));
        UnfinishedException.guard("the rows were imported", () -> log.addSuccess(snapshotId));
        return totals(
                snapshotId, files.stream().mapToLong(DataFile::recordCount).sum());
    }

    private Map<String, Number> totals(long snapshotId, long rows) {
        return ImmutableMap.of(
                "snapshot-id", snapshotId,
                "rows", rows,
                "copied-files", copied,
                "rewritten-files", pieces.size() - copied - resumed,
                "resumed-files", resumed);
    }
}
