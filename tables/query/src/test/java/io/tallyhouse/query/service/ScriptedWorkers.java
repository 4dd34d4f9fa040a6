package io.tallyhouse.query.service;

import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.catalog.client.queries.QueryLedger;
import io.tallyhouse.catalog.client.queries.QueryLedgers;
import io.tallyhouse.catalog.machine.ShardMachine;
import io.tallyhouse.catalog.machine.dispatch.TableMachine;
import io.tallyhouse.catalog.machine.home.HomeMachine;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.QuerySubmitters;
import io.tallyhouse.catalog.protocol.metering.Amounts;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.Room;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.query.engine.Attempt;
import io.tallyhouse.query.engine.SqlEngine;
import io.tallyhouse.query.engine.Statement;
import io.tallyhouse.query.engine.StatementOutcome;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.MemoryGroups;
import io.tallyhouse.runtime.DiskHealth;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.util.UUIDUtil;
import org.junit.jupiter.api.AutoClose;

/** The real ledger and worker, around an engine that fails when it is told to. */
abstract class ScriptedWorkers {
    interface Script {
        StatementOutcome run(Attempt attempt) throws InterruptedException;
    }

    static final ByteString WRITE = ByteString.copyFromUtf8("the prepared write");
    static final ByteString PINS = ByteString.copyFromUtf8("the pins");
    static final StatementOutcome ONE_ROW_CHANGED = new StatementOutcome(false, 1, 0, 0);

    final MemoryGroups groups = new MemoryGroups().host(1, new ShardMachine(new TableMachine(), new HomeMachine()));
    final MemoryObjectStore store = new MemoryObjectStore(groups.clock());
    final QueryLedger ledger = new QueryLedger(groups, 1);
    final List<ByteString> released = new CopyOnWriteArrayList<>();

    final AtomicReference<Amounts> metered = new AtomicReference<>(Amounts.getDefaultInstance());
    final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
    final AtomicLong spentQuota = new AtomicLong();
    final AtomicLong diskNanos = new AtomicLong();
    final DiskHealth disk = new DiskHealth(diskNanos::get);

    @AutoClose
    final LocalQueryService queries = newNode();

    LocalQueryService newNode() {
        return newNode(groups, _ -> false);
    }

    LocalQueryService newNode(Groups reach, Offers others) {
        return new LocalQueryService(
                new QueryLedgers(reach, () -> 1),
                others,
                (_, spent) -> metered.accumulateAndGet(spent, Metered::plus),
                store,
                groups.clock(),
                Settings.DEFAULTS);
    }

    QueryId pinnedByADeadWorker(String sql) {
        QueryId id = submit(sql);
        ledger.beat(QueryCommand.Beat.newBuilder().setRoom(Room.FOR_ANYONE).setLeaseMs(1));
        ledger.save(QueryCommand.Save.newBuilder()
                .setId(id)
                .setAttempt(1)
                .setNumber(1)
                .setCheckpoint(PINS));
        groups.advance(Duration.ofMinutes(1));
        return id;
    }

    QueryId submit() {
        return submit("INSERT INTO t VALUES (1)");
    }

    QueryId submit(String sql) {
        return submit(sql, "k", 1);
    }

    QueryId submit(String sql, String key, int maxOpen) {
        return ledger.submit(submission(sql, key, maxOpen))
                .getSubject()
                .getQuery()
                .getId();
    }

    QueryCommand.Submit.Builder submission(String sql, String key, int maxOpen) {
        QueryId id = QueryId.newBuilder()
                .setTenant(1)
                .setUuid(UUIDUtil.generateUuidV7().toString())
                .build();
        return QueryCommand.Submit.newBuilder()
                .setId(id)
                .setSubmitter(QuerySubmitters.of(new Client(
                        new io.tallyhouse.catalog.protocol.TenantAccount(1, "acme", 1),
                        Client.FIRST,
                        TenantRole.WRITE,
                        Grants.WHOLE_TENANT,
                        1,
                        1)))
                .setJob(Job.newBuilder().setSql(sql))
                .setOnlyReads(queries.surelyOnlyReads(sql))
                .setKey(RequestKey.newBuilder().setKey(key))
                .setLifetimes(queries.lifetimes())
                .setMaxOpen(maxOpen);
    }

    Query ended(QueryId id) {
        return await().until(() -> ledger.find(id).getQuery(), query -> !QueryStates.isOpen(query));
    }

    void startWorker(Script script) {
        startWorker(queries, script);
    }

    void startWorker(LocalQueryService node, Script script) {
        SqlEngine engine = new SqlEngine() {
            @Override
            public StatementOutcome run(Tenant tenant, Statement statement, Attempt attempt)
                    throws InterruptedException {
                return script.run(attempt);
            }

            @Override
            public void release(Tenant tenant, ByteString checkpoint) {
                released.add(checkpoint);
            }

            @Override
            public void close() {}
        };
        Submitters anyone = new Submitters() {
            @Override
            public Tenant actingFor(Client client) {
                return null;
            }

            @Override
            public void confirm(Query query) {}

            @Override
            public long spentQuota(io.tallyhouse.catalog.protocol.TenantAccount tenant) {
                return spentQuota.get();
            }
        };
        node.startWorker(node.equals(queries) ? "node" : "other", engine, anyone, () -> true, disk, metrics);
    }
}
