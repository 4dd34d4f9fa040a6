package io.tallyhouse.query.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.Room;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.query.engine.Attempt;
import io.tallyhouse.query.engine.StatementOutcome;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What becomes of a query, and of its pages, after an attempt at it has failed. */
class FailedAttemptsTest extends ScriptedWorkers {
    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aQueryThatOneWorkerCannotRunGoesToAnother(boolean committing) {
        QueryId id = submit();
        AtomicBoolean failed = new AtomicBoolean();
        startWorker(attempt -> {
            if (committing) {
                attempt.saveBeforeCommit(WRITE);
            }
            failed.set(true);
            throw Failure.UNAVAILABLE.because("this node cannot reach the table's leader");
        });
        await().untilTrue(failed);

        try (LocalQueryService other = newNode()) {
            List<ByteString> resumedFrom = new CopyOnWriteArrayList<>();
            startWorker(other, attempt -> {
                resumedFrom.add(attempt.checkpoint());
                return ONE_ROW_CHANGED;
            });

            assertThat(ended(id).getResult().getRowsChanged()).isEqualTo(1);
            assertThat(resumedFrom).containsExactly(committing ? WRITE : ByteString.EMPTY);
        }
    }

    @Test
    void aBeatPassesOverTheQueryThatItHandsBack() {
        QueryId first = submit();
        ledger.beat(claim());
        QueryId second = submit("SELECT 1", "another key", 2);

        assertThat(ledger.beat(claim().addGivenUp(held(first, 1))).getRecordsList())
                .map(taken -> taken.getQuery().getId())
                .containsExactly(second);
        assertThat(ledger.beat(claim().addGivenUp(held(first, 1))).getRecordsList())
                .isEmpty();
        assertThat(ledger.beat(claim()).getRecords(0).getQuery().getId()).isEqualTo(first);
    }

    @Test
    void aQueryThatNoWorkerCanRunIsEnded() {
        QueryId id = submit();
        for (int attempt = 1; attempt < 20; attempt++) {
            ledger.beat(claim());
            ledger.beat(claim().addGivenUp(held(id, attempt)));
        }
        groups.advance(Duration.ofMinutes(5));

        startWorker(_ -> {
            throw Failure.UNAVAILABLE.because("the process was killed");
        });

        assertThat(ended(id).getProblem().getMessage()).isEqualTo("the process was killed");
        assertThat(ended(id).getAttempt()).isEqualTo(20);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "19, true"})
    void neitherAQuerysAgeNorAPowerCutShortensTheOutageThatItOutlasts(int longAttempt, boolean powerCut) {
        QueryId id = submit();
        Consumer<Duration> waiting = powerCut ? groups::cutPower : groups::advance;
        for (int attempt = 1; attempt < 20; attempt++) {
            ledger.beat(claim());
            waiting.accept(Duration.ofHours(attempt == longAttempt ? 1 : 0));
            ledger.beat(claim().addGivenUp(held(id, attempt)));
        }

        assertHandedOnAfterAFailure(id, 20);
    }

    @Test
    void aPowerCutDoesNotUseUpACommitsTime() {
        QueryId id = submit();
        ledger.beat(claim());
        ledger.save(QueryCommand.Save.newBuilder()
                .setId(id)
                .setAttempt(1)
                .setNumber(1)
                .setCommitting(true));
        groups.cutPower(Duration.ofDays(2));
        groups.advance(Duration.ofMinutes(1));

        assertHandedOnAfterAFailure(id, 2);
    }

    private void assertHandedOnAfterAFailure(QueryId id, int attempt) {
        startWorker(_ -> {
            throw Failure.UNAVAILABLE.because("the table's shard has no leader yet");
        });

        Query tried = await().until(
                        () -> ledger.find(id).getQuery(),
                        query -> query.getAttempt() >= attempt && query.getState() != Query.State.RUNNING);
        assertThat(tried.getState()).isEqualTo(Query.State.QUEUED);
    }

    private static QueryCommand.Beat.Builder claim() {
        return QueryCommand.Beat.newBuilder().setRoom(Room.FOR_ANYONE).setLeaseMs(10_000);
    }

    private static QueryCommand.Beat.Held.Builder held(QueryId id, int attempt) {
        return QueryCommand.Beat.Held.newBuilder().setId(id).setAttempt(attempt);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aDeadWorkersPagesGoWhenTheQueryEndsAndItsResultStays(boolean finishes) {
        QueryId id = pinnedByADeadWorker("SELECT * FROM t");
        store.put("results/%s.1/dead/0".formatted(id.getUuid()), new ByteArrayInputStream(new byte[1]));

        startWorker(attempt -> {
            writePage(attempt);
            if (!finishes) {
                throw Failure.TOO_LARGE.because("the result is too large");
            }
            return new StatementOutcome(true, 0, 0, 0);
        });

        String run = ended(id).getResult().getRun();
        await().untilAsserted(() -> assertThat(store.list("", "", 10))
                .hasSize(finishes ? 1 : 0)
                .allMatch(page -> page.key().contains(run)));
    }

    @Test
    void aPageStoredAfterACancelledQueryWasTidiedGoesToo() {
        QueryId id = submit();
        CompletableFuture<Boolean> tidied = new CompletableFuture<>();
        CompletableFuture<Integer> stored = new CompletableFuture<>();
        startWorker(attempt -> {
            tidied.join();
            CompletableFuture.runAsync(() -> storePage(attempt)).join();
            stored.complete(store.list("", "", 10).size());
            throw new InterruptedException();
        });
        await().until(() -> ledger.find(id).getQuery().getState() == Query.State.RUNNING);
        ledger.cancel(id);
        await().until(() -> ledger.find(id).getQuery().getTidying() == Query.Tidying.ERASE);

        tidied.complete(true);

        assertThat(stored).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(1);
        await().until(() -> store.list("", "", 10).isEmpty());
    }

    /** A page is stored in the background. */
    private void storePage(Attempt attempt) {
        writePage(attempt);
        await().until(() -> !store.list("", "", 10).isEmpty());
    }

    private static void writePage(Attempt attempt) {
        try (BufferAllocator memory = new RootAllocator();
                VectorSchemaRoot rows = VectorSchemaRoot.of(new BigIntVector("n", memory))) {
            rows.setRowCount(100_000);
            new ArrowStreamWriter(rows, null, attempt.results()).writeBatch();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    @Test
    void bytesAreChargedOnlyForAnEndThatTheLedgerTakes() {
        QueryId lost = submit();
        startWorker(_ -> {
            ledger.cancel(lost);
            return new StatementOutcome(false, 1, 1, 500);
        });
        await().until(() ->
                metrics.find("tallyhouse.queries").tag("outcome", "lost").timer() != null);

        assertThat(metered.get().getBytesRead()).isZero();
    }

    @Test
    void aQueryThatWaitedWhileTheQuotaWasSpentStartsOnlyIfItDeletes() {
        QueryId read = submit("SELECT * FROM t", "read", 2);
        QueryId deletion = submit("DELETE FROM t", "deletion", 2);
        groups.advance(Duration.ofMinutes(1));
        spentQuota.set(2);

        startWorker(_ -> ONE_ROW_CHANGED);

        assertThat(ended(read).getProblem().getFailure()).isEqualTo("FORBIDDEN");
        assertThat(ended(deletion).getResult().getRowsChanged()).isOne();
    }

    @Test
    void aSpentQuotaStopsADeleteThatOnlyComputes() {
        QueryId id = submit("DELETE FROM t WHERE id = (SELECT error(sum(range)::text) FROM range(10000000000))");
        groups.advance(Duration.ofMinutes(1));
        spentQuota.set(2);

        startWorker(_ -> ONE_ROW_CHANGED);

        Query ended = ended(id);
        KnownBug.stillFails(
                "it was run",
                () -> assertThat(ended.hasProblem()).as("it was run").isTrue());
    }

    @Test
    void everyAttemptsCpuIsChargedOnceEvenIfItsProcessIsKilled() {
        QueryId id = submit();
        AtomicBoolean failed = new AtomicBoolean();
        startWorker(attempt -> {
            attempt.started(() -> Duration.ofMillis(700));
            attempt.leftItsProcess();
            attempt.started(() -> Duration.ofMillis(-5));
            attempt.leftItsProcess();
            if (!failed.getAndSet(true)) {
                throw Failure.UNAVAILABLE.because("its process was killed");
            }
            return ONE_ROW_CHANGED;
        });

        assertThat(ended(id).getCpuMs()).isEqualTo(1400);
        assertThat(metered.get().getCpuMs()).isEqualTo(1400);
        assertThat(metered.get().getQueries()).isOne();
    }
}
