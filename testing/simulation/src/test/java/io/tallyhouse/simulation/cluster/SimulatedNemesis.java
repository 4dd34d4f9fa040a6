package io.tallyhouse.simulation.cluster;

import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.model.TableId;
import io.tallyhouse.simulation.disk.Drive;
import io.tallyhouse.simulation.world.Chance;
import io.tallyhouse.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Strikes faults, which overlap freely but for one rule: at most a minority of a shard's disks have lost data that
 * they have not made up for. It learns that as an operator would, from the shards' health.
 */
public final class SimulatedNemesis {
    private static final Duration OPERATOR_DELAY = Duration.ofSeconds(10);
    private static final TableId ANY_TABLE = new TableId(1, 1, 1);

    private final World world;
    private final Chance chance;
    private final SimulatedCluster cluster;
    private final Mover mover;
    private final SimulatedMachine badClock;
    private final Set<SimulatedMachine> lostData = new LinkedHashSet<>();
    private final Set<SimulatedMachine> rebooted = new LinkedHashSet<>();
    /** Losses and reboots. */
    private long losses;

    private boolean striking = true;

    public SimulatedNemesis(World world, SimulatedCluster cluster) {
        this.world = world;
        this.chance = world.chance();
        this.cluster = cluster;
        this.mover = new Mover(world, cluster);
        this.badClock = chance.pick(cluster.machines());
    }

    /** Starts the machines, strikes for this long, and then mends everything but the data. Blocks. */
    public void strikeFor(Duration duration) {
        List<SimulatedFault> faults = new ArrayList<>(List.of(chance.pick(List.of(SimulatedFault.values()))));
        Stream.of(SimulatedFault.values()).filter(_ -> chance.oneIn(2)).forEach(faults::add);
        double longestGapMs = chance.pick(List.of(700, 2_000, 5_000));
        cluster.machines().forEach(machine -> world.after(chance.nanos(1, 300), machine::start));
        world.spawn(this::watchHealth);
        world.sleep(chance.nanos(100, 2_000));
        while (world.nowNanos() < duration.toNanos()) {
            strike(chance.pick(faults), victim());
            world.sleep(chance.nanos(50, longestGapMs));
        }
        striking = false;
        world.note("the faults end");
        cluster.network().heal();
        badClock.setClockError(0);
        for (SimulatedMachine machine : cluster.machines()) {
            machine.drive().inSteps(0, () -> {});
            machine.start();
        }
        world.spawn(this::vouchWhereStopped);
    }

    /**
     * A lost disk beside a reboot that came too soon looks like two lost disks, and rightly stops a shard. Only then
     * does an operator step in, and only to say what is true: that the rebooted disk lost nothing.
     */
    private void vouchWhereStopped() {
        List<SimulatedMachine> truthful = rebooted.stream()
                .filter(machine -> !lostData.isEmpty() && !lostData.contains(machine))
                .toList();
        while (!truthful.isEmpty()) {
            world.sleep(OPERATOR_DELAY.toNanos());
            for (int shard = 1; shard <= cluster.shards(); shard++) {
                int stopped = shard;
                for (SimulatedMachine machine : truthful) {
                    if (cluster.stoppages(shard).stream()
                            .anyMatch(stoppage ->
                                    stoppage.unproven().contains(machine.id()) && blamesALostDisk(stoppage))) {
                        world.count("vouches");
                        world.note("vouch for " + machine.id());
                        machine.ask(node -> node.replicas().vouch(stopped), OPERATOR_DELAY);
                    }
                }
            }
        }
    }

    /** By now every node is up and in touch, so a stoppage for any other reason is a stall, and must fail the run. */
    private boolean blamesALostDisk(Stoppage stoppage) {
        return stoppage.cause() == Stoppage.Cause.MAJORITY_LOST
                && lostData.stream().map(SimulatedMachine::id).anyMatch(stoppage.nodes()::contains);
    }

    private SimulatedMachine victim() {
        List<SimulatedMachine> leaders = cluster.machines().stream()
                .filter(machine -> !machine.led().isEmpty())
                .toList();
        return chance.pick(leaders.isEmpty() || chance.oneIn(2) ? cluster.machines() : leaders);
    }

    private void strike(SimulatedFault fault, SimulatedMachine victim) {
        world.note(fault + " " + victim.id());
        switch (fault) {
            case KILL -> crash(victim, () -> kill(victim));
            case POWER_LOSS -> crash(victim, () -> reboot(victim));
            case POWER_LOSS_OF_ALL -> crash(victim, this::rebootAll);
            case POWER_LOSS_AFTER_STALL -> {
                long nanos = chance.nanos(50, 500);
                cluster.machines().forEach(machine -> machine.process().stallDisk(nanos));
                world.sleep(nanos);
                rebootAll();
            }
            case PAUSE -> victim.process().pause(lengthNanos());
            case PAUSE_THEN_DEAFNESS -> pauseThenDeafen(victim);
            case SLOW_NODE -> victim.process().slowDown(3 * lengthNanos());
            case STALLED_DISK -> victim.process().stallDisk(lengthNanos());
            case FULL_DISK -> (chance.oneIn(3) ? cluster.machines() : List.of(victim)).forEach(this::fill);
            case PARTITION, ONE_WAY_PARTITION -> partition(victim, fault == SimulatedFault.PARTITION);
            case SPLIT -> split();
            case LATE_MESSAGES ->
                victim.endpoint().delay(chance.pick(cluster.machines()).id(), lengthNanos());
            case RESTART_AMID_LATE_MESSAGES -> restartAmidLateMessages(victim);
            case CLOCK_STEP ->
                badClock.setClockError(chance.nanos(10, 1e8) / (chance.oneIn(2) ? 1_000_000 : -1_000_000));
            case HANDOVER -> {
                int shard = 1 + chance.below(cluster.shards());
                String successor = chance.pick(cluster.members(shard));
                victim.ask(node -> node.replicas().transferLeadership(shard, successor), Duration.ofSeconds(5));
            }
            case MOVE -> mover.begin();
            case EMPTY_DISK -> loseData(victim, fault, victim.drive()::empty);
            case OLD_DISK -> loseData(victim, fault, victim.drive()::restoreBackup);
            case DAMAGED_FILE -> loseData(victim, fault, victim::damageFile);
            case LOST_DISK_BESIDE_LAGGARD -> loseDiskBesideLaggard();
            case LATE_VOTES_FOR_OLD_DISK -> sendLateVotesToOldDisk();
        }
        if (chance.oneIn(2)) {
            chance.pick(cluster.machines()).drive().backUp();
        }
    }

    /** Between two tasks, or among the writes and syncs of one, which may belong to the next start. */
    private void crash(SimulatedMachine victim, Runnable how) {
        Runnable strike = () -> {
            world.count("crashes");
            how.run();
            startLater(victim);
        };
        if (chance.oneIn(2)) {
            strike.run();
        } else {
            victim.drive().inSteps(1 + chance.below(30), strike);
        }
    }

    /** A process that dies before it has moved the mark leaves its disk as unproven as a reboot does. */
    private void kill(SimulatedMachine victim) {
        if (victim.isStarting()) {
            rebooted.add(victim);
            losses++;
        }
        victim.kill();
    }

    private void reboot(SimulatedMachine victim) {
        rebooted.add(victim);
        losses++;
        victim.losePower();
    }

    private void rebootAll() {
        cluster.machines().forEach(this::reboot);
        cluster.machines().forEach(this::startLater);
    }

    /** The workload's clients have mostly left it by the time it wakes, so one more asks it then. */
    private void pauseThenDeafen(SimulatedMachine victim) {
        long nanos = chance.nanos(1_500, 3_000);
        victim.process().pause(nanos);
        List<SimulatedMachine> others =
                cluster.machines().stream().filter(other -> other != victim).toList();
        others.forEach(other -> cluster.network().cut(other.id(), victim.id(), SimulatedNetwork.Cut.SILENT));
        world.after(nanos + lengthNanos(), cluster.network()::heal);
        world.spawn(() -> {
            world.sleep(nanos);
            try {
                cluster.client(chance.pick(others)).settledNaming(ANY_TABLE);
                cluster.client(victim).naming(ANY_TABLE);
            } catch (RequestException noAnswer) {
                world.note(noAnswer.getMessage());
            }
        });
    }

    private void fill(SimulatedMachine machine) {
        world.count("full disks");
        machine.drive().setFreeBytes(chance.pick(List.of(0, 1_000, 100_000)));
        world.after(lengthNanos(), () -> {
            machine.drive().setFreeBytes(Long.MAX_VALUE);
            machine.start();
        });
    }

    private void partition(SimulatedMachine victim, boolean bothWays) {
        SimulatedNetwork.Cut cut = chance.pick(List.of(SimulatedNetwork.Cut.values()));
        boolean outward = chance.oneIn(2);
        for (SimulatedMachine other : cluster.machines()) {
            if (other != victim && !chance.oneIn(5)) {
                if (bothWays || outward) {
                    cluster.network().cut(victim.id(), other.id(), cut);
                }
                if (bothWays || !outward) {
                    cluster.network().cut(other.id(), victim.id(), cut);
                }
            }
        }
        world.after(lengthNanos(), cluster.network()::heal);
    }

    private void split() {
        List<SimulatedMachine> side =
                cluster.machines().stream().filter(_ -> chance.oneIn(2)).toList();
        for (SimulatedMachine from : cluster.machines()) {
            for (SimulatedMachine to : cluster.machines()) {
                if (side.contains(from) != side.contains(to)) {
                    cluster.network().cut(from.id(), to.id(), SimulatedNetwork.Cut.SILENT);
                }
            }
        }
        world.after(lengthNanos(), cluster.network()::heal);
    }

    private void loseData(SimulatedMachine victim, SimulatedFault fault, Runnable loss) {
        if (!lostData.contains(victim) && lostData.size() >= cluster.replicas() / 2) {
            return;
        }
        world.count(fault.toString());
        world.note(victim.id() + " loses data");
        lostData.add(victim);
        losses++;
        if (mover.isMoving()) {
            world.count("losses during a move");
        }
        if (chance.oneIn(2)) {
            victim.kill();
        } else {
            reboot(victim);
        }
        loss.run();
        startLater(victim);
    }

    private void restartAmidLateMessages(SimulatedMachine victim) {
        long untilKillNanos = chance.nanos(50, 1_500);
        for (SimulatedMachine other : cluster.machines()) {
            if (other != victim) {
                victim.endpoint().delay(other.id(), untilKillNanos + lengthNanos());
                if (chance.oneIn(2)) {
                    other.endpoint().delay(victim.id(), untilKillNanos + lengthNanos());
                }
            }
        }
        world.sleep(untilKillNanos);
        if (chance.oneIn(2)) {
            kill(victim);
        } else {
            loseData(victim, SimulatedFault.RESTART_AMID_LATE_MESSAGES, victim.drive()::restoreBackup);
        }
        victim.start();
    }

    /** The holder that has every command answers probes, so the old disks resume, but it can win no election. */
    private void sendLateVotesToOldDisk() {
        SimulatedNetwork network = cluster.network();
        List<SimulatedMachine> holders = holdersFromAnyOne();
        int minority = cluster.replicas() / 2;
        List<SimulatedMachine> laggards = holders.subList(0, minority);
        List<SimulatedMachine> forgetful = holders.subList(minority, 2 * minority);
        for (SimulatedMachine laggard : laggards) {
            holders.forEach(other -> network.cut(other.id(), laggard.id(), SimulatedNetwork.Cut.ONLY_CALLS));
        }
        world.sleep(chance.nanos(20, 200));
        forgetful.forEach(machine -> machine.drive().backUp());
        world.sleep(chance.nanos(500, 2_000));
        forgetful.forEach(
                machine -> network.cut(holders.getLast().id(), machine.id(), SimulatedNetwork.Cut.ONLY_CALLS));
        world.sleep(chance.nanos(1_000, 2_000));
        for (SimulatedMachine machine : forgetful) {
            for (SimulatedMachine laggard : laggards) {
                network.heal(machine.id(), laggard.id());
                machine.endpoint().delay(laggard.id(), chance.nanos(500, 2_000));
            }
        }
        world.sleep(chance.nanos(100, 400));
        for (SimulatedMachine machine : forgetful) {
            loseData(machine, SimulatedFault.LATE_VOTES_FOR_OLD_DISK, machine.drive()::restoreBackup);
            machine.start();
        }
        world.sleep(chance.nanos(1_000, 2_500));
        network.heal();
    }

    private List<SimulatedMachine> holdersFromAnyOne() {
        List<SimulatedMachine> holders = new ArrayList<>(
                cluster.members(1).stream().map(cluster.network()::machine).toList());
        Collections.rotate(holders, chance.below(holders.size()));
        return holders;
    }

    private void loseDiskBesideLaggard() {
        List<SimulatedMachine> holders = holdersFromAnyOne();
        int minority = cluster.replicas() / 2;
        List<SimulatedMachine> forgetful = holders.subList(minority, 2 * minority);
        forgetful.forEach(machine -> machine.drive().backUp());
        holders.subList(0, minority).forEach(SimulatedMachine::kill);
        world.sleep(chance.nanos(500, 2_000));
        holders.getLast().kill();
        for (SimulatedMachine machine : forgetful) {
            Drive drive = machine.drive();
            loseData(
                    machine,
                    SimulatedFault.LOST_DISK_BESIDE_LAGGARD,
                    chance.oneIn(3) ? drive::empty : drive::restoreBackup);
        }
        holders.subList(0, 2 * minority).forEach(SimulatedMachine::start);
        world.after(chance.nanos(1_000, 4_000), holders.getLast()::start);
    }

    private void watchHealth() {
        while (striking) {
            long lossesBefore = losses;
            if (lostData.size() + rebooted.size() > 0 && cluster.isHealthy() && losses == lossesBefore) {
                world.note("healthy again");
                lostData.clear();
                rebooted.clear();
            }
            world.sleep(chance.nanos(20, 300));
        }
    }

    private void startLater(SimulatedMachine machine) {
        world.after(chance.nanos(10, 4_000), machine::start);
    }

    private long lengthNanos() {
        return chance.nanos(100, 5_000);
    }
}
