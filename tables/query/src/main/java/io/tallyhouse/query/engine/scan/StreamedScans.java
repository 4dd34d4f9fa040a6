package io.tallyhouse.query.engine.scan;

import io.tallyhouse.client.FileListing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.child.Pass;
import io.tallyhouse.query.engine.child.Report;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds the child the tables that are not held whole, a batch of files at a time. */
final class StreamedScans implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StreamedScans.class);
    private static final double MOST_PROGRESS = 0.99;
    private static final int MAX_BATCH_FILES = 64;
    private static final long MAX_BATCH_BYTES = 32 << 20;

    /** Parsed, this much of a table's definition takes as much of the heap as a listed file. */
    private static final int DEFINITION_CHARS_PER_FILE = 128;

    private final Sandbox sandbox;
    private final Inputs inputs;
    private final ListedFiles listedFiles;
    private final IntFunction<Scan> scans;
    private final long roomBytes;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicLong expectedFiles = new AtomicLong();
    private final AtomicLong servedFiles = new AtomicLong();
    private final Map<Long, Cursor> passes = new ConcurrentHashMap<>();
    private final Map<Long, Inputs.Hold> batches = new ConcurrentHashMap<>();

    /** @param roomBytes about how much of the cache one stream should take at a time */
    StreamedScans(Sandbox sandbox, Inputs inputs, ListedFiles listedFiles, IntFunction<Scan> scans, long roomBytes) {
        this.listedFiles = listedFiles;
        this.sandbox = sandbox;
        this.inputs = inputs;
        this.scans = scans;
        this.roomBytes = roomBytes;
        sandbox.onScan(this::accept);
    }

    /** Each thread holds a batch, which is at least one file. */
    int threadsFor(long largestFileBytes) {
        return Math.clamp(
                roomBytes / Math.max(largestFileBytes, batchBytes()),
                1,
                sandbox.limits().threads());
    }

    /** Adds to what is expected to be streamed. */
    void expect(long files) {
        expectedFiles.addAndGet(files);
    }

    /** Roughly how much has been streamed; it cannot know how often a table will be scanned. Negative with no stream. */
    double progress() {
        return expectedFiles.get() == 0
                ? -1
                : Math.min(MOST_PROGRESS, (double) servedFiles.get() / expectedFiles.get());
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private long batchBytes() {
        return Math.clamp(roomBytes / sandbox.limits().threads(), 1, MAX_BATCH_BYTES);
    }

    private void accept(Report report) {
        try {
            switch (report.getKindCase()) {
                case WANTED -> {
                    Cursor cursor =
                            passes.computeIfAbsent(report.getWanted().getNumber(), _ -> new Cursor(report.getWanted()));
                    threads.execute(() -> serve(report.getId(), cursor));
                }
                case FINISHED -> {
                    Inputs.Hold batch = batches.remove(report.getId());
                    if (batch != null) {
                        inputs.release(batch);
                    }
                }
                default -> {
                    Cursor ended = passes.remove(report.getEnded().getNumber());
                    if (ended != null) {
                        listedFiles.drop(ended.keptFiles.getAndSet(0));
                    }
                }
            }
        } catch (RejectedExecutionException over) {
            sandbox.answer(report.getId(), "SELECT error('the statement has ended')");
        }
    }

    private void serve(long id, Cursor cursor) {
        try {
            for (List<ScanTask> tasks = cursor.nextBatch(); !tasks.isEmpty(); tasks = cursor.nextBatch()) {
                Inputs.Hold hold = inputs.holdInPassing(cursor.scan.table(), ScanTask.files(tasks));
                batches.put(id, hold);
                if (hold.read(cursor.scan, cursor.columns::contains, tasks, rows -> sandbox.answer(id, rows))) {
                    servedFiles.addAndGet(tasks.size());
                    return;
                }
                cursor.takeBack(tasks);
            }
            sandbox.answer(id, "");
        } catch (RequestException failed) {
            // Through DuckDB, the kind of failure would be lost.
            sandbox.kill(failed);
        } catch (RuntimeException bug) {
            LOG.error("Cannot stream a table", bug);
            sandbox.kill(Failure.UNSUPPORTED.because(
                    "cannot read %s: %s".formatted(cursor.scan.table().name(), bug), bug));
        }
    }

    private final class Cursor {
        private final Scan scan;
        private final Set<Integer> columns;
        private final Deque<ScanTask> takenBack = new ArrayDeque<>();
        private final AtomicInteger keptFiles = new AtomicInteger();
        private int maxFiles = MAX_BATCH_FILES;
        private @Nullable Iterator<ScanTask> tasks;

        Cursor(Pass pass) {
            this.scan = scans.apply(pass.getStream());
            this.columns = Set.copyOf(pass.getColumnsList());
        }

        /** The batch was too large, so this and all later ones get smaller. */
        synchronized void takeBack(List<ScanTask> batch) {
            if (batch.size() == 1) {
                throw Failure.TOO_LARGE.because("%s and its delete files have too many columns to be read together"
                        .formatted(batch.getFirst().data().location()));
            }
            maxFiles = Math.min(maxFiles, batch.size() / 2);
            takenBack.addAll(batch);
        }

        /** An open listing holds a page, its own copy of the schema, and all the delete files. */
        private int weightOf(TaskListing listing) {
            int each = listing.hasNext()
                    ? Objects.requireNonNull(listing.peek()).data().weight()
                    : 0;
            return FileListing.LEAN_PAGE_FILES * each
                    + scan.table().definitionChars() / DEFINITION_CHARS_PER_FILE
                    + TaskListing.deletesIn(listing);
        }

        synchronized List<ScanTask> nextBatch() {
            if (tasks == null) {
                tasks = scan.tasks().iterator();
                keptFiles.set(tasks instanceof TaskListing listing ? weightOf(listing) : 0);
                listedFiles.keep(keptFiles.get());
            }
            List<ScanTask> batch = new ArrayList<>();
            for (long bytes = 0;
                    bytes < batchBytes() && batch.size() < maxFiles && (!takenBack.isEmpty() || tasks.hasNext()); ) {
                batch.add(takenBack.isEmpty() ? tasks.next() : takenBack.remove());
                bytes += batch.getLast().data().sizeBytes();
            }
            // DuckDB ends a pass only with its query.
            if (!tasks.hasNext()) {
                tasks = Collections.emptyIterator();
                listedFiles.drop(keptFiles.getAndSet(0));
            }
            return batch;
        }
    }
}
