package io.tallyhouse.catalog.client;

import static io.tallyhouse.catalog.client.shard.ShardClient.command;
import static io.tallyhouse.catalog.client.shard.ShardClient.query;
import static io.tallyhouse.catalog.client.shard.ShardClient.target;
import static io.tallyhouse.catalog.client.shard.ShardClient.wholeShard;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.tallyhouse.catalog.client.buffer.BufferPacker;
import io.tallyhouse.catalog.client.shard.ShardClient;
import io.tallyhouse.catalog.client.shard.ShardReply;
import io.tallyhouse.catalog.client.shard.ShardReply.Refused;
import io.tallyhouse.catalog.protocol.tables.Nothing;
import io.tallyhouse.catalog.protocol.tables.ObjectWrite;
import io.tallyhouse.catalog.protocol.tables.Queue;
import io.tallyhouse.catalog.protocol.tables.Survey;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.catalog.protocol.tables.TableObjects;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.catalog.Upkeep.Chore;
import io.tallyhouse.model.catalog.Upkeep.CompactionEnd;
import io.tallyhouse.model.catalog.Upkeep.CompactionStart;
import io.tallyhouse.model.catalog.Upkeep.Doomed;
import io.tallyhouse.model.catalog.Upkeep.Fence;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.upgrade.Change;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Hands out the shards' due work. */
public final class ShardUpkeep implements Upkeep {
    private record Turn(int shard, Queue queue) {}

    /** How a step of tidying left its shard. */
    public enum Step {
        NONE_DUE,
        /** What has fallen due since the round began can wait for the next survey, and share its steps. */
        CAUGHT_UP,
        MORE_DUE
    }

    /**
     * Tables that were due, in the order of their next steps. Going round them saves a read for each step.
     *
     * @param whole no other table was due
     */
    private record Round(List<Target> tables, int stepsLeft, boolean whole) {}

    private static final int ROUND_TABLES = 128;
    private static final int ROUND_STEPS = 32;
    private static final int STEP_TABLES = 16;

    private final ShardClient shards;
    private final BufferPacker packer;
    private final int stepRows;
    private final Duration longestPin;
    private final Map<Integer, Round> rounds = new ConcurrentHashMap<>();
    private final Map<Turn, Integer> lastTenants = new ConcurrentHashMap<>();
    private volatile DueListener listener = (_, _, _) -> {};

    public ShardUpkeep(ShardClient shards, BufferPacker packer, int stepRows, Duration longestPin) {
        this.packer = packer;
        this.stepRows = stepRows;
        this.shards = shards;
        this.longestPin = longestPin;
    }

    /** Does one small step of the upkeep that needs no worker. */
    public Step tidy(int shard) {
        Round round = rounds.remove(shard);
        if (round == null) {
            List<Target> due = due(shard, Queue.TIDY, ROUND_TABLES);
            if (due.isEmpty()) {
                return Step.NONE_DUE;
            }
            round = new Round(due, ROUND_STEPS, due.size() < ROUND_TABLES);
        }
        TableReply reply = shards.execute(command(wholeShard(shard))
                .setTidy(TableCommand.Tidy.newBuilder()
                        .addAllTables(Iterables.limit(round.tables(), STEP_TABLES))
                        .setBudget(stepRows)));
        passTurn(shard, Queue.TIDY, reply.getTablesList());
        List<Target> left = Stream.concat(
                        round.tables().stream().skip(reply.getTablesCount()), reply.getUnfinishedList().stream())
                .toList();
        if (!left.isEmpty() && round.stepsLeft() > 1) {
            rounds.put(shard, new Round(left, round.stepsLeft() - 1, round.whole()));
        }
        return left.isEmpty() && round.whole() ? Step.CAUGHT_UP : Step.MORE_DUE;
    }

    /** Also tells the listener of the chores that are due. */
    public Survey survey(int shard) {
        Survey survey = shards.read(query(wholeShard(shard)).setSurvey(Nothing.getDefaultInstance()))
                .getSurvey();
        for (Survey.Backlog backlog : survey.getBacklogsList()) {
            if (backlog.getTables() > 0 && backlog.getQueue() != Queue.TIDY) {
                listener.due(
                        Chore.valueOf(backlog.getQueue().name()), shard, Duration.ofMillis(backlog.getLongestWaitMs()));
            }
        }
        return survey;
    }

    @Override
    public void onDue(DueListener listener) {
        this.listener = listener;
        shards.onCrowded(shard -> listener.due(Chore.COMPACT_CROWDED, shard, Duration.ZERO));
    }

    @Override
    public List<TableId> claim(int shard, Chore chore, int limit, Duration lease) {
        Queue queue = Queue.valueOf(chore.name());
        List<Target> due = due(shard, queue, limit);
        if (due.isEmpty()) {
            return List.of();
        }
        passTurn(shard, queue, due);
        return ShardClient.ids(shards.execute(command(wholeShard(shard))
                        .setClaim(TableCommand.Claim.newBuilder()
                                .setQueue(queue)
                                .addAllTables(due)
                                .setLeaseMs(lease.toMillis())))
                .getTablesList());
    }

    @Override
    public List<Doomed> doomed(List<TableId> tables, int limitEach) {
        TableQuery.Doomed.Builder wanted = TableQuery.Doomed.newBuilder().setLimitEach(limitEach);
        tables.forEach(table -> wanted.addTables(target(table)));
        return shards.read(query(wholeShard(tables.getFirst().shard())).setDoomed(wanted)).getDoomedList().stream()
                .map(ShardUpkeep::decode)
                .toList();
    }

    @Override
    public void forget(List<Doomed> deleted, boolean last) {
        executeAll(Lists.transform(deleted, table -> forgetting(table, last)));
    }

    @Override
    public Fence raiseFence(TableId table, long sureTimeMs) {
        // Behind the fence, a pack that a rebuild has forgotten would pass for an orphan.
        packer.recoverPacks(table);
        TableCommand.Builder raise = command(target(table));
        var fence = shards.execute(
                        shards.has(Change.FENCE_BY_SURE_TIME)
                                ? raise.setRaiseFenceByWallMs(sureTimeMs)
                                : raise.setRaiseFence(Nothing.getDefaultInstance()))
                .getFence();
        return new Fence(fence.getBeforeWallMs(), fence.getLast());
    }

    @Override
    public List<String> unknownKeys(TableId table, List<String> keys) {
        TableQuery.Paths.Builder paths =
                TableQuery.Paths.newBuilder().addAllPaths(Lists.transform(keys, TablePaths::pathOfKey));
        return shards.read(query(target(table)).setUnknownPaths(paths)).getObjectsList().stream()
                .map(object -> TablePaths.key(table, object.getPath()))
                .toList();
    }

    @Override
    public void finishSweep(TableId table, Fence fence) {
        TableCommand.Builder finish = command(target(table));
        finish.getFinishSweepBuilder().setBeforeWallMs(fence.beforeMs()).setLast(fence.last());
        shards.execute(finish);
    }

    @Override
    public List<CompactionStart> beginCompaction(List<TableId> tables, Duration pinLease) {
        TableCommand.TakePin pin = TableCommand.TakePin.newBuilder()
                .setLeaseMs(pinLease.toMillis())
                .setLifeMs(longestPin.toMillis())
                .build();
        List<TableReply> replies = executeAll(
                Lists.transform(tables, table -> command(target(table)).setBeginCompaction(pin)));
        List<CompactionStart> starts = new ArrayList<>();
        Streams.forEachPair(tables.stream(), replies.stream(), (table, reply) -> {
            if (reply.hasHead()) {
                starts.add(new CompactionStart(
                        table,
                        reply.getHead(),
                        reply.hasPin() ? Optional.of(reply.getPin()) : Optional.empty(),
                        reply.hasWaiting() ? Optional.of(reply.getWaiting()) : Optional.empty()));
            }
        });
        return starts;
    }

    @Override
    public void finishCompaction(List<CompactionEnd> ends) {
        executeAll(Lists.transform(ends, ShardUpkeep::finishing));
    }

    @Override
    public boolean pack(TableId table, InstantSource clock) {
        return packer.pack(table, clock);
    }

    /** In one entry of the log. A table that is gone does not make the others fail. */
    private List<TableReply> executeAll(List<TableCommand.Builder> commands) {
        TableCommand.Several.Builder several = TableCommand.Several.newBuilder();
        commands.forEach(several::addCommands);
        List<TableReply> replies = shards.execute(
                        command(wholeShard(several.getCommands(0).getTarget().getShard()))
                                .setSeveral(several))
                .getRepliesList();
        for (TableReply reply : replies) {
            if (ShardReply.of(reply) instanceof Refused refused
                    && refused.exception().failure() != Failure.NO_SUCH_TABLE) {
                throw refused.exception();
            }
        }
        return replies;
    }

    private static TableCommand.Builder finishing(CompactionEnd end) {
        TableCommand.FinishCompaction.Builder finish =
                TableCommand.FinishCompaction.newBuilder().setThroughSnapshot(end.throughSnapshot());
        end.again().ifPresent(wait -> finish.setAgainMs(wait.toMillis()));
        end.pin().ifPresent(finish::setPin);
        end.narrowFilesLeft().ifPresent(finish::setNarrowFiles);
        end.waiting().ifPresent(finish::setWaiting);
        return command(target(end.table())).setFinishCompaction(finish);
    }

    private static Doomed decode(TableObjects doomed) {
        Target target = doomed.getTable();
        TableId table = new TableId(target.getTenant(), target.getShard(), target.getSerial());
        String prefix = table.keyPrefix();
        return new Doomed(
                table,
                doomed.getObjectsList().stream()
                        .map(object -> new ObjectVersion(prefix + object.getPath(), object.getWriteId()))
                        .toList());
    }

    private static TableCommand.Builder forgetting(Doomed deleted, boolean last) {
        TableCommand.Forget.Builder forget = TableCommand.Forget.newBuilder().setLast(last);
        for (ObjectVersion object : deleted.objects()) {
            forget.addObjects(ObjectWrite.newBuilder()
                    .setPath(TablePaths.pathOfKey(object.key()))
                    .setWriteId(object.writeId()));
        }
        return command(target(deleted.table())).setForget(forget);
    }

    private List<Target> due(int shard, Queue queue, int limit) {
        int afterTenant = lastTenants.getOrDefault(new Turn(shard, queue), 0);
        return shards.read(query(wholeShard(shard))
                        .setDue(TableQuery.Due.newBuilder()
                                .setQueue(queue)
                                .setAfterTenant(afterTenant)
                                .setLimit(limit)))
                .getTablesList();
    }

    private void passTurn(int shard, Queue queue, List<Target> served) {
        lastTenants.put(new Turn(shard, queue), served.getLast().getTenant());
    }
}
