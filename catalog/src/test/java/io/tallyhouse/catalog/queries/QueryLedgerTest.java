package io.tallyhouse.catalog.queries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.queries.QueryLedger;
import io.tallyhouse.catalog.machine.ShardMachine;
import io.tallyhouse.catalog.machine.dispatch.TableMachine;
import io.tallyhouse.catalog.machine.home.HomeMachine;
import io.tallyhouse.catalog.machine.queries.QueryKeys;
import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.ShardSection;
import io.tallyhouse.catalog.protocol.queries.Backlog;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.catalog.protocol.queries.Lifetimes;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.QueryQuestion;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.catalog.protocol.queries.QueryReply;
import io.tallyhouse.catalog.protocol.queries.Result;
import io.tallyhouse.catalog.protocol.queries.ResultStream;
import io.tallyhouse.catalog.protocol.queries.Room;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.replication.MemoryGroups;
import io.tallyhouse.replication.Rows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryLedgerTest {
    private static final Duration LEASE = Duration.ofSeconds(10);
    private static final Duration RUN = Duration.ofHours(24);
    private static final Duration RESULT = Duration.ofMinutes(10);
    private static final Duration KEY = Duration.ofHours(1);

    private final MemoryGroups groups =
            new MemoryGroups().host(1, new ShardMachine(new TableMachine(), new HomeMachine()));
    private final QueryLedger ledger = new QueryLedger(groups, 1);

    @Test
    void theTenantWithTheFewestRunningGoesNext() {
        List<QueryId> flood = IntStream.range(0, 5).mapToObj(_ -> submit(1)).toList();
        take(Room.FOR_ANYONE);
        take(Room.FOR_ANYONE);
        assertThat(take(Room.FOR_NEWCOMERS)).isEmpty();
        List<QueryId> late = List.of(submit(2), submit(2), submit(3), submit(2));

        assertThat(take(Room.FOR_NOBODY)).isEmpty();
        assertThat(IntStream.range(0, 5)
                        .mapToObj(_ ->
                                take(Room.FOR_ANYONE).orElseThrow().getQuery().getId()))
                .containsExactly(late.get(0), late.get(2), late.get(1), flood.get(2), late.get(3));
    }

    @Test
    void eachPoolHasItsOwnTurnsAndWaitingQueriesFollowTheirTenantToAnother() {
        QueryId shared = submit(1);
        QueryId big = submitTo("big", 2);
        QueryId bigger = submitTo("bigger", 3);
        QueryId moved = submitTo("bigger", 3);

        assertThat(ledger.countedBacklog().getQueued()).isEqualTo(4);
        assertThat(ledger.backlog().getPoolsList()).extracting(Backlog::getPool).containsExactly("big", "bigger");
        assertThat(takeFrom("", 2)).containsExactly(shared);
        assertThat(takeFrom("big", 2)).containsExactly(big);
        assertThat(takeFrom("bigger", 1)).containsExactly(bigger);

        QueryId latest = submit(3);
        assertThat(ledger.backlog().getPoolsList()).isEmpty();
        assertThat(takeFrom("", 3)).containsExactly(moved, latest);
    }

    @Test
    void aSpentQuotaRefusesANewQueryButNotAResend() {
        QueryId first = submit(ledger, 1, "sent before");

        assertThat(ledger.submit(submission(1, "sent before", UUID.randomUUID().toString())
                                .setSpentQuotaCpuSeconds(5))
                        .getSubject()
                        .getQuery()
                        .getId())
                .isEqualTo(first);
        assertThatThrownBy(() -> ledger.submit(
                        submission(1, "new", UUID.randomUUID().toString()).setSpentQuotaCpuSeconds(5)))
                .hasMessageContaining("'cpu-seconds-per-day' of 5");
    }

    @Test
    void aSilentWorkersQueryIsRerunFirstFromItsCheckpointAndItsOldHolderIsShutOut() {
        QueryId id = submit(1);
        Query first = take(Room.FOR_ANYONE).orElseThrow().getQuery();
        ledger.save(save(first, 2, false));
        ledger.save(save(first, 1, true));
        submit(1);
        groups.advance(LEASE);

        QueryRecord rerun = take(Room.FOR_ANYONE).orElseThrow();

        assertThat(rerun.getQuery().getId()).isEqualTo(id);
        assertThat(rerun.getQuery().getCommitting()).isFalse();
        assertThat(rerun.getJob().getCheckpoint().toStringUtf8()).isEqualTo("save 2");
        assertThat(beat(first).getLostList()).hasSize(1);
        assertThatThrownBy(() -> ledger.save(save(first, 3, true))).hasMessageContaining("another worker");
        assertThatThrownBy(() -> finish(first)).hasMessageContaining("another worker");
        finish(rerun.getQuery());
        finish(rerun.getQuery());
        assertThat(state(id)).isEqualTo(Query.State.FINISHED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQueryThatFailedGoesLastUnlessItIsCommitting(boolean isCommitting) {
        QueryId failed = submit(1);
        ledger.save(save(take(Room.FOR_ANYONE).orElseThrow().getQuery(), 1, isCommitting));
        QueryId later = submit(1);
        groups.advance(Duration.ofSeconds(1));

        ledger.beat(QueryCommand.Beat.newBuilder()
                .addGivenUp(QueryCommand.Beat.Held.newBuilder()
                        .setId(failed)
                        .setAttempt(1)
                        .setHasFailed(true)));

        assertThat(take(Room.FOR_ANYONE).orElseThrow().getQuery().getId()).isEqualTo(isCommitting ? failed : later);
    }

    @Test
    void aQueryIsRerunUntilItsRowsHaveBeenReadAndThenFails() {
        QueryId id = submit(1);
        Query first = take(Room.FOR_ANYONE).orElseThrow().getQuery();
        ResultStream.Builder unread = ResultStream.newBuilder().setRun("first").setPages(2);
        ledger.publish(first, unread);
        groups.advance(LEASE);

        Query second = take(Room.FOR_ANYONE).orElseThrow().getQuery();
        assertThat(second.hasStream()).isFalse();
        assertThatThrownBy(() -> ledger.publish(first, unread.setIsRead(true))).hasMessageContaining("another worker");

        ResultStream run = ResultStream.newBuilder().setRun("second").build();
        ledger.publish(second, run.toBuilder().setPages(3).setIsRead(true));
        assertThat(ledger.publish(second, run.toBuilder().setPages(1))
                        .getQuery()
                        .getStream()
                        .getPages())
                .isEqualTo(3);
        groups.advance(LEASE);

        assertThat(take(Room.FOR_ANYONE)).isEmpty();
        assertThat(ledger.find(id).getQuery().getProblem().getMessage()).contains("had been read");
    }

    @Test
    void aQueryIsTakenWhileOnlyTheFirstShardIsDown() {
        QueryLedger home = new QueryLedger(groups.host(2, new ShardMachine(new TableMachine(), new HomeMachine())), 2);
        home.backlog(); // Its leader asks as soon as it leads.
        groups.lose(1);

        QueryId id = submit(home, 2);

        assertThat(home.beat(QueryCommand.Beat.newBuilder().setRoom(Room.FOR_ANYONE))
                        .getRecords(0)
                        .getQuery()
                        .getId())
                .isEqualTo(id);
    }

    @Test
    void ofACancelAndACommitOnlyTheFirstHappens() {
        submit(1);
        submit(1);
        Query cancelled = take(Room.FOR_ANYONE).orElseThrow().getQuery();
        Query committing = take(Room.FOR_ANYONE).orElseThrow().getQuery();

        ledger.cancel(cancelled.getId());
        ledger.save(save(committing, 1, true));

        assertThatThrownBy(() -> ledger.save(save(cancelled, 1, true))).hasMessageContaining("has ended");
        assertThatThrownBy(() -> ledger.cancel(committing.getId())).hasMessageContaining("no longer be cancelled");
        groups.advance(RUN.multipliedBy(2));
        assertThat(take(Room.FOR_ANYONE).orElseThrow().getQuery().getId()).isEqualTo(committing.getId());
    }

    @Test
    void aQueryRunsForADayAndNoLonger() {
        QueryId running = submit(1);
        QueryId queued = submit(1);
        Query held = take(Room.FOR_ANYONE).orElseThrow().getQuery();
        for (long second = 9; second < RUN.toSeconds(); second += 9) {
            groups.advance(Duration.ofSeconds(9));
            assertThat(beat(held).getLostList()).isEmpty();
        }
        groups.advance(Duration.ofSeconds(9));

        assertThat(beat(held).getLostList()).hasSize(1);
        assertThat(List.of(state(running), state(queued))).containsOnly(Query.State.FAILED);
    }

    @Test
    void textGoesWithTheResultAndTheRestOnceItsKeyHasExpired() {
        QueryId id = submit(1);
        Query held = take(Room.FOR_ANYONE).orElseThrow().getQuery();
        ledger.save(save(held, 1, false));
        ledger.end(QueryCommand.End.newBuilder()
                .setId(id)
                .setAttempt(1)
                .setProblem(QueryStates.problem(Failure.INVALID.because("secret is no number"))));
        assertThat(tidy()).containsExactly(Query.Tidying.RELEASE);
        assertThat(tidy()).isEmpty();
        assertThat(ledger.find(id).toString()).contains("SELECT secret", "secret is no number");

        groups.advance(RESULT);
        assertThat(ledger.find(id).toString()).doesNotContain("secret");
        assertThat(tidy()).containsExactly(Query.Tidying.ERASE);
        assertThat(storedValues()).isNotEmpty().noneMatch(value -> value.contains("secret"));

        groups.advance(KEY);
        take(Room.FOR_ANYONE);
        assertThat(storedValues()).isEmpty();
    }

    @Test
    void aQueryFromAFastClockIsKeptUntilItsKeyWouldBeRefused() {
        Duration ahead = Duration.ofHours(2);
        String key = new UUID((groups.clock().millis() + ahead.toMillis()) << 16 | 0x7000, Long.MIN_VALUE).toString();
        QueryCommand.Beat.Builder beat = QueryCommand.Beat.newBuilder().setMaxLostLeases(3);
        QueryId id = submit(ledger, 1, key);
        finish(take(Room.FOR_ANYONE).orElseThrow().getQuery());
        tidy();
        groups.advance(RESULT);
        tidy();

        groups.advance(ahead);
        ledger.beat(beat);
        assertThat(submit(ledger, 1, key)).isEqualTo(id);

        groups.advance(KEY);
        ledger.beat(beat);
        assertThat(storedValues()).isEmpty();
        assertThatThrownBy(() -> submit(ledger, 1, key)).hasMessageContaining("too old");
    }

    @Test
    void aWriteThatLandedOrWasCancelledIsNotMadeAgainAfterARebuild() {
        submit(1);
        submit(1);
        Runnable rebuild = groups.saveForRebuild(ledger.shard());
        Query landed = take(Room.FOR_ANYONE).orElseThrow().getQuery();
        ledger.save(save(landed, 1, true));
        finish(landed);
        ledger.cancel(take(Room.FOR_ANYONE).orElseThrow().getQuery().getId());

        rebuild.run();

        for (int each = 0; each < 2; each++) {
            assertMayNotCommit(take(Room.FOR_ANYONE).orElseThrow().getQuery());
        }
        assertMayCommit(submit(1));
    }

    @Test
    void norAfterARollbackOfAllVolumes() {
        QueryId id = submit(1);
        Runnable rollback = groups.saveBackup(ledger.shard());
        assertThat(ledger.cancel(id).getQuery().getState()).isEqualTo(Query.State.CANCELLED);

        rollback.run();

        Query again = take(Room.FOR_ANYONE).orElseThrow().getQuery();
        KnownBug.stillFails("to raise a throwable", () -> assertMayNotCommit(again));
    }

    @Test
    void afterARebuildAQueryMayReadOrResendButNeverSaysThatItChangedNothing() {
        IntStream.range(0, 5).forEach(_ -> submit(1));
        List<Query> held = IntStream.range(0, 5)
                .mapToObj(_ -> take(Room.FOR_ANYONE).orElseThrow().getQuery())
                .toList();
        ledger.save(save(held.get(1), 1, true));
        groups.saveForRebuild(ledger.shard()).run();

        finish(held.get(0));
        ledger.end(end(held.get(1)).setResult(Result.newBuilder().setRowsChanged(1)));
        ledger.end(end(held.get(2)).setResult(Result.newBuilder().setRowsChanged(0)));
        ledger.end(end(held.get(3)).setProblem(QueryStates.problem(Failure.ALREADY_EXISTS.because("it exists"))));
        ledger.cancel(held.get(4).getId());

        assertThat(held.subList(0, 2)).allMatch(query -> state(query.getId()) == Query.State.FINISHED);
        held.subList(2, 5).forEach(this::assertUnknown);
    }

    @Test
    void aDoubtThatRelease3LoggedStillFailsTheWritesThatWereOpenThen() {
        submit(1);
        Query open = take(Room.FOR_ANYONE).orElseThrow().getQuery();

        replay(QueryCommand.newBuilder().setNoteDoubt(7));
        QueryId later = submit(1);
        replay(QueryCommand.newBuilder().setNoteDoubt(7));

        assertMayNotCommit(open);
        assertMayCommit(later);
    }

    @Test
    void aResentSubmissionThatARebuildLostDoesNotWriteAgain() {
        Runnable rebuild = groups.saveForRebuild(ledger.shard());
        String key = datedKey();
        assertMayCommit(submit(ledger, 1, key));
        groups.advance(Duration.ofMinutes(10));
        rebuild.run();

        submit(ledger, 1, key);

        Query resent = take(Room.FOR_ANYONE).orElseThrow().getQuery();
        assertMayNotCommit(resent);
        assertThat(submit(ledger, 1, key)).isEqualTo(resent.getId());
        assertMayCommit(submit(ledger, 1, datedKey()));
    }

    @Test
    void norDoesOneWhoseKeyHasNoDate() {
        assertIsNotMadeAgainAfterARebuild("undated");

        groups.advance(KEY);
        assertMayCommit(submit(ledger, 1, "another undated key"));
    }

    @Test
    void norOneFromAClockThatIsAhead() {
        assertIsNotMadeAgainAfterARebuild(datedKey(Duration.ofHours(2)));
    }

    @Test
    void norOnceTheTimeInItsKeyHasPassed() {
        KnownBug.stillFails(
                "to raise a throwable", () -> assertIsNotMadeAgainAfterARebuild(datedKey(Duration.ofMinutes(15))));
    }

    @Test
    void anUndatedWriteThatRelease3TookAfterARebuildStillLands() {
        groups.saveForRebuild(ledger.shard()).run();
        QueryCommand.Submit.Builder logged =
                submission(1, "undated", datedKey()).setMayBeResent(true);

        replay(QueryCommand.newBuilder().setSubmit(logged));

        assertMayCommit(logged.getId());
    }

    @Test
    void aRebuildSparesResentReadsAndTheKeysThatNodesMake() {
        String clients = datedKey();
        groups.advance(Duration.ofMillis(1));
        String nodes = datedKey();
        groups.advance(Duration.ofMillis(1));
        groups.saveForRebuild(ledger.shard()).run();

        QueryId read = submit(ledger, 1, clients);
        finish(take(Room.FOR_ANYONE).orElseThrow().getQuery());

        assertThat(state(read)).isEqualTo(Query.State.FINISHED);
        assertMayCommit(submit(ledger, 1, nodes, nodes));
    }

    private void assertIsNotMadeAgainAfterARebuild(String key) {
        Runnable rebuild = groups.saveForRebuild(ledger.shard());
        assertMayCommit(submit(ledger, 1, key));
        groups.advance(Duration.ofMinutes(10));
        rebuild.run();
        groups.advance(Duration.ofMinutes(40));

        submit(ledger, 1, key);

        assertMayNotCommit(take(Room.FOR_ANYONE).orElseThrow().getQuery());
    }

    private void replay(QueryCommand.Builder logged) {
        groups.propose(
                        ledger.shard(),
                        ShardSection.QUERIES.address(logged.build().toByteString()))
                .join();
    }

    private String datedKey() {
        return datedKey(Duration.ZERO);
    }

    private String datedKey(Duration ahead) {
        return new UUID((groups.clock().millis() + ahead.toMillis()) << 16 | 0x7000, Long.MIN_VALUE).toString();
    }

    private void assertMayCommit(QueryId id) {
        Query held = take(Room.FOR_ANYONE).orElseThrow().getQuery();
        ledger.save(save(held, 1, true));
        finish(held);
        assertThat(state(id)).isEqualTo(Query.State.FINISHED);
    }

    private void assertMayNotCommit(Query held) {
        assertThatThrownBy(() -> ledger.save(save(held, 1, true))).hasMessageContaining("has ended");
        assertUnknown(held);
    }

    private void assertUnknown(Query query) {
        assertThat(state(query.getId())).isEqualTo(Query.State.FAILED);
        assertThat(ledger.find(query.getId()).getQuery().getProblem().getFailure())
                .isEqualTo("UNKNOWN");
    }

    private static QueryCommand.End.Builder end(Query held) {
        return QueryCommand.End.newBuilder().setId(held.getId()).setAttempt(held.getAttempt());
    }

    private List<String> storedValues() {
        List<String> values = new ArrayList<>();
        try (Rows.Cursor cursor = groups.rows(ledger.shard()).scan(new byte[0], QueryKeys.Kind.MIGRATED.start())) {
            for (; cursor.valid(); cursor.next()) {
                if (!Arrays.equals(cursor.key(), ShardLevel.key())) {
                    values.add(new String(cursor.value(), UTF_8));
                }
            }
        }
        return values;
    }

    private List<Query.Tidying> tidy() {
        List<Query> claimed =
                ledger.claimTidying(LEASE).stream().map(QueryRecord::getQuery).toList();
        ledger.tidied(claimed);
        ledger.tidied(claimed);
        return claimed.stream().map(Query::getTidying).toList();
    }

    @Test
    void aDirectReadIsRecordedOnceAndThenErasedAndForgottenAsAnyOther() {
        QueryId id = QueryId.newBuilder()
                .setTenant(1)
                .setUuid(UUID.randomUUID().toString())
                .build();
        QueryRecord read = QueryRecord.newBuilder()
                .setQuery(Query.newBuilder()
                        .setId(id)
                        .setLifetimes(Lifetimes.newBuilder()
                                .setResultMs(RESULT.toMillis())
                                .setKeyMs(KEY.toMillis())))
                .setJob(Job.newBuilder().setSql("SELECT 1"))
                .build();
        ledger.recordDirectReads(List.of(read));
        groups.advance(RESULT.dividedBy(2));
        ledger.recordDirectReads(List.of(read));
        assertThat(ledger.find(id).getJob()).isEqualTo(read.getJob());
        assertThat(ledger.claimTidying(LEASE)).isEmpty();

        groups.advance(RESULT.dividedBy(2));
        ledger.tidied(List.of(ledger.claimTidying(LEASE).getFirst().getQuery()));
        assertThat(ledger.find(id).hasJob()).isFalse();
        groups.advance(RUN);
        take(Room.FOR_NOBODY);
        assertThatThrownBy(() -> ledger.find(id)).hasMessageContaining("no such query");
    }

    @Test
    void endedQueriesCostLaterOnesNothing() {
        groups.setKeyBudget(500);
        for (int round = 0; round < 1_000; round++) {
            String pool = round % 2 == 0 ? "" : "big";
            List.of(1, 1, 1, 2 + round).forEach(tenant -> submitTo(pool, tenant));
            List<QueryId> taken = takeFrom(pool, 5);
            assertThat(ledger.countedBacklog().getQueued()).isZero();
            assertThat(taken).hasSize(4).allSatisfy(id -> finish(ledger.find(id).getQuery()));
            assertThat(ledger.list(QueryQuestion.Listing.newBuilder().setOnlyOpen(true)))
                    .isEmpty();
            tidy();
            groups.advance(Duration.ofSeconds(10));
        }
    }

    /** This plants a row among the done work that only a scan from there would meet. */
    @Test
    void theQueuesAreNotScannedFromTheirStarts() {
        groups.advance(RUN);
        submit(1);
        finish(take(Room.FOR_ANYONE).orElseThrow().getQuery());
        assertThat(tidy()).containsExactly(Query.Tidying.RELEASE);
        for (QueryKeys.Kind queue : List.of(QueryKeys.Kind.TIMER, QueryKeys.Kind.TIDYING)) {
            groups.rows(1).put(Bytes.concat(queue.start(), Longs.toByteArray(1)), new byte[0]);
        }

        assertThat(ledger.backlog().getTidyingDue()).isFalse();
        assertThat(ledger.backlog().getTimerDue()).isFalse();
        groups.advance(RESULT);
        assertThat(tidy()).containsExactly(Query.Tidying.ERASE);
    }

    @Test
    void workThatIsOverdueWhenItIsQueuedIsStillFound() {
        QueryId id = submit(1);
        finish(take(Room.FOR_ANYONE).orElseThrow().getQuery());
        groups.advance(RUN);
        take(Room.FOR_NOBODY);

        assertThat(tidy()).containsExactly(Query.Tidying.RELEASE);
        assertThat(tidy()).containsExactly(Query.Tidying.ERASE);
        assertThat(ledger.backlog().getTimerDue()).isTrue();
        take(Room.FOR_NOBODY);
        assertThatThrownBy(() -> ledger.find(id)).hasMessageContaining("no such query");
    }

    private QueryId submit(int tenant) {
        groups.advance(Duration.ofMillis(1));
        return submit(ledger, tenant);
    }

    private static QueryId submit(QueryLedger ledger, int tenant) {
        String id = UUID.randomUUID().toString();
        return submit(ledger, tenant, id, id);
    }

    private static QueryId submit(QueryLedger ledger, int tenant, String key) {
        return submit(ledger, tenant, key, UUID.randomUUID().toString());
    }

    private static QueryId submit(QueryLedger ledger, int tenant, String key, String uuid) {
        return ledger.submit(submission(tenant, key, uuid))
                .getSubject()
                .getQuery()
                .getId();
    }

    private static QueryCommand.Submit.Builder submission(int tenant, String key, String uuid) {
        return QueryCommand.Submit.newBuilder()
                .setId(QueryId.newBuilder().setTenant(tenant).setUuid(uuid))
                .setJob(Job.newBuilder().setSql("SELECT secret"))
                .setKey(RequestKey.newBuilder().setKey(key))
                .setLifetimes(Lifetimes.newBuilder()
                        .setRunMs(RUN.toMillis())
                        .setResultMs(RESULT.toMillis())
                        .setKeyMs(KEY.toMillis()))
                .setMaxOpen(100);
    }

    private QueryId submitTo(String pool, int tenant) {
        groups.advance(Duration.ofMillis(1));
        String id = UUID.randomUUID().toString();
        return ledger.submit(submission(tenant, id, id).setPool(pool))
                .getSubject()
                .getQuery()
                .getId();
    }

    private List<QueryId> takeFrom(String pool, int tries) {
        return IntStream.range(0, tries)
                .mapToObj(_ -> ledger.beat(QueryCommand.Beat.newBuilder()
                        .setLeaseMs(LEASE.toMillis())
                        .setRoom(Room.FOR_ANYONE)
                        .setPool(pool)))
                .flatMap(reply -> reply.getRecordsList().stream())
                .map(taken -> taken.getQuery().getId())
                .toList();
    }

    private Optional<QueryRecord> take(Room room) {
        return ledger
                .beat(QueryCommand.Beat.newBuilder()
                        .setLeaseMs(LEASE.toMillis())
                        .setRoom(room))
                .getRecordsList()
                .stream()
                .findFirst();
    }

    private QueryReply beat(Query held) {
        QueryCommand.Beat.Builder beat = QueryCommand.Beat.newBuilder().setLeaseMs(LEASE.toMillis());
        beat.addHeldBuilder().setId(held.getId()).setAttempt(held.getAttempt());
        return ledger.beat(beat);
    }

    private void finish(Query held) {
        ledger.end(end(held).setResult(Result.getDefaultInstance()));
    }

    private Query.State state(QueryId id) {
        return ledger.find(id).getQuery().getState();
    }

    private static QueryCommand.Save.Builder save(Query held, int number, boolean committing) {
        return QueryCommand.Save.newBuilder()
                .setId(held.getId())
                .setAttempt(held.getAttempt())
                .setNumber(number)
                .setCheckpoint(ByteString.copyFromUtf8("save " + number))
                .setCommitting(committing);
    }
}
