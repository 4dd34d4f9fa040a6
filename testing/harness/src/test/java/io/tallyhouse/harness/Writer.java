package io.tallyhouse.harness;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.Commit;
import io.tallyhouse.client.ListedFile;
import io.tallyhouse.client.Table;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;

/** A table's only writer: it uploads and commits one row at a time, and records every acknowledgement. */
final class Writer {
    private static final long PAUSE_MS = 10;

    record Acknowledgement(String path, long snapshotId, long sentNanos, long answeredNanos) {}

    private final Table table;
    private final List<Acknowledgement> record = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final Thread thread = Thread.ofVirtual().unstarted(this::run);
    private volatile boolean stopping;

    Writer(Table table) {
        this.table = table;
        thread.start();
    }

    /** Throws whatever has stopped the writer. */
    List<Acknowledgement> acknowledged() {
        if (ended.isDone()) {
            Futures.await(ended);
        }
        return List.copyOf(record);
    }

    void stop() {
        stopping = true;
    }

    void abandon() {
        stop();
        thread.interrupt();
    }

    /** The table holds each acknowledged commit once, under the id that it was given, and nothing else. */
    void verify() {
        Futures.await(ended);
        assertThat(record.stream().map(Acknowledgement::snapshotId))
                .isEqualTo(LongStream.rangeClosed(1, record.size()).boxed().toList());
        assertThat(table.head().snapshotId()).isEqualTo(record.size());
        assertThat(table.files().stream()
                        .collect(toMap(listed -> listed.file().location(), ListedFile::dataSequenceNumber)))
                .isEqualTo(record.stream().collect(toMap(Acknowledgement::path, Acknowledgement::snapshotId)));
        assertThat(Clicks.readIds(table).stream().sorted())
                .isEqualTo(LongStream.range(0, record.size()).boxed().toList());
    }

    private void run() {
        try {
            for (; !stopping; Thread.sleep(PAUSE_MS)) {
                List<DataFile> files = persist(() -> table.write(Clicks.rows(record.size())));
                Commit commit = Commit.append(files);
                long sentNanos = System.nanoTime();
                long snapshotId = persist(() -> table.commit(commit));
                record.add(new Acknowledgement(files.getFirst().location(), snapshotId, sentNanos, System.nanoTime()));
            }
            ended.complete(null);
        } catch (InterruptedException | RuntimeException problem) {
            ended.completeExceptionally(problem);
        }
    }

    /** A fault may delay a call or hide its outcome; any other failure is a wrong answer. */
    private static <T> T persist(Supplier<T> call) throws InterruptedException {
        for (; ; Thread.sleep(PAUSE_MS)) {
            try {
                return call.get();
            } catch (RequestException problem) {
                if (problem.failure() != Failure.UNAVAILABLE && problem.failure() != Failure.UNKNOWN) {
                    throw problem;
                }
            }
        }
    }
}
