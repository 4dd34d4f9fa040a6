package io.tallyhouse.simulation.cluster;

import io.tallyhouse.catalog.client.shard.TableLifecycle;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.simulation.world.Chance;
import io.tallyhouse.simulation.world.World;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Strikes two of shard 1's three machines, at once or one long after the other, perhaps while the third lags. The shard must then serve every
 * acknowledged command, or else say that it is stopped and let an operator rebuild it.
 */
public final class PairStrike {
    private static final TableId TABLE = new TableId(1, 1, 1);
    private static final Duration VERDICT = Duration.ofSeconds(15);

    private static final Duration LONG_GONE = Duration.ofSeconds(12);

    private enum Fate {
        INTACT,
        REBOOTED,
        OLD_AND_REBOOTED,
        OLD,
        EMPTY,
        DEAD;

        boolean losesData() {
            return this == OLD_AND_REBOOTED || this == OLD || this == EMPTY;
        }

        boolean reboots() {
            return this == REBOOTED || this == OLD_AND_REBOOTED;
        }
    }

    private final World world;
    private final Chance chance;
    private final SimulatedCluster cluster;
    private final List<SimulatedMachine> struck;
    private final SimulatedMachine third;
    private final List<Fate> fates;
    private boolean writing;
    private CompletableFuture<Void> writer;

    public PairStrike(World world, SimulatedCluster cluster) {
        this.world = world;
        this.chance = world.chance();
        this.cluster = cluster;
        List<SimulatedMachine> holders = new ArrayList<>(
                cluster.members(1).stream().map(cluster.network()::machine).toList());
        Collections.rotate(holders, chance.below(holders.size()));
        this.struck = holders.subList(0, 2);
        this.third = holders.getLast();
        this.fates = Stream.generate(() -> chance.pick(List.of(Fate.values())))
                .limit(2)
                .toList();
    }

    /** Blocks until the shard has been judged and is healthy again. */
    public void run() {
        cluster.machines().forEach(SimulatedMachine::start);
        cluster.awaitHealthy();
        startWriting();
        makeBackups();
        // Beside a node that missed the writes, these two would leave no evidence anywhere.
        boolean leavesNoEvidence = fates.stream().allMatch(Fate.OLD_AND_REBOOTED::equals);
        boolean lags = !leavesNoEvidence && chance.oneIn(2);
        boolean firstIsLongGone = !lags && chance.oneIn(3);
        if (firstIsLongGone) {
            struck.getFirst().losePower();
            world.sleep(LONG_GONE.toNanos());
        } else if (leavesNoEvidence) {
            stopWriting();
            cluster.awaitHealthy();
            third.kill();
        } else if (lags) {
            third.kill();
            world.sleep(chance.nanos(200, 5_000));
        }
        strike();
        if (!writing) {
            startWriting();
        }
        world.sleep(VERDICT.toNanos());
        stopWriting();
        cluster.noteStandings();
        if (serves()) {
            world.count("pairs that served");
        } else {
            world.require(
                    firstIsLongGone ? fates.getLast() == Fate.DEAD : !mustServe(lags),
                    () -> fates + " stopped the shard");
            world.require(!cluster.stoppages(1).isEmpty(), () -> fates + " stopped the shard in silence");
            rebuild();
        }
        startWriting();
        cluster.machines().forEach(SimulatedMachine::start);
        while (!cluster.isHealthy(1)) {
            world.sleep(chance.nanos(100, 500));
        }
        stopWriting();
        world.require(serves(), () -> "a healthy shard does not serve");
    }

    /** Some are from a time when a member was out. */
    private void makeBackups() {
        SimulatedMachine away = chance.pick(List.of(struck.getFirst(), struck.getLast(), third));
        struck.forEach(machine -> world.after(chance.nanos(100, 3_000), machine.drive()::backUp));
        if (chance.oneIn(2)) {
            away.kill();
        }
        world.sleep(chance.nanos(3_001, 3_500));
        away.start();
        cluster.awaitHealthy();
        world.sleep(chance.nanos(100, 1_000));
    }

    private void strike() {
        world.note(
                "%s are %s".formatted(struck.stream().map(SimulatedMachine::id).toList(), fates));
        for (int index = 0; index < struck.size(); index++) {
            SimulatedMachine machine = struck.get(index);
            Fate fate = fates.get(index);
            if (fate.reboots()) {
                machine.losePower();
            } else {
                machine.kill();
            }
            if (fate == Fate.EMPTY) {
                machine.drive().empty();
            } else if (fate.losesData()) {
                machine.drive().restoreBackup();
            }
            if (fate != Fate.DEAD) {
                world.after(chance.nanos(10, 4_000), machine::start);
            }
        }
        world.after(chance.nanos(10, 4_000), third::start);
    }

    private boolean mustServe(boolean lags) {
        return fates.stream().allMatch(Fate::reboots)
                || (fates.contains(Fate.INTACT) && !(lags && fates.contains(Fate.DEAD)));
    }

    /** A machine that stays dead through the rebuild comes back later, with what may be the best copy of all. */
    private void rebuild() {
        if (fates.stream().allMatch(Fate.DEAD::equals)) {
            struck.getFirst().drive().empty();
            struck.getFirst().start();
        }
        cluster.agreement(1)
                .giveUp(fates.stream()
                                .filter(fate -> fate.losesData() || fate == Fate.DEAD)
                                .count()
                        > 1);
        while (!succeeds(() -> world.await(third.ask(node -> node.replicas().rebuild(1, Instant.MIN, false), VERDICT))
                .orElseThrow(() -> Failure.UNAVAILABLE.because("not stopped for long enough")))) {
            world.sleep(chance.nanos(100, 1_000));
        }
        world.count("pairs that were rebuilt");
        if (chance.oneIn(2)) {
            while (!serves()) {
                world.sleep(chance.nanos(100, 1_000));
            }
        }
    }

    private boolean serves() {
        return succeeds(() -> cluster.client(third).settledNaming(TABLE));
    }

    private void startWriting() {
        writing = true;
        TableLifecycle client = cluster.client(chance.pick(struck));
        writer = world.spawn(() -> {
            while (writing) {
                succeeds(chance.oneIn(4) ? () -> client.naming(TABLE) : () -> client.settledNaming(TABLE));
                world.sleep(chance.nanos(20, 400));
            }
        });
    }

    private void stopWriting() {
        writing = false;
        world.await(writer);
    }

    /** Every answer is checked on its way here. */
    private static boolean succeeds(Runnable request) {
        try {
            request.run();
            return true;
        } catch (RequestException refused) {
            return false;
        }
    }
}
