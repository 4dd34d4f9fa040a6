package io.tallyhouse.catalog.queries;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.Awkward;
import io.tallyhouse.catalog.client.queries.QueryLedger;
import io.tallyhouse.catalog.machine.ShardMachine;
import io.tallyhouse.catalog.machine.dispatch.TableMachine;
import io.tallyhouse.catalog.machine.home.HomeMachine;
import io.tallyhouse.catalog.machine.queries.QueryKeys;
import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.catalog.protocol.queries.Lifetimes;
import io.tallyhouse.catalog.protocol.queries.Problem;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.QueryQuestion;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.catalog.protocol.queries.Result;
import io.tallyhouse.catalog.protocol.queries.Room;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.replication.MemoryGroups;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tenants send awkward statements and keys, while workers' commands come late, twice and in any order. */
final class HostileQueriesTest {
    private static final Duration LEASE = Duration.ofMinutes(1);
    private static final Lifetimes LIFETIMES = Lifetimes.newBuilder()
            .setRunMs(Duration.ofMinutes(30).toMillis())
            .setResultMs(Duration.ofMinutes(5).toMillis())
            .setKeyMs(Duration.ofMinutes(10).toMillis())
            .build();

    private final MemoryGroups groups =
            new MemoryGroups().host(1, new ShardMachine(new TableMachine(), new HomeMachine()));
    private final QueryLedger ledger = new QueryLedger(groups, 1);
    /** Each state in which a reply has shown a query. Most have since been overtaken. */
    private final List<Query> seen = new ArrayList<>();

    private Random random;

    @ParameterizedTest
    @MethodSource("io.tallyhouse.catalog.Awkward#seeds")
    void eachLandsOrIsRefusedForAReasonAndNoRowIsLeft(long seed) {
        random = new Random(seed);
        submit("first");
        for (int step = 0; step < 600; step++) {
            Awkward.landsOrIsRefused(this::send);
            if (random.nextInt(20) == 0) {
                groups.advance(Duration.ofSeconds(random.nextInt(600)));
            }
        }

        for (int round = 0; round < 100; round++) {
            groups.advance(Duration.ofDays(1));
            ledger.beat(beat(Room.FOR_ANYONE)).getRecordsList().forEach(taken -> end(taken.getQuery()));
            ledger.tidied(ledger.claimTidying(LEASE).stream()
                    .map(QueryRecord::getQuery)
                    .toList());
        }
        assertThat(groups.rows(ledger.shard()).keys())
                .containsExactly(
                        ShardLevel.key(),
                        QueryKeys.Kind.MIGRATED.start(),
                        Bytes.concat(QueryKeys.Kind.QUEUE_START.start(), QueryKeys.Kind.TIMER.start()),
                        Bytes.concat(QueryKeys.Kind.QUEUE_START.start(), QueryKeys.Kind.TIDYING.start()));
    }

    private void send() {
        Query query = seen.get(seen.size() - 1 - random.nextInt(Math.min(seen.size(), 12)));
        switch (random.nextInt(14)) {
            case 0, 1, 2 -> submit(random.nextInt(3) == 0 ? Awkward.name(random) : "key " + random.nextInt(500));
            case 3 -> note(List.of(ledger.cancel(query.getId())));
            case 4, 5, 6 -> beatFor(query);
            case 7 ->
                ledger.save(QueryCommand.Save.newBuilder()
                        .setId(query.getId())
                        .setAttempt(query.getAttempt())
                        .setNumber(Awkward.number(random))
                        .setCheckpoint(ByteString.copyFromUtf8(Awkward.name(random)))
                        .setCommitting(random.nextBoolean()));
            case 8 -> end(query);
            case 9 -> note(ledger.claimTidying(LEASE));
            case 10 -> ledger.tidied(List.of(query, query));
            case 11 ->
                ledger.list(QueryQuestion.Listing.newBuilder()
                        .setTenant(random.nextInt(3))
                        .setOnlyOpen(random.nextBoolean())
                        .setAfter(query.getId())
                        .setLimit((int) Awkward.number(random)));
            case 12 -> note(List.of(ledger.find(query.getId())));
            default -> ledger.eraseTenant(random.nextInt(1, 12));
        }
    }

    private void submit(String key) {
        note(List.of(ledger.submit(QueryCommand.Submit.newBuilder()
                        .setId(QueryId.newBuilder()
                                .setTenant(random.nextInt(1, 3))
                                .setUuid(new UUID(random.nextLong(), random.nextLong()).toString()))
                        .setJob(Job.newBuilder().setSql(Awkward.name(random)).setNamespace(Awkward.name(random)))
                        .setKey(RequestKey.newBuilder().setKey(key).setFingerprint(random.nextInt(2)))
                        .setLifetimes(LIFETIMES)
                        .setMaxOpen(20))
                .getSubject()));
    }

    private void beatFor(Query query) {
        QueryCommand.Beat.Builder beat = beat(Room.forNumber(random.nextInt(3)));
        (random.nextInt(4) == 0 ? beat.addGivenUpBuilder() : beat.addHeldBuilder())
                .setId(query.getId())
                .setAttempt(query.getAttempt())
                .setProgress(random.nextBoolean() ? Double.NaN : (double) Awkward.number(random));
        note(ledger.beat(beat).getRecordsList());
    }

    private void end(Query query) {
        QueryCommand.End.Builder end =
                QueryCommand.End.newBuilder().setId(query.getId()).setAttempt(query.getAttempt());
        ledger.end(
                random.nextBoolean()
                        ? end.setResult(Result.newBuilder().setRows(Awkward.number(random)))
                        : end.setProblem(
                                Problem.newBuilder().setFailure("INVALID").setMessage(Awkward.name(random))));
    }

    private static QueryCommand.Beat.Builder beat(Room room) {
        return QueryCommand.Beat.newBuilder()
                .setLeaseMs(LEASE.toMillis())
                .setMaxLostLeases(3)
                .setRoom(room);
    }

    private void note(List<QueryRecord> records) {
        records.forEach(record -> seen.add(record.getQuery()));
    }
}
