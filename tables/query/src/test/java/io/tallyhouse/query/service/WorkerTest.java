package io.tallyhouse.query.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.Room;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.PartlyDone;
import io.tallyhouse.query.engine.StatementOutcome;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.runtime.DiskHealth;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.iceberg.util.UUIDUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How a query ends when its worker, its ledger or its commit fails. */
class WorkerTest extends ScriptedWorkers {
    private static final String LONG_READ = "SELECT 1" + ", 1".repeat(10_000);

    /** As the second ending of a transaction is, under another key. */
    @Test
    void aSubmissionThatIsSentAgainTakesNoQueryForASlotThatHasGone() {
        CompletableFuture<StatementOutcome> outcome = new CompletableFuture<>();
        startWorker(_ -> outcome.join());
        QueryCommand.Submit.Builder reused = submission("SELECT 1", "k", 100);
        List<QueryId> ids;
        try {
            ids = IntStream.range(0, 8)
                    .mapToObj(number -> submission("SELECT 1", "k" + number, 100))
                    .map(next -> queries.submit(reused.setId(next.getId()).setKey(next.getKey())))
                    .map(submitted -> submitted.getQuery().getId())
                    .toList();
        } finally {
            outcome.complete(ONE_ROW_CHANGED);
        }

        assertThat(ids).allSatisfy(id -> assertThat(ended(id).getAttempt()).isOne());
    }

    @Test
    void aWriteOfUnknownOutcomeIsTriedAgainFromItsCheckpointWhichIsThenReleased() {
        QueryId id = submit();
        startWorker(attempt -> {
            if (attempt.checkpoint().equals(WRITE)) {
                return ONE_ROW_CHANGED;
            }
            attempt.saveBeforeCommit(WRITE);
            throw Failure.UNKNOWN.because("the reply was lost");
        });

        assertThat(ended(id).getResult().getRowsChanged()).isEqualTo(1);
        await().until(() -> released.equals(List.of(WRITE)));
    }

    @ParameterizedTest
    @CsvSource({"UNAUTHENTICATED, UNKNOWN", "EXPIRED, UNKNOWN", "CONFLICT, CONFLICT", "FORBIDDEN, FORBIDDEN"})
    void aRefusalThatNeverReachedTheKeyLeavesAWriteUnknown(Failure refusal, String reported) {
        QueryId id = submit();
        startWorker(attempt -> {
            attempt.saveBeforeCommit(WRITE);
            throw refusal.because("no");
        });

        assertThat(ended(id).getProblem().getFailure()).isEqualTo(reported);
    }

    @ParameterizedTest
    @CsvSource({"NO_SUCH_TABLE, UNKNOWN", "TOO_LARGE, UNKNOWN", "FORBIDDEN, UNKNOWN", "INVALID, INVALID"})
    void aResentWriteFailsOnlyByARefusalThatSettlesItsFirstSending(Failure refusal, String reported) {
        QueryId id = submit();
        startWorker(attempt -> {
            if (attempt.checkpoint().equals(WRITE)) {
                throw refusal.because("no");
            }
            attempt.saveBeforeCommit(WRITE);
            throw Failure.UNKNOWN.because("the reply was lost");
        });

        assertThat(ended(id).getProblem().getFailure()).isEqualTo(reported);
    }

    @Test
    void aCascadeThatIsPartlyDoneNeverPassesForARefusal() {
        QueryId id = submit();
        startWorker(attempt -> {
            attempt.saveBeforeCommit(WRITE);
            throw new PartlyDone(Failure.FORBIDDEN.because("b is protected"));
        });

        assertThat(ended(id).getProblem().getFailure()).isEqualTo("UNKNOWN");
        assertThat(ended(id).getProblem().getMessage()).contains("b is protected", "already dropped is gone");
    }

    @Test
    void aCommitThatNeverGetsAnAnswerIsTriedPastItsDeadlineButNotForEver() {
        QueryId id = submit();
        AtomicLong tries = new AtomicLong();
        startWorker(attempt -> {
            attempt.saveBeforeCommit(WRITE);
            tries.incrementAndGet();
            throw Failure.UNAVAILABLE.because("the store is full");
        });
        await().until(() -> tries.get() > 0);

        groups.advance(Duration.ofHours(24).plusMinutes(30));
        long before = tries.get();
        await().atMost(Duration.ofMinutes(2)).until(() -> tries.get() > before + 1);
        groups.advance(Duration.ofHours(1));

        await().atMost(Duration.ofMinutes(2))
                .until(() -> !QueryStates.isOpen(ledger.find(id).getQuery()));
        assertThat(ended(id).getProblem().getFailure()).isEqualTo("UNKNOWN");
        assertThat(ended(id).getProblem().getMessage()).contains("may or may not have landed", "the store is full");
    }

    @Test
    void aWriteThatLandedFinishesThoughItsCountCannotBeStored() {
        QueryId id = submit();
        startWorker(attempt -> {
            if (!attempt.checkpoint().equals(WRITE)) {
                attempt.saveBeforeCommit(WRITE);
            }
            attempt.landed(ONE_ROW_CHANGED);
            groups.advance(Duration.ofSeconds(40));
            throw Failure.UNAVAILABLE.because("the store is full");
        });

        Query ended = ended(id);

        assertThat(ended.getState()).isEqualTo(Query.State.FINISHED);
        assertThat(ended.getResult().getRowsChanged()).isEqualTo(1);
    }

    @Test
    void aWriteThatLostAConflictAndWasCancelledIsNotSentAgainAfterARebuild() {
        QueryId id = submit();
        ledger.beat(QueryCommand.Beat.newBuilder().setRoom(Room.FOR_ANYONE).setLeaseMs(1));
        QueryCommand.Save.Builder save =
                QueryCommand.Save.newBuilder().setId(id).setAttempt(1);
        ledger.save(save.setNumber(1).setCheckpoint(WRITE).setCommitting(true));
        Runnable rebuild = groups.saveForRebuild(ledger.shard());
        ledger.save(save.setNumber(2).clearCheckpoint().setCommitting(false));
        assertThat(ledger.cancel(id).getQuery().getState()).isEqualTo(Query.State.CANCELLED);
        groups.advance(Duration.ofMinutes(1));
        rebuild.run();
        List<ByteString> sent = new CopyOnWriteArrayList<>();

        startWorker(attempt -> {
            sent.add(attempt.checkpoint());
            return ONE_ROW_CHANGED;
        });

        assertThat(ended(id).getProblem().getFailure()).isEqualTo("UNKNOWN");
        assertThat(sent).as("the changes sent").doesNotContain(WRITE);
    }

    @ParameterizedTest
    @CsvSource({
        "SELECT * FROM t, EXPIRED",
        "SELECT 'never closed, EXPIRED",
        "DROP TABLE t, UNKNOWN",
        "WITH s AS (FROM u) INSERT INTO t FROM s, UNKNOWN"
    })
    void afterARebuildOnlyAWritesFailureIsUnknown(String sql, String reported) {
        QueryId id = pinnedByADeadWorker(sql);
        groups.saveForRebuild(ledger.shard()).run();

        startWorker(attempt -> {
            attempt.save(PINS);
            throw Failure.EXPIRED.because("no");
        });

        assertThat(ended(id).getProblem().getFailure()).isEqualTo(reported);
    }

    /** The client's clock is ahead, so the ledger takes the resend for a new query. */
    @Test
    void aResendThatPassesForNewAfterARebuildCommitsUnderTheSameKey() {
        String key = new UUID((groups.clock().millis() + 600_000) << Short.SIZE | 0x7000, Long.MIN_VALUE).toString();
        Runnable rebuild = groups.saveForRebuild(ledger.shard());
        List<UUID> used = new CopyOnWriteArrayList<>();
        for (int sending = 0; sending < 2; sending++) {
            try (LocalQueryService node = newNode()) {
                QueryId id = submit("INSERT INTO t VALUES (1)", key, 1);
                startWorker(node, attempt -> {
                    attempt.lastingKey().ifPresent(used::add);
                    return ONE_ROW_CHANGED;
                });
                ended(id);
            }
            rebuild.run();
            groups.advance(Duration.ofMinutes(11));
        }
        assertThat(used).hasSize(2).containsOnly(used.getFirst());
    }

    @Test
    void aWorkerTellsOfAReadThatWasTooLongToJudgeAtItsSubmission() {
        QueryId id = submit(LONG_READ);
        groups.saveForRebuild(ledger.shard()).run();

        startWorker(_ -> {
            throw Failure.EXPIRED.because("no");
        });

        assertThat(ended(id).getProblem().getFailure()).isEqualTo("EXPIRED");
    }

    @ParameterizedTest
    @CsvSource({"SELECT * FROM t, EXPIRED", "DROP TABLE t, UNKNOWN"})
    void afterARebuildAReadThatPassesItsDeadlineSaysSo(String sql, String reported) {
        QueryId id = submit(sql);
        groups.saveForRebuild(ledger.shard()).run();
        groups.advance(Duration.ofDays(1));

        ledger.beat(QueryCommand.Beat.newBuilder());

        assertThat(ended(id).getProblem().getFailure()).isEqualTo(reported);
    }

    @ParameterizedTest
    @CsvSource({"SELECT * FROM t, UNAVAILABLE", "DROP TABLE t, UNKNOWN"})
    void soDoesOneThatLosesItsLastWorker(String sql, String reported) {
        QueryId id = pinnedByADeadWorker(sql);
        groups.saveForRebuild(ledger.shard()).run();

        ledger.beat(QueryCommand.Beat.newBuilder().setMaxLostLeases(1));

        assertThat(ended(id).getProblem().getFailure()).isEqualTo(reported);
    }

    @Test
    void aLongReadThatIsCancelledAfterARebuildSaysSoToo() {
        QueryId id = submit(LONG_READ);
        groups.saveForRebuild(ledger.shard()).run();

        Query.State state = ledger.cancel(id).getQuery().getState();

        assertThat(state).isEqualTo(Query.State.CANCELLED);
    }

    @Test
    void aCheckpointThatCannotBeStoredEndsItsQuery() {
        QueryId id = submit();
        startWorker(attempt -> {
            attempt.save(ByteString.copyFrom(new byte[Groups.MAX_COMMAND_BYTES]));
            return ONE_ROW_CHANGED;
        });

        assertThat(ended(id).getProblem().getFailure()).isEqualTo("TOO_LARGE");
    }

    @ParameterizedTest
    @CsvSource({"false, UNAVAILABLE", "true, UNKNOWN"})
    void aQueryWhoseWorkersKeepDyingIsEnded(boolean committing, String reported) {
        QueryId id = submit();
        for (int attempt = 1; attempt <= 4; attempt++) {
            ledger.beat(QueryCommand.Beat.newBuilder()
                    .setRoom(Room.FOR_ANYONE)
                    .setLeaseMs(1)
                    .setMaxLostLeases(4));
            ledger.save(QueryCommand.Save.newBuilder()
                    .setId(id)
                    .setAttempt(attempt)
                    .setNumber(attempt)
                    .setCommitting(committing));
            groups.advance(Duration.ofMillis(1));
        }

        startWorker(_ -> ONE_ROW_CHANGED);

        assertThat(ended(id).getProblem().getFailure()).isEqualTo(reported);
    }

    @Test
    void aQueryOutlivesAnyNumberOfWorkersThatAreStopped() {
        QueryId id = submit();
        for (int stopped = 1; stopped <= 6; stopped++) {
            int attempt = stopped;
            try (LocalQueryService node = newNode()) {
                startWorker(node, _ -> {
                    Thread.sleep(Duration.ofDays(1));
                    return ONE_ROW_CHANGED;
                });
                await().until(() -> ledger.find(id).getQuery().getAttempt() == attempt);
            }
            await().until(() -> ledger.find(id).getQuery().getState() == Query.State.QUEUED);
        }

        startWorker(_ -> ONE_ROW_CHANGED);

        assertThat(ended(id).getResult().getRowsChanged()).isEqualTo(1);
    }

    @Test
    void pagesThatOutliveTheirQueryAreSweptAndAnOldOpenQuerysAreNot() {
        QueryId open = submit();
        QueryId forgotten = QueryId.newBuilder()
                .setTenant(1)
                .setUuid(UUIDUtil.generateUuidV7().toString())
                .build();
        for (QueryId id : List.of(open, forgotten)) {
            store.put("results/%s.1/run/0".formatted(id.getUuid()), new ByteArrayInputStream(new byte[1]));
        }
        ledger.beat(QueryCommand.Beat.newBuilder()
                .setRoom(Room.FOR_ANYONE)
                .setLeaseMs(Duration.ofDays(9).toMillis()));
        groups.advance(Duration.ofDays(3));

        // The first node may have swept before the pages were old, and then rests for half a minute.
        try (LocalQueryService node = newNode()) {
            startWorker(node, _ -> ONE_ROW_CHANGED);

            await().untilAsserted(() -> assertThat(store.list("", "", 10))
                    .singleElement()
                    .matches(page -> page.key().contains(open.getUuid())));
        }
    }

    @Test
    void aShortReadRunsBesideLongQueriesWhileAWriteAndALongReadWait() {
        AtomicBoolean areShort = new AtomicBoolean();
        startWorker(attempt -> {
            attempt.started(() -> Duration.ofSeconds(1));
            Thread.sleep(areShort.get() ? Duration.ZERO : Duration.ofDays(1));
            return new StatementOutcome(true, 0, 0, 0);
        });
        List<QueryId> models = IntStream.range(0, 4)
                .mapToObj(each -> submit("INSERT INTO t FROM u", "model " + each, 9))
                .toList();
        QueryId longRead = submit("FROM t", "long", 9);
        await().until(
                        () -> ledger.find(longRead).getQuery(),
                        tried -> tried.getAttempt() == 1 && tried.getState() == Query.State.QUEUED);
        areShort.set(true);

        assertThat(ended(submit("FROM t", "short", 9)).getState()).isEqualTo(Query.State.FINISHED);
        assertThat(ledger.find(longRead).getQuery().getAttempt()).isEqualTo(1);
        assertThat(models).map(id -> ledger.find(id).getQuery().getAttempt()).containsExactlyInAnyOrder(1, 1, 1, 0);
    }

    @Test
    void aTrialGoesOnWhileItsQueryGetsNoCore() {
        AtomicBoolean isStarved = new AtomicBoolean();
        AtomicInteger models = new AtomicInteger();
        startWorker(attempt -> {
            attempt.started(() -> Duration.ZERO);
            Duration length = isStarved.get() ? Duration.ofMillis(2500) : Duration.ofDays(1);
            models.incrementAndGet();
            Thread.sleep(length);
            return new StatementOutcome(true, 0, 0, 0);
        });
        IntStream.range(0, 3).forEach(each -> submit("INSERT INTO t FROM u", "model " + each, 9));
        await().until(() -> models.get() == 3);
        isStarved.set(true);

        assertThat(ended(submit("FROM t", "short", 9)).getState()).isEqualTo(Query.State.FINISHED);
    }

    @Test
    void aWorkerWhoseDiskHangsGivesItsQueryUp() {
        QueryId id = submit();
        AtomicBoolean stopped = new AtomicBoolean();
        CompletableFuture<DiskHealth.Io> hang = new CompletableFuture<>();
        startWorker(_ -> {
            if (stopped.get()) {
                return ONE_ROW_CHANGED;
            }
            try {
                hang.complete(disk.begin());
                diskNanos.addAndGet(Duration.ofMinutes(1).toNanos());
                Thread.sleep(Duration.ofDays(1));
                return ONE_ROW_CHANGED;
            } finally {
                stopped.set(true);
            }
        });
        await().untilTrue(stopped);

        groups.advance(Duration.ofMinutes(10));
        hang.join().close();

        assertThat(ended(id).getResult().getRowsChanged()).isEqualTo(1);
    }
}
