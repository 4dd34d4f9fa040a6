package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.ShardClient.command;
import static io.tallyhouse.catalog.table.ShardClient.query;
import static io.tallyhouse.catalog.table.ShardClient.target;
import static io.tallyhouse.catalog.table.ShardClient.wholeShard;

import com.google.common.collect.Lists;
import io.tallyhouse.catalog.table.proto.Nothing;
import io.tallyhouse.catalog.table.proto.ObjectWrite;
import io.tallyhouse.catalog.table.proto.Queue;
import io.tallyhouse.catalog.table.proto.Survey;
import io.tallyhouse.catalog.table.proto.TableCommand;
import io.tallyhouse.catalog.table.proto.TableQuery;
import io.tallyhouse.catalog.table.proto.TableReply;
import io.tallyhouse.catalog.table.proto.Target;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.store.ObjectVersion;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/** Hands out the shards' due work. */
final class ShardUpkeep implements Upkeep {
    private record Turn(int shard, Queue queue) {}

    /** Tables that were due, in the order of their next steps. Going round them saves a read for each step. */
    private record Round(List<Target> tables, int stepsLeft) {}

    private static final int ROUND_TABLES = 16;
    private static final int ROUND_STEPS = 32;

    private final ShardClient shards;
    private final int stepRows;
    private final Map<Integer, Round> rounds = new ConcurrentHashMap<>();
    private final Map<Turn, Integer> lastTenants = new ConcurrentHashMap<>();

    private volatile ObjIntConsumer<Chore> listener = (_, _) -> {};

    ShardUpkeep(ShardClient shards, int stepRows) {
        this.stepRows = stepRows;
        this.shards = shards;
    }

    /** Does one small step of the upkeep that needs no worker, and says whether there was any to do. */
    boolean tidy(int shard) {
        Round round = rounds.remove(shard);
        if (round == null) {
            round = new Round(due(shard, Queue.TIDY, ROUND_TABLES), ROUND_STEPS);
            if (round.tables().isEmpty()) {
                return false;
            }
            passTurn(shard, Queue.TIDY, round.tables());
        }
        TableReply reply = shards.execute(command(wholeShard(shard))
                .setTidy(TableCommand.Tidy.newBuilder()
                        .addAllTables(round.tables())
                        .setBudget(stepRows)));
        List<Target> left = Stream.concat(
                        round.tables().stream().skip(reply.getTablesCount()), reply.getUnfinishedList().stream())
                .toList();
        if (!left.isEmpty() && round.stepsLeft() > 1) {
            rounds.put(shard, new Round(left, round.stepsLeft() - 1));
        }
        return true;
    }

    /** Also tells the listener of the chores that are due. */
    Survey survey(int shard) {
        Survey survey = shards.read(query(wholeShard(shard)).setSurvey(Nothing.getDefaultInstance()))
                .getSurvey();
        for (Survey.Backlog backlog : survey.getBacklogsList()) {
            if (backlog.getTables() > 0 && backlog.getQueue() != Queue.TIDY) {
                listener.accept(Chore.valueOf(backlog.getQueue().name()), shard);
            }
        }
        return survey;
    }

    @Override
    public void onDue(ObjIntConsumer<Chore> listener) {
        this.listener = listener;
        shards.onCrowded(shard -> listener.accept(Chore.COMPACT_CROWDED, shard));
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
    public List<ObjectVersion> doomed(TableId table, int limit) {
        return shards.read(query(target(table)).setDoomed(limit)).getObjectsList().stream()
                .map(object -> new ObjectVersion(TablePaths.key(table, object.getPath()), object.getWriteId()))
                .toList();
    }

    @Override
    public void forget(TableId table, List<ObjectVersion> deleted, boolean last) {
        // Small commands, since commits wait behind each. An empty list still ends the chore.
        List<List<ObjectVersion>> batches =
                deleted.isEmpty() ? List.of(deleted) : Lists.partition(deleted, Math.ceilDiv(stepRows, 2));
        for (int index = 0; index < batches.size(); index++) {
            List<ObjectVersion> batch = batches.get(index);
            TableCommand.Forget.Builder forget =
                    TableCommand.Forget.newBuilder().setLast(last && index == batches.size() - 1);
            batch.forEach(object -> forget.addObjects(ObjectWrite.newBuilder()
                    .setPath(TablePaths.pathOfKey(object.key()))
                    .setWriteId(object.writeId())));
            shards.execute(command(target(table)).setForget(forget));
        }
    }

    @Override
    public Fence raiseFence(TableId table) {
        var fence = shards.execute(command(target(table)).setRaiseFence(Nothing.getDefaultInstance()))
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
    public void finishCompaction(TableId table, long throughSnapshot, Optional<Duration> again, OptionalLong pin) {
        TableCommand.FinishCompaction.Builder finish =
                TableCommand.FinishCompaction.newBuilder().setThroughSnapshot(throughSnapshot);
        again.ifPresent(wait -> finish.setAgainMs(wait.toMillis()));
        pin.ifPresent(finish::setPin);
        shards.execute(command(target(table)).setFinishCompaction(finish));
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
