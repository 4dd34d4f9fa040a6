package io.tallyhouse.catalog.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.queries.QueryLedger;
import io.tallyhouse.catalog.machine.ShardMachine;
import io.tallyhouse.catalog.machine.dispatch.TableMachine;
import io.tallyhouse.catalog.machine.home.HomeMachine;
import io.tallyhouse.catalog.protocol.ShardSection;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.catalog.protocol.queries.Lifetimes;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.catalog.protocol.queries.Room;
import io.tallyhouse.catalog.protocol.queries.Submitter;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.MemoryGroups;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The queries that an earlier release kept in the first shard. Tenant N has shard N as its home. */
class QueryMigrationTest {
    private static final Duration RUN = Duration.ofHours(1);

    private final MemoryGroups groups = new MemoryGroups()
            .host(1, new ShardMachine(new TableMachine(), new HomeMachine()))
            .host(2, withOlderLog());
    private final QueryLedger first = new QueryLedger(groups, 1);
    private final QueryLedger home = new QueryLedger(groups, 2);

    @Test
    void eachGoesToItsHomeWithItsKeyAndNothingOfItStaysBehind() {
        List<QueryId> ids = IntStream.range(0, 2400)
                .mapToObj(n -> submitAsRelease3(1 + n % 2, "key " + n))
                .toList();

        for (int n = 0; n < ids.size(); n++) {
            QueryRecord resent = (n % 2 == 0 ? first : home)
                    .submit(submission(1 + n % 2, "key " + n))
                    .getSubject();
            assertThat(resent.getQuery().getId()).isEqualTo(ids.get(n));
            assertThat(resent.getJob().getSql()).isEqualTo("FROM tenant" + (1 + n % 2));
        }
        assertThatThrownBy(() -> first.find(ids.get(1))).hasMessageContaining("no such query");
        assertThat(groups.rows(1).keys())
                .noneMatch(key -> ByteString.copyFrom(groups.rows(1).get(key))
                        .toStringUtf8()
                        .contains("tenant2"));
    }

    @Test
    void aHomeTakesNoQueryBeforeItHasTheOldKeysAndTheFirstShardWaitsForNobody() {
        QueryId id = submitAsRelease3(2, "key");
        Runnable homeReturns = groups.lose(2);
        assertThat(first.beat(claim()).getRecordsList()).isEmpty();
        assertThat(first.backlog().getPackedFor()).isEqualTo(2);
        homeReturns.run();

        Runnable firstReturns = groups.lose(1);
        assertThatThrownBy(() -> home.submit(submission(2, "key"))).hasMessageContaining("has yet to take over");
        firstReturns.run();

        assertThat(home.submit(submission(2, "key")).getSubject().getQuery().getId())
                .isEqualTo(id);
        assertThat(first.backlog().getPackedFor()).isZero();
    }

    @Test
    void aDeadlineStaysAsFarOffAsItWas() {
        QueryId id = submitAsRelease3(2, "key");
        groups.advance(RUN.minusSeconds(1));

        home.beat(QueryCommand.Beat.newBuilder());
        assertThat(home.find(id).getQuery().getState()).isEqualTo(Query.State.QUEUED);
        groups.advance(Duration.ofSeconds(1));
        home.beat(QueryCommand.Beat.newBuilder());
        assertThat(home.find(id).getQuery().getState()).isEqualTo(Query.State.FAILED);
    }

    @Test
    void aFirstShardThatGoesBackDoesNotReviveAQuery() {
        QueryId id = submitAsRelease3(2, "key");
        Runnable rebuild = groups.saveForRebuild(1);
        home.cancel(id);
        rebuild.run();

        home.migrate();

        assertThat(home.find(id).getQuery().getState()).isEqualTo(Query.State.CANCELLED);
        assertThat(first.beat(claim()).getRecordsList()).isEmpty();
    }

    @Test
    void aHomeDoubtsTheKeysThatTheFirstShardMayHaveLost() {
        groups.saveForRebuild(1).run();

        assertThat(home.submit(submission(2, "undated")).getSubject().getQuery().getMayHaveEnded())
                .isTrue();
    }

    private static StateMachine withOlderLog() {
        StateMachine shard = new ShardMachine(new TableMachine(), new HomeMachine());
        UnaryOperator<LogPosition> later = at ->
                new LogPosition(at.index(), at.logTimeMs() + Duration.ofDays(9).toMillis(), at.wallTimeMs());
        return new StateMachine() {
            @Override
            public ByteString apply(ByteString command, LogPosition at, WritableRows rows) {
                return shard.apply(command, later.apply(at), rows);
            }

            @Override
            public ByteString query(ByteString query, LogPosition at, Rows rows) {
                return shard.query(query, later.apply(at), rows);
            }
        };
    }

    private static QueryCommand.Beat.Builder claim() {
        return QueryCommand.Beat.newBuilder().setRoom(Room.FOR_ANYONE);
    }

    private QueryId submitAsRelease3(int tenant, String key) {
        QueryCommand logged =
                QueryCommand.newBuilder().setSubmit(submission(tenant, key)).build();
        groups.propose(1, ShardSection.QUERIES.address(logged.toByteString())).join();
        return logged.getSubmit().getId();
    }

    private static QueryCommand.Submit.Builder submission(int tenant, String key) {
        return QueryCommand.Submit.newBuilder()
                .setId(QueryId.newBuilder()
                        .setTenant(tenant)
                        .setUuid(UUID.randomUUID().toString()))
                .setSubmitter(Submitter.newBuilder().setHomeShard(tenant))
                .setJob(Job.newBuilder().setSql("FROM tenant" + tenant))
                .setKey(RequestKey.newBuilder().setKey(key))
                .setLifetimes(Lifetimes.newBuilder().setRunMs(RUN.toMillis()).setKeyMs(RUN.toMillis()))
                .setMaxOpen(10_000);
    }
}
