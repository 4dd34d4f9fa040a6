package io.tallyhouse.catalog.client.shard;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.shard.ShardReply.Answered;
import io.tallyhouse.catalog.client.shard.ShardReply.Elsewhere;
import io.tallyhouse.catalog.client.shard.ShardReply.Landing;
import io.tallyhouse.catalog.client.shard.ShardReply.Outcome;
import io.tallyhouse.catalog.client.shard.ShardReply.Paused;
import io.tallyhouse.catalog.client.shard.ShardReply.Refused;
import io.tallyhouse.catalog.client.shard.ShardReply.Unconfirmed;
import io.tallyhouse.catalog.protocol.ShardSection;
import io.tallyhouse.catalog.protocol.Shares;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.TenantRefusals;
import io.tallyhouse.catalog.protocol.tables.Nothing;
import io.tallyhouse.catalog.protocol.tables.Policy;
import io.tallyhouse.catalog.protocol.tables.Share;
import io.tallyhouse.catalog.protocol.tables.SplitStep;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Steps;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.model.upgrade.Gate;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Sends commands and queries to table shards, and turns refusals into exceptions. */
public final class ShardClient implements Gate {
    /** How many large commits a request may wait behind before it is refused for now. */
    private static final int MAX_LANDINGS = 20;

    /** Clients give up after 30 s, and would then not know that their request changed nothing. */
    private static final Duration LONGEST_HELP = Duration.ofSeconds(20);

    private static final String BUSY = "the table is busy with a large commit";

    /** One is replicated while another is applied. More would keep the shard's other tables waiting. */
    private static final int STEPS_IN_FLIGHT = 2;

    /** Together, about 4 s. */
    private static final int PAUSED_TRIES = 28;

    private static final Duration PAUSED_WAIT = Duration.ofMillis(10);

    private static final int MAX_SLOWED_TABLES = 10_000;

    private record Stage(Target table, long id) {}

    private final Map<Stage, CompletableFuture<ShardReply>> helpersSteps = new ConcurrentHashMap<>();
    private final Cache<TableId, Boolean> slowed = Caffeine.newBuilder()
            .maximumSize(MAX_SLOWED_TABLES)
            .expireAfterWrite(Duration.ofMinutes(1))
            .build();
    private final Groups groups;
    private final ShardCount shardCount;
    private final Map<Level, Policy> policies;
    private final TableFinder finder;
    private volatile IntConsumer crowded = _ -> {};
    private volatile IntToLongFunction reachedQuota = _ -> 0;
    private volatile Predicate<TableId> wasDropped = _ -> false;

    public ShardClient(Groups groups, ShardCount shardCount, Settings settings) {
        this.groups = groups;
        this.shardCount = shardCount;
        this.finder = new TableFinder(this, groups, shardCount);
        Policy policy = Policy.newBuilder()
                .setKeyLifetimeMs(settings.get(TableSettings.REQUEST_KEY).toMillis())
                .setOrphanGraceMs(settings.get(TableSettings.ORPHAN_GRACE).toMillis())
                .setHoldMs(settings.get(TableSettings.HOLD).toMillis())
                .setBufferBytes(settings.get(TableSettings.BUFFER_BYTES))
                .setPackAfterMs(settings.get(TableSettings.PACK_AFTER).toMillis())
                .setRepackAfterMs(settings.get(TableSettings.REPACK_AFTER).toMillis())
                .build();
        this.policies = Maps.toMap(
                List.of(Level.values()),
                level -> policy.toBuilder().setRules(level.rules()).build());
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

    @Override
    public Level level() {
        return groups.level();
    }

    public void enforce(IntToLongFunction reachedQuotaBytes) {
        reachedQuota = reachedQuotaBytes;
    }

    /** Those that have refused a commit from this node in the last minute, because their upkeep is behind. */
    public long slowedTables() {
        slowed.cleanUp();
        return slowed.estimatedSize();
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

    /** By this node's map, which is a hint. */
    public int shardOf(TableId table) {
        return shardCount.splits().shardOf(table);
    }

    /** Makes a request about a tenant go to the one shard that has this table. */
    public Target whereTableIs(TableId table) {
        return target(table).toBuilder().setWhereTableIs(has(Change.SPLITS)).build();
    }

    /** The replies of all the shards that have tables whose UUIDs have this number. */
    public List<TableReply> askFamily(int family, IntFunction<TableReply> askShard) {
        return finder.askFamily(family, askShard);
    }

    public Share share(int shard) {
        return read(query(wholeShard(shard)).setShare(Nothing.getDefaultInstance()))
                .getShare();
    }

    Share take(int shard, SplitStep.Builder step) {
        return execute(command(wholeShard(shard)).setSplit(step)).getShare();
    }

    public TableReply execute(TableCommand.Builder command) {
        return seeThrough(command, propose(command)).answer();
    }

    /** Sends the command now. What it returns waits for the answer, as {@link #execute} does. */
    public Supplier<TableReply> begin(TableCommand.Builder command) {
        CompletableFuture<ShardReply> first = Steps.now(() -> send(firstShard(command), command));
        return () -> seeThrough(command, followDetours(command, Futures.await(first)))
                .answer();
    }

    /** As {@link #execute}, which blocks only if the shard's first reply is not its last. */
    public CompletableFuture<Outcome> submit(TableCommand.Builder command, Steps steps) {
        return Steps.now(() -> send(firstShard(command), command))
                .thenCompose(reply -> steps.run(
                        !(reply instanceof Outcome || reply instanceof Refused),
                        () -> seeThrough(command, followDetours(command, reply))));
    }

    public TableReply read(TableQuery.Builder query) {
        ByteString request =
                ShardSection.TABLES.address(query.setPolicy(policy()).build().toByteString());
        Supplier<ShardReply> ask = () -> ask(query, request);
        return untilServed(query.getTarget(), 0, ask.get(), ask).answer();
    }

    private ShardReply ask(TableQuery.Builder query, ByteString request) {
        Target target = query.getTarget();
        Optional<Target> table = Shares.isForOneTable(query) ? Optional.of(target) : Optional.empty();
        IntFunction<ShardReply> askShard =
                shard -> ShardReply.of(shard, Futures.await(send(target, () -> groups.query(shard, request))));
        while (true) {
            ShardReply reply = finder.follow(table, askShard.apply(firstShard(query)), askShard);
            if (!(reply instanceof Unconfirmed)) {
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
    private Outcome seeThrough(TableCommand.Builder command, ShardReply first) {
        ShardReply reply = untilServed(
                command.getTarget(),
                command.getLand().getStage(),
                confirmIfAsked(command, first),
                () -> confirmIfAsked(command, propose(command)));
        try {
            reply = finish(command.getTarget(), reply, 2 * command.getLand().getParts() - 1);
        } catch (RequestException lost) {
            throw Failure.UNKNOWN.because("the commit has begun to land, but its outcome is unknown", lost);
        }
        return switch (reply) {
            case Outcome outcome -> outcome;
            case Refused refused -> throw refused.exception();
            case Landing _, Paused _, Unconfirmed _, Elsewhere _ ->
                throw new IllegalStateException("a stage ended in " + reply);
        };
    }

    private ShardReply confirmIfAsked(TableCommand.Builder command, ShardReply first) {
        ShardReply reply = first;
        while (reply instanceof Unconfirmed(long floor)) {
            if (wasDropped.test(id(command.getTarget()))) {
                throw Failure.NO_SUCH_TABLE.because("Table does not exist: it has been dropped");
            }
            reply = propose(command.setConfirmedFloor(floor));
        }
        return reply;
    }

    /** A table that is landing another commit makes us help with it, since its sender may have died. */
    private ShardReply untilServed(Target target, long ownStage, ShardReply first, Supplier<ShardReply> again) {
        int pauses = 0;
        int landings = 0;
        for (ShardReply reply = first; ; reply = again.get()) {
            switch (reply) {
                case Refused refused -> throw refused.exception();
                case Paused _ -> waitOutPause(++pauses);
                case Landing(long stage) when stage != ownStage -> helpLand(target, stage, ++landings);
                default -> {
                    return reply;
                }
            }
        }
    }

    /** Each try is a log entry, so they grow further apart. */
    private static void waitOutPause(int tries) {
        if (tries > PAUSED_TRIES) {
            throw Failure.UNAVAILABLE.because(
                    "the table is being restored or replaced, or waits for a split or a backup");
        }
        LockSupport.parkNanos(PAUSED_WAIT.multipliedBy(tries).toNanos());
    }

    /** Helpers share each step. If each sent its own, a crowd of them would hold the shard for seconds at a time. */
    private void helpLand(Target target, long stage, int landings) {
        if (landings > MAX_LANDINGS) {
            throw Failure.UNAVAILABLE.because("the table is busy with large commits");
        }
        Stopwatch helped = Stopwatch.createStarted();
        try {
            while (helped.elapsed().compareTo(LONGEST_HELP) < 0) {
                if (!(sharedStep(new Stage(target.toBuilder().clearName().build(), stage)) instanceof Landing)) {
                    return;
                }
            }
        } catch (RequestException failed) {
            throw Failure.UNAVAILABLE.because(BUSY, failed);
        }
        throw Failure.UNAVAILABLE.because(BUSY);
    }

    private ShardReply sharedStep(Stage stage) {
        TableCommand.Builder advance = command(stage.table()).setAdvanceStage(stage.id());
        CompletableFuture<ShardReply> sent =
                helpersSteps.computeIfAbsent(stage, _ -> send(shardOf(stage.table()), advance));
        try {
            return followDetours(advance, Futures.await(sent));
        } finally {
            helpersSteps.remove(stage, sent);
        }
    }

    /** @param stepsLeft as many as are known to be needed, which need not wait for each other's replies */
    private ShardReply finish(Target target, ShardReply progress, int stepsLeft) {
        Target byId = target.toBuilder().clearName().build();
        Queue<CompletableFuture<ShardReply>> sent = new ArrayDeque<>();
        ShardReply reply = progress;
        for (int left = stepsLeft; reply instanceof Landing(long stage); left--) {
            while (sent.size() < Math.clamp(left, 1, STEPS_IN_FLIGHT)) {
                sent.add(send(shardOf(byId), command(byId).setAdvanceStage(stage)));
            }
            reply = followDetours(command(byId).setAdvanceStage(stage), Futures.await(sent.remove()));
        }
        return reply;
    }

    private Policy policy() {
        return requireNonNull(policies.get(level()));
    }

    private ShardReply propose(TableCommand.Builder command) {
        return followDetours(command, Futures.await(send(firstShard(command), command)));
    }

    private ShardReply followDetours(TableCommand.Builder command, ShardReply first) {
        if (!(first instanceof Elsewhere)) {
            return first;
        }
        Optional<Target> table =
                Shares.isForOneTable(command) ? Optional.of(command.getTarget()) : onlyTableOf(command);
        ShardReply reply = finder.follow(table, first, shard -> Futures.await(send(shard, command)));
        return reply instanceof Elsewhere && command.hasSeveral() ? oneByOne(command) : reply;
    }

    private static Optional<Target> onlyTableOf(TableCommand.Builder command) {
        return command.getSeveral().getCommandsCount() == 1
                ? Optional.of(command.getSeveral().getCommands(0).getTarget())
                : Optional.empty();
    }

    /** For tables that a split has parted since they were put together. */
    private ShardReply oneByOne(TableCommand.Builder several) {
        TableReply.Builder all = TableReply.newBuilder();
        for (TableCommand each : several.getSeveral().getCommandsList()) {
            try {
                all.addAllReplies(execute(several.clone()
                                .setSeveral(TableCommand.Several.newBuilder().addCommands(each)))
                        .getRepliesList());
            } catch (RequestException failed) {
                throw all.getRepliesCount() == 0
                        ? failed
                        : Failure.UNKNOWN.because("only some of the commands were answered", failed);
            }
        }
        return new Answered(all.build());
    }

    private int firstShard(TableCommand.Builder command) {
        if (command.getSeveral().getCommandsCount() > 0) {
            return shardOf(command.getSeveral().getCommands(0).getTarget());
        }
        return Shares.isForOneTable(command)
                ? shardOf(command.getTarget())
                : command.getTarget().getShard();
    }

    private int firstShard(TableQuery.Builder query) {
        if (query.getDoomed().getTablesCount() > 0) {
            return shardOf(query.getDoomed().getTables(0));
        }
        return Shares.isForOneTable(query)
                ? shardOf(query.getTarget())
                : query.getTarget().getShard();
    }

    private int shardOf(Target table) {
        return shardCount.splits().shardOf(table.getTenant(), table.getShard(), table.getSerial());
    }

    /** The shard's reply as it is, which may be a refusal or ask for more. */
    private CompletableFuture<ShardReply> send(int shard, TableCommand.Builder command) {
        if (command.hasLand() && !has(Change.ACTORS)) {
            command.getLandBuilder().getHeaderBuilder().clearActor();
        }
        long quotaBytes =
                command.hasLand() ? reachedQuota.applyAsLong(command.getTarget().getTenant()) : 0;
        if (quotaBytes > 0 && has(Change.QUOTAS)) {
            command.getLandBuilder().getHeaderBuilder().setReachedQuotaBytes(quotaBytes);
        }
        ByteString request =
                ShardSection.TABLES.address(command.setPolicy(policy()).build().toByteString());
        if (request.size() > Groups.MAX_COMMAND_BYTES) {
            throw Failure.TOO_LARGE.because("the change has over 4 MB of schemas, properties and summaries");
        }
        return send(command.getTarget(), () -> groups.propose(shard, request)).thenApply(reply -> {
            if (reply.hasRefusal() && reply.getRefusal().getMessage().equals(TenantRefusals.CLEANUP_IS_BEHIND)) {
                slowed.put(id(command.getTarget()), true);
            }
            if (reply.getCrowded()) {
                crowded.accept(shard);
            }
            return ShardReply.of(shard, reply);
        });
    }

    /** A table may be on a shard that is newer than this node's map, so that alone cannot call it absent. */
    private CompletableFuture<TableReply> send(Target target, Supplier<CompletableFuture<ByteString>> toShard) {
        int shard = target.getShard();
        CompletableFuture<ByteString> reply = shard <= shardCount.known()
                ? toShard.get()
                : shardCount
                        .latest()
                        .thenCompose(count -> shard <= count
                                ? toShard.get()
                                : CompletableFuture.failedFuture(
                                        Failure.NO_SUCH_TABLE.because("Table does not exist")));
        return reply.thenApply(bytes -> StoredMessages.parse(TableReply.parser(), bytes));
    }
}
