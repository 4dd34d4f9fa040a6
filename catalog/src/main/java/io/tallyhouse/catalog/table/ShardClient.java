package io.tallyhouse.catalog.table;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.CommandRules;
import io.tallyhouse.catalog.ShardSection;
import io.tallyhouse.catalog.table.proto.Nothing;
import io.tallyhouse.catalog.table.proto.Policy;
import io.tallyhouse.catalog.table.proto.TableCommand;
import io.tallyhouse.catalog.table.proto.TableQuery;
import io.tallyhouse.catalog.table.proto.TableReply;
import io.tallyhouse.catalog.table.proto.Target;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Steps;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Sends commands and queries to table shards, and turns refusals into exceptions. */
public final class ShardClient {
    /** How many large commits a request may wait behind before it is refused for now. */
    private static final int MAX_LANDINGS = 20;

    /** Together, about 4 s. */
    private static final int PAUSED_TRIES = 28;

    private static final Duration PAUSED_WAIT = Duration.ofMillis(10);

    private final Groups groups;
    private final ShardCount shardCount;
    private final Policy policy;
    private volatile IntConsumer crowded = _ -> {};
    private volatile Predicate<TableId> wasDropped = _ -> false;

    ShardClient(Groups groups, ShardCount shardCount, Settings settings) {
        this.groups = groups;
        this.shardCount = shardCount;
        this.policy = Policy.newBuilder()
                .setKeyLifetimeMs(settings.get(TableSettings.REQUEST_KEY).toMillis())
                .setOrphanGraceMs(settings.get(TableSettings.ORPHAN_GRACE).toMillis())
                .setHoldMs(settings.get(TableSettings.HOLD).toMillis())
                .setBufferBytes(settings.get(TableSettings.BUFFER_BYTES))
                .setPackAfterMs(settings.get(TableSettings.PACK_AFTER).toMillis())
                .setRepackAfterMs(settings.get(TableSettings.REPACK_AFTER).toMillis())
                .setRules(CommandRules.CURRENT)
                .build();
    }

    public static Target target(TableRef table) {
        Target byId = target(table.id());
        return table.name() == null
                ? byId
                : byId.toBuilder()
                        .setName(table.name())
                        .setByName(table.byName())
                        .setNameVersion(table.nameVersion())
                        .build();
    }

    public static Target target(TableId table) {
        return Target.newBuilder()
                .setTenant(table.tenant())
                .setShard(table.shard())
                .setSerial(table.serial())
                .build();
    }

    public static Target wholeShard(int shard) {
        return Target.newBuilder().setShard(shard).build();
    }

    public static List<TableId> ids(List<Target> tables) {
        return tables.stream().map(ShardClient::id).toList();
    }

    private static TableId id(Target table) {
        return new TableId(table.getTenant(), table.getShard(), table.getSerial());
    }

    public static TableCommand.Builder command(Target target) {
        return TableCommand.newBuilder().setTarget(target);
    }

    public static TableQuery.Builder query(Target target) {
        return TableQuery.newBuilder().setTarget(target);
    }

    public void onCrowded(IntConsumer listener) {
        crowded = listener;
    }

    public void learnOfDropsFrom(Predicate<TableId> home) {
        wasDropped = home;
    }

    public List<Integer> shards() {
        return shardCount.allShards();
    }

    public TableReply execute(TableCommand.Builder command) {
        return seeThrough(command, propose(command));
    }

    /** As {@link #execute}, which blocks only if the shard's first reply is not its last. */
    public CompletableFuture<TableReply> submit(TableCommand.Builder command, Steps steps) {
        return Steps.now(() -> send(command))
                .thenCompose(reply -> steps.run(
                        reply.getPaused() || reply.getLandingStage() != 0 || reply.getUnconfirmedFloor() != 0,
                        () -> seeThrough(command, reply)));
    }

    public TableReply read(TableQuery.Builder query) {
        ByteString request =
                ShardSection.TABLES.address(query.setPolicy(policy).build().toByteString());
        Supplier<TableReply> ask = () -> ask(query.getTarget(), request);
        return untilServed(query.getTarget(), 0, ask.get(), ask);
    }

    private TableReply ask(Target target, ByteString request) {
        while (true) {
            TableReply reply = Futures.await(send(target, shard -> groups.query(shard, request)));
            if (reply.getUnconfirmedFloor() == 0) {
                return reply;
            }
            try {
                execute(command(target).setConfirm(Nothing.getDefaultInstance()));
            } catch (RequestException failed) {
                throw failed.failure() == Failure.UNKNOWN
                        ? Failure.UNAVAILABLE.because("the rebuilt shard did not answer", failed)
                        : failed;
            }
        }
    }

    /** A staged commit that has begun is taken to its end. */
    private TableReply seeThrough(TableCommand.Builder command, TableReply first) {
        TableReply reply = untilServed(
                command.getTarget(),
                command.getLand().getStage(),
                confirmIfAsked(command, first),
                () -> confirmIfAsked(command, propose(command)));
        try {
            reply = finish(command.getTarget(), reply);
        } catch (RequestException lost) {
            throw Failure.UNKNOWN.because("the commit has begun to land, but its outcome is unknown", lost);
        }
        return RefusalCodec.unlessRefused(reply);
    }

    private TableReply confirmIfAsked(TableCommand.Builder command, TableReply first) {
        TableReply reply = first;
        while (reply.getUnconfirmedFloor() != 0) {
            if (wasDropped.test(id(command.getTarget()))) {
                throw Failure.NO_SUCH_TABLE.because("Table does not exist: it has been dropped");
            }
            reply = propose(command.setConfirmedFloor(reply.getUnconfirmedFloor()));
        }
        return reply;
    }

    /** A table that is landing another commit makes us help with it, since its sender may have died. */
    private TableReply untilServed(Target target, long ownStage, TableReply first, Supplier<TableReply> again) {
        int pauses = 0;
        int landings = 0;
        for (TableReply reply = first; ; reply = again.get()) {
            if (RefusalCodec.unlessRefused(reply).getPaused()) {
                waitOutPause(++pauses);
            } else if (reply.getLandingStage() != 0 && reply.getLandingStage() != ownStage) {
                helpLand(target, reply, ++landings);
            } else {
                return reply;
            }
        }
    }

    /** Each try is a log entry, so they grow further apart. */
    private static void waitOutPause(int tries) {
        if (tries > PAUSED_TRIES) {
            throw Failure.UNAVAILABLE.because("the table is being restored or replaced");
        }
        LockSupport.parkNanos(PAUSED_WAIT.multipliedBy(tries).toNanos());
    }

    private void helpLand(Target target, TableReply progress, int landings) {
        if (landings > MAX_LANDINGS) {
            throw Failure.UNAVAILABLE.because("the table is busy with large commits");
        }
        try {
            finish(target, progress);
        } catch (RequestException theirs) {
            throw Failure.UNAVAILABLE.because("the table is busy with a large commit", theirs);
        }
    }

    private TableReply finish(Target target, TableReply progress) {
        TableReply reply = progress;
        while (reply.getLandingStage() != 0) {
            reply = propose(command(target.toBuilder().clearName().build()).setAdvanceStage(reply.getLandingStage()));
        }
        return reply;
    }

    private TableReply propose(TableCommand.Builder command) {
        return Futures.await(send(command));
    }

    /** The shard's reply as it is, which may be a refusal or ask for more. */
    private CompletableFuture<TableReply> send(TableCommand.Builder command) {
        ByteString request =
                ShardSection.TABLES.address(command.setPolicy(policy).build().toByteString());
        if (request.size() > Groups.MAX_COMMAND_BYTES) {
            throw Failure.TOO_LARGE.because("the change has over 4 MB of schemas, properties and summaries");
        }
        return send(command.getTarget(), shard -> groups.propose(shard, request))
                .thenApply(reply -> {
                    if (reply.getCrowded()) {
                        crowded.accept(command.getTarget().getShard());
                    }
                    return reply;
                });
    }

    /** A table may be on a shard that is newer than this node's map, so that alone cannot call it absent. */
    private CompletableFuture<TableReply> send(Target target, IntFunction<CompletableFuture<ByteString>> toShard) {
        int shard = target.getShard();
        CompletableFuture<ByteString> reply = shard <= shardCount.known()
                ? toShard.apply(shard)
                : shardCount
                        .latest()
                        .thenCompose(count -> shard <= count
                                ? toShard.apply(shard)
                                : CompletableFuture.failedFuture(
                                        Failure.NO_SUCH_TABLE.because("Table does not exist")));
        return reply.thenApply(bytes -> StoredMessages.parse(TableReply.parser(), bytes));
    }
}
