package io.tallyhouse.simulation.cluster;

import com.google.protobuf.TextFormat;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.client.shard.TableLifecycle;
import io.tallyhouse.catalog.machine.ShardMachine;
import io.tallyhouse.catalog.machine.dispatch.TableMachine;
import io.tallyhouse.catalog.machine.home.HomeMachine;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.Replicas;
import io.tallyhouse.replication.replica.Probes;
import io.tallyhouse.replication.wire.Probe;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.simulation.world.Chance;
import io.tallyhouse.simulation.world.World;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The machines, and which of them should hold each shard. The seed draws the shards and a spare machine. */
public final class SimulatedCluster {
    private final World world;
    private final List<SimulatedMachine> machines = new ArrayList<>();
    private final SortedMap<Integer, List<String>> placement = new TreeMap<>();
    private final Map<Integer, Agreement> agreements = new HashMap<>();
    private final SimulatedNetwork network;
    private final Logs logs;
    private final Settings settings;
    private final int replicas;
    private final int families;

    public SimulatedCluster(World world, int replicas, Map<String, String> settings) {
        this(world, replicas, 0, settings);
    }

    /** @param spareShards have no tables until a split gives them some */
    public SimulatedCluster(World world, int replicas, int spareShards, Map<String, String> settings) {
        Chance chance = world.chance();
        this.world = world;
        this.logs = new Logs(world);
        this.network = new SimulatedNetwork(world, machines);
        this.settings = new Settings(settings);
        this.replicas = replicas;
        int size = replicas + chance.below(2);
        for (int index = 0; index < size; index++) {
            machines.add(new SimulatedMachine(Character.toString('a' + index), this, world));
        }
        this.families = 1 + chance.below(2);
        for (int shard = families + spareShards; shard >= 1; shard--) {
            int first = shard - 1;
            placement.put(
                    shard,
                    IntStream.range(first, first + replicas)
                            .mapToObj(index -> machines.get(index % size).id())
                            .toList());
            agreements.put(shard, new Agreement(world, shard));
        }
        world.note("placement " + placement + ", " + new TreeMap<>(settings));
    }

    public List<SimulatedMachine> machines() {
        return machines;
    }

    public int shards() {
        return placement.size();
    }

    /** The shards whose numbers are in UUIDs. */
    public int families() {
        return families;
    }

    public Settings settings() {
        return settings;
    }

    Agreement agreement(int shard) {
        return agreements.get(shard);
    }

    /** Blocks. */
    public void awaitHealthy() {
        while (!isHealthy()) {
            world.sleep(Duration.ofMillis(200).toNanos());
        }
    }

    /** Whether every shard has all its replicas, by what an operator can see. Blocks. */
    boolean isHealthy() {
        return placement.keySet().stream().allMatch(this::isHealthy);
    }

    boolean isHealthy(int shard) {
        return status(shard)
                .filter(status -> status.healthy()
                        && status.voters().size() == members(shard).size()
                        && Set.copyOf(status.voters()).equals(Set.copyOf(members(shard))))
                .isPresent();
    }

    /** Puts each replica's account of itself into the trace. */
    public void noteStandings() {
        List<String> nodes = machines.stream().map(SimulatedMachine::id).toList();
        for (int shard : placement.keySet()) {
            Probes.ask(
                            machines.getFirst().endpoint(),
                            nodes,
                            Probe.newBuilder().setGroup(shard).build())
                    .thenAccept(answers -> answers.forEach(answer -> world.note("shard " + shard + ": "
                            + TextFormat.printer().emittingSingleLine(true).printToString(answer))));
        }
    }

    /** Blocks. */
    Optional<Replicas.Status> status(int shard) {
        try {
            return world.await(
                    world.chance().pick(machines).ask(node -> node.replicas().status(shard), Duration.ofSeconds(1)));
        } catch (RequestException noAnswer) {
            return Optional.empty();
        }
    }

    /** What the machines report of a shard. */
    List<Stoppage> stoppages(int shard) {
        return machines.stream()
                .flatMap(machine -> machine.stoppages().stream())
                .filter(stoppage -> stoppage.part().equals("shard " + shard))
                .toList();
    }

    /** A client that sends bare commands and reads, first through {@code node}. Its calls block. */
    TableLifecycle client(SimulatedMachine node) {
        return tables(node).lifecycle();
    }

    TableShards tables(SimulatedMachine node) {
        Groups gateway = new SimulatedGateway(world, this, node, Duration.ofSeconds(5));
        return new TableShards(gateway, this::shards, new MemoryObjectStore(InstantSource.system()), settings);
    }

    public int replicas() {
        return replicas;
    }

    List<String> members(int shard) {
        return placement.get(shard);
    }

    void setMembers(int shard, List<String> members) {
        world.note("place shard " + shard + " on " + members);
        placement.put(shard, members);
        machines.forEach(SimulatedMachine::followPlacement);
    }

    void place(String node, Replicas local) {
        placement.forEach((shard, members) -> {
            if (members.contains(node)) {
                local.host(
                        shard,
                        members,
                        agreement(shard).watching(new ShardMachine(new TableMachine(), new HomeMachine())));
            } else {
                local.route(shard, members);
                local.retire(shard);
            }
        });
    }

    SimulatedNetwork network() {
        return network;
    }

    Logs logs() {
        return logs;
    }
}
