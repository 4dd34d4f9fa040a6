package io.tallyhouse.simulation.clients;

import com.google.common.reflect.Reflection;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.client.shard.ShardClient;
import io.tallyhouse.catalog.client.shard.SplitDriver;
import io.tallyhouse.catalog.client.shard.TableLifecycle;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.simulation.cluster.SimulatedCluster;
import io.tallyhouse.simulation.cluster.SimulatedGateway;
import io.tallyhouse.simulation.world.Chance;
import io.tallyhouse.simulation.world.World;
import java.lang.reflect.InvocationTargetException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SortOrder;

/** The clients and workers of one run, and the tables that they share. */
public final class SimulatedWorkload {
    private static final int RIVALS = 2;
    private static final List<DefinitionChange> DEFINITIONS = Stream.of("1", "2", "5")
            .map(kept -> Definitions.first(
                    NumberedRows.SCHEMA,
                    PartitionSpec.unpartitioned(),
                    SortOrder.unsorted(),
                    Map.of("history.expire.max-snapshots-to-keep", kept)))
            .toList();

    private final World world;
    private final Chance chance;
    private final SimulatedCluster cluster;
    private final MemoryObjectStore objects;
    private final FailingStore store;
    private final SimulatedSplits splits;
    private final List<TableRecord> tables = new ArrayList<>();
    private final List<CompletableFuture<Void>> clients = new ArrayList<>();
    private long lastSerial;
    private boolean stopping;

    public SimulatedWorkload(World world, SimulatedCluster cluster) {
        this.world = world;
        this.chance = world.chance();
        this.cluster = cluster;
        this.objects = new MemoryObjectStore(() -> Instant.ofEpochMilli(world.wallTimeMs()));
        this.store = new FailingStore(world, objects);
        this.splits = new SimulatedSplits(world, cluster);
    }

    public void start() {
        TableLifecycle lifecycle = connect().lifecycle();
        clients.add(repeat(() -> !stopping, 100, 1_000, () -> createOrDrop(lifecycle)));
        if (hasSplits()) {
            startSplitting();
        }
        double longestPauseMs = chance.pick(List.of(400, 1_200));
        boolean hasLargeCommits = chance.oneIn(5);
        for (int count = 0; count < 3; count++) {
            SimulatedWriter writer = newWriter();
            if (hasLargeCommits && count > 0) {
                writer.planLargeCommit();
            }
            clients.add(repeat(() -> !stopping, 30, longestPauseMs, () -> withTable(writer::step)));
        }
        for (int count = 0; count < 2; count++) {
            TableShards read = connect();
            SimulatedReader reader = new SimulatedReader(world, read.catalog(), objects, read.files());
            clients.add(repeat(() -> !stopping, 20, 600, () -> withTable(reader::step)));
            SimulatedWorker worker = new SimulatedWorker(world, connect());
            repeat(() -> true, 100, 1_500, worker::step);
            // A pin that compaction fails to release must lapse within the run.
            TableShards compacted = connect(Map.of("pin.max-seconds", "6"));
            SimulatedCompactor compactor = new SimulatedCompactor(world, compacted.catalog(), compacted.files());
            clients.add(repeat(() -> !stopping, 300, 3_000, () -> withTable(compactor::step)));
        }
    }

    private boolean hasSplits() {
        return cluster.families() < cluster.shards();
    }

    /** Two drivers race, as when the root group has a new leader and the old one has not noticed. */
    private void startSplitting() {
        world.spawn(() -> {
            world.sleep(chance.nanos(1_000, 6_000));
            repeat(() -> !stopping, 500, 5_000, splits::planOne);
        });
        for (int count = 0; count < 2; count++) {
            SplitDriver driver =
                    new SplitDriver(new ShardClient(stalling(gateway()), splits.view(), cluster.settings()));
            repeat(() -> true, 10, 1_000, () -> splits.drive(driver));
            repeat(() -> true, 100, 2_000, () -> driver.discard(1 + chance.below(cluster.shards())));
        }
        // The usual writers would seldom come between a page and the handover.
        SimulatedWriter hasty = newWriter();
        clients.add(repeat(() -> !stopping, 1, 30, () -> {
            if (splits.areCopying()) {
                withTable(hasty::appendAndRead);
            }
        }));
    }

    /** Blocks until the clients have their last answers. The workers go on. */
    public void stop() {
        stopping = true;
        store.heal();
        clients.forEach(world::await);
    }

    /** Blocks until each table has taken a commit, and the store holds exactly the files of the retained snapshots. */
    public void checkEnd() {
        TableShards shards = connect();
        SimulatedWriter writer = new SimulatedWriter(world, shards.catalog(), store, objects, cluster.settings());
        untilTrue(splits::areDone);
        for (TableRecord table : tables) {
            untilTrue(() -> table.dropSent ? drop(shards.lifecycle(), table) : writer.append(table));
        }
        for (TableRecord table : tables) {
            untilTrue(() -> holdsOnlyWhatItNeeds(shards, table));
            table.checkListings();
            if (splits.hasMoved(table.ref.id())) {
                world.count("moved tables");
            }
        }
    }

    /**
     * A large commit lands within milliseconds, which the usual writers hardly ever hit. So some runs end with
     * one beside writers that never rest, and that read each snapshot before it expires. Blocks until that has been checked.
     */
    public void raceALargeCommit() {
        if (!chance.oneIn(4) || live().isEmpty()) {
            return;
        }
        TableRecord table = chance.pick(live());
        SimulatedWriter writer = newWriter();
        CompletableFuture<Void> large = world.spawn(() -> untilTrue(() -> writer.appendLarge(table)));
        Stream.generate(this::newWriter)
                .limit(RIVALS)
                .map(rival -> repeat(() -> !large.isDone(), 0.1, 2, () -> rival.appendAndRead(table)))
                .toList()
                .forEach(world::await);
        world.await(large);
        checkEnd();
    }

    private SimulatedWriter newWriter() {
        return new SimulatedWriter(world, connect().catalog(), store, objects, cluster.settings());
    }

    private boolean holdsOnlyWhatItNeeds(TableShards shards, TableRecord table) {
        Tables catalog = shards.catalog().tables();
        Set<String> needed = new TreeSet<>();
        long floor = 0;
        if (!table.dropped) {
            Head head = table.readHead(catalog);
            floor = head.getFloor();
            LongStream.rangeClosed(head.getFloor(), head.getSnapshotId())
                    .forEach(snapshotId -> needed.addAll(table.readFiles(catalog, snapshotId)));
        }
        List<String> stored = new ArrayList<>();
        long packedBytes = 0;
        for (StoredObject object : objects.list(table.ref.id().keyPrefix(), "", Integer.MAX_VALUE)) {
            String path = TablePaths.pathOfKey(object.key());
            if (path.startsWith(RenderedObjects.DIRECTORY)) {
                packedBytes += object.size() - indexBytes(object);
            } else {
                stored.add(path);
            }
        }
        List<String> attached = needed.stream().filter(table::isAttached).toList();
        attached.forEach(needed::remove);
        world.require(
                stored.containsAll(needed),
                () -> "a retained snapshot lost a file: %s of %s are left".formatted(stored, needed));
        List<String> garbage =
                stored.stream().filter(path -> !needed.contains(path)).toList();
        world.note("table " + table.ref.id().serial() + " still has the garbage " + garbage);
        // Reading takes time, in which the oldest snapshot may expire.
        world.require(
                table.attachedAreWhole(shards.files(), attached)
                        || table.readHead(catalog).getFloor() > floor,
                () -> "a retained snapshot lost an attached file among " + attached);
        // In the end the buffer is empty, and the packs hold each of these files once and nothing else.
        return garbage.isEmpty()
                && packedBytes
                        == table.rowsIn(attached).stream()
                                .mapToLong(row -> NumberedRows.fileOf(row).length)
                                .sum();
    }

    /** A pack that replaces another has a dot in its name, and ends with an index and the index's length. */
    private int indexBytes(StoredObject pack) {
        if (!pack.key().contains(".")) {
            return 0;
        }
        byte[] content = store.contentOf(pack.key());
        return Integer.BYTES + ByteBuffer.wrap(content).getInt(content.length - Integer.BYTES);
    }

    private void createOrDrop(TableLifecycle lifecycle) {
        List<TableRecord> live = live();
        if (live.size() < (hasSplits() ? 4 : 2)) {
            TableId id = new TableId(
                    1,
                    1 + chance.below(cluster.families()),
                    hasSplits() ? chance.anyLong() & TableId.MAX_SERIAL : ++lastSerial);
            TableName name = TableName.newBuilder()
                    .addNamespace("simulated")
                    .setName("t" + id.serial())
                    .build();
            lifecycle.create(
                    id,
                    Optional.of(name),
                    false,
                    chance.pick(DEFINITIONS),
                    lifecycle.naming(id).logTimeMs() + 2_000);
            tables.add(new TableRecord(world, store, new TableRef(id, name)));
        } else if (chance.oneIn(30)) {
            drop(lifecycle, chance.pick(live));
        }
    }

    private boolean drop(TableLifecycle lifecycle, TableRecord table) {
        TableLifecycle.Naming naming = lifecycle.naming(table.ref.id());
        if (naming.name().isPresent()) {
            world.require(!table.dropped, () -> "a dropped table reappeared");
            table.dropSent = true;
            lifecycle.drop(table.ref.id(), naming.version(), naming.logTimeMs() + 2_000, OptionalLong.empty());
            world.count("drops");
        }
        world.require(table.dropSent, () -> "a table vanished");
        table.dropped = true;
        return true;
    }

    private void withTable(Consumer<TableRecord> step) {
        List<TableRecord> choices = chance.oneIn(20) ? tables : live();
        if (choices.isEmpty()) {
            return;
        }
        TableRecord table = chance.pick(choices);
        try {
            step.accept(table);
        } catch (RequestException failed) {
            world.require(failed.failure() != Failure.NO_SUCH_TABLE || table.dropSent, () -> "a table vanished");
            throw failed;
        }
    }

    private List<TableRecord> live() {
        return tables.stream().filter(table -> !table.dropped).toList();
    }

    private TableShards connect() {
        return connect(Map.of());
    }

    private TableShards connect(Map<String, String> ownSettings) {
        Map<String, String> settings = new HashMap<>(cluster.settings().given());
        settings.putAll(ownSettings);
        return new TableShards(gateway(), splits.view(), store, new Settings(settings), () -> chance.oneIn(2));
    }

    private Groups gateway() {
        return new SimulatedGateway(
                world, cluster, chance.pick(cluster.machines()), Duration.ofNanos(chance.nanos(500, 8_000)));
    }

    /** Without stalls between its steps, hardly a commit or a fault would come in the middle of a split. */
    private Groups stalling(Groups gateway) {
        return Reflection.newProxy(Groups.class, (_, method, arguments) -> {
            if (method.getName().equals("propose")) {
                world.sleep(chance.nanos(2, 400));
            }
            try {
                return method.invoke(gateway, arguments);
            } catch (InvocationTargetException failed) {
                throw failed.getCause();
            }
        });
    }

    private void untilTrue(BooleanSupplier step) {
        while (!attempt(step)) {
            world.sleep(chance.nanos(500, 1_000));
        }
    }

    private CompletableFuture<Void> repeat(
            BooleanSupplier wanted, double leastPauseMs, double mostPauseMs, Runnable step) {
        return world.spawn(() -> {
            while (wanted.getAsBoolean()) {
                attempt(() -> {
                    step.run();
                    return true;
                });
                world.sleep(chance.nanos(leastPauseMs, mostPauseMs));
            }
        });
    }

    private boolean attempt(BooleanSupplier step) {
        try {
            return step.getAsBoolean();
        } catch (RequestException failed) {
            world.count("requests failed as " + failed.failure());
            return false;
        }
    }
}
