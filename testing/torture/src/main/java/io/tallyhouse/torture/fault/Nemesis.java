package io.tallyhouse.torture.fault;

import io.tallyhouse.bench.faults.Impairments;
import io.tallyhouse.bench.faults.Machine;
import io.tallyhouse.bench.faults.Monitor;
import io.tallyhouse.bench.faults.Network;
import io.tallyhouse.bench.faults.Throttle;
import io.tallyhouse.bench.faults.Valve;
import io.tallyhouse.cli.local.LocalCluster;
import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent.DisksFull;
import io.tallyhouse.torture.history.HistoryEvent.Struck;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Strikes a cluster of three. The seed fixes the faults' order, victims and lengths, but not the threads' timing. */
public final class Nemesis implements AutoCloseable {
    private static final List<Duration> CLOCK_STEPS =
            List.of(Duration.ofSeconds(3), Duration.ofSeconds(90), Duration.ofMinutes(20), Duration.ofDays(4));
    private static final List<Duration> SYNC_DELAYS =
            List.of(Duration.ofMillis(20), Duration.ofMillis(400), Duration.ofSeconds(3));
    private static final List<Duration> THROTTLE_PERIODS =
            List.of(Duration.ofMillis(100), Duration.ofMillis(300), Duration.ofSeconds(1));

    /** Two nodes that have been without the third for this long must each survive a reboot. */
    private static final Duration UNTIL_KEPT_OUT = Duration.ofSeconds(30);

    private static final int MOST_FREE_BYTES = 200_000;
    private static final Set<Fault> LAST = Set.of(Fault.HUNG_DISK, Fault.SPLIT_SHARD);

    private final List<Machine> machines;
    private final Map<Machine, Impairments> impairments = new HashMap<>();
    private final Network network;
    private final History history;
    private final Random seeds;
    private final List<Fault> kinds;
    private final List<Fault> deck = new ArrayList<>();
    /** Damage can lie unnoticed, so on two disks it could add up to a loss that nothing promises to survive. */
    private final Machine damageable;

    private final Operator operator;
    private final Reshaper reshaper;
    private Random random;
    /** Some writes may be on one disk alone, which nothing could prove current after a reboot. */
    private boolean mayHaveOneCopy;

    public Nemesis(LocalCluster cluster, Network network, History history, List<Fault> kinds, long seed) {
        this.machines =
                cluster.nodes().stream().map(node -> new Machine(cluster, node)).toList();
        this.network = network;
        this.history = history;
        this.kinds = kinds;
        this.seeds = new Random(new SplittableRandom(seed).nextLong());
        this.random = new Random(seeds.nextLong());
        this.damageable = machines.get(random.nextInt(machines.size()));
        this.operator = new Operator(machines, damageable, new Monitor(cluster.adminToken()), history);
        this.reshaper = new Reshaper(cluster, machines, seed);
    }

    /** Restarts the nodes so that they reach each other through the network's relays. */
    public void takeOver() throws IOException, InterruptedException {
        machines.forEach(Machine::kill);
        for (Machine machine : machines) {
            network.reroute(
                    machine.id(),
                    machine.configFile(),
                    otherThan(machine).stream().map(Machine::id).toList());
            if (kinds.stream().anyMatch(Fault::needsImpairments)) {
                impairments.put(machine, machine.impair());
            }
        }
        startAll();
        awaitRecovery();
    }

    public void awaitRecovery() throws IOException, InterruptedException {
        operator.awaitRedundancy();
    }

    public void recordMetrics() throws InterruptedException {
        operator.recordMetrics();
    }

    /** Every kind comes once before any comes again. A hung disk and a split come last, so that old seeds begin as they did. */
    public Struck strike(Progress progress) throws IOException, InterruptedException {
        if (deck.isEmpty()) {
            kinds.stream().filter(kind -> !LAST.contains(kind)).forEach(deck::add);
            Collections.shuffle(deck, seeds);
            kinds.stream().filter(LAST::contains).forEach(deck::addFirst);
        }
        Fault fault = deck.removeLast();
        random = new Random(seeds.nextLong());
        Machine victim = fault == Fault.DAMAGED_FILES ? damageable : machines.get(random.nextInt(machines.size()));
        pause(500, 3_000);
        operator.reviveTheDead();
        if (fault.needsWholeCluster() || (mayHaveOneCopy && fault.reboots())) {
            operator.awaitRedundancy();
            mayHaveOneCopy = false;
        }
        long beginUs = history.nowUs();
        String target = inflict(fault, victim, progress);
        network.heal();
        for (Impairments impaired : impairments.values()) {
            impaired.clear();
        }
        startAll();
        Struck struck = new Struck(history.since(beginUs), fault + " " + target);
        history.add(struck);
        return struck;
    }

    @Override
    public void close() {
        operator.close();
        reshaper.close();
    }

    /** Returns what it has struck. */
    private String inflict(Fault fault, Machine victim, Progress progress) throws IOException, InterruptedException {
        Machine second = otherThan(victim).get(random.nextInt(2));
        String target = victim.id();
        switch (fault) {
            case KILL -> victim.kill();
            case STOP -> victim.stop();
            case PAUSE -> victim.signal("STOP");
            case POWER_OFF -> powerOff(List.of(victim));
            case KILL_ALL -> killTogether(machines);
            case POWER_OFF_ALL -> powerOff(machines);
            case PARTITION -> isolate(victim);
            case ONE_WAY -> cutOneWay(victim);
            case BRIDGE -> network.setBothWays(victim.id(), second.id(), cut());
            case ROLLING_PARTITION -> rollPartition();
            case FLAKY_PEERS ->
                machines.forEach(
                        from -> otherThan(from).forEach(to -> network.set(from.id(), to.id(), Valve.Setting.FLAKY)));
            case LOST_REPLIES ->
                machines.forEach(from -> network.set(
                        from.id(),
                        Network.CLIENTS,
                        from.equals(victim) ? Valve.Setting.BREAKING : Valve.Setting.FLAKY));
            case LATE_REQUESTS -> network.set(Network.CLIENTS, victim.id(), Valve.Setting.HOLDING);
            case EMPTY_DISK, OLD_DISK, EMPTY_DISK_BESIDE_LAGGARD, OLD_DISK_BESIDE_LAGGARD ->
                loseDisk(fault, victim, second);
            case DAMAGED_FILES -> {
                crash(victim);
                victim.damageDisk(random);
            }
            case CLOCK_STEP ->
                impaired(victim).stepClock(draw(CLOCK_STEPS).multipliedBy(random.nextBoolean() ? 1 : -1));
            case SLOW_DISK -> impaired(victim).delaySyncs(draw(SYNC_DELAYS));
            case FULL_DISK -> fillDisks(List.of(victim));
            case FULL_DISK_ALL -> fillDisks(machines);
            case ADD_SHARD -> reshaper.addShard(random);
            case SPLIT_SHARD -> target = reshaper.splitShard(random);
            case DRAIN -> reshaper.drain(victim, random);
            case REPLACE -> reshaper.replace(random);
            case HUNG_DISK -> hangDisk(victim, second, progress);
            case SLOW_NODE -> slowDown(victim, second);
            case REBUILD -> loseAllDisksBut(victim, second, progress);
        }
        if (fault != Fault.SPLIT_SHARD) {
            pause(2_000, 9_000);
        }
        if (fault == Fault.PAUSE) {
            victim.signal("CONT");
        }
        return target;
    }

    private void loseDisk(Fault fault, Machine victim, Machine laggard) throws IOException, InterruptedException {
        boolean isOld = fault == Fault.OLD_DISK || fault == Fault.OLD_DISK_BESIDE_LAGGARD;
        boolean besideLaggard = fault == Fault.EMPTY_DISK_BESIDE_LAGGARD || fault == Fault.OLD_DISK_BESIDE_LAGGARD;
        if (isOld) {
            victim.kill();
            victim.saveDisk();
            victim.start();
            operator.awaitRedundancy();
        }
        if (besideLaggard) {
            mayHaveOneCopy = true;
            isolate(laggard);
            pause(5_000, 7_000);
            killTogether(otherThan(laggard));
        }
        crash(victim);
        if (isOld) {
            victim.rollBackDisk();
        } else {
            victim.emptyDisk();
        }
        if (besideLaggard) {
            // These two are a majority that lacks acknowledged writes, so they must not answer.
            victim.start();
            network.heal();
            pause(10_000, 12_000);
        }
    }

    /** Once one node is dead, nothing is acknowledged without the survivor. */
    private void loseAllDisksBut(Machine survivor, Machine first, Progress progress)
            throws IOException, InterruptedException {
        first.kill();
        pause(10_000, 12_000);
        progress.await(first + " was dead");
        // A survivor that could prove its disk current would need no rebuild.
        powerOff(machines);
        for (Machine lost : otherThan(survivor)) {
            lost.emptyDisk();
        }
        startAll();
        reshaper.rebuild();
    }

    private void hangDisk(Machine victim, Machine second, Progress progress) throws IOException, InterruptedException {
        impaired(victim).hangDisk(random.nextBoolean());
        Thread.sleep(UNTIL_KEPT_OUT);
        progress.await(victim + "'s disk hung");
        powerOff(List.of(second));
        second.start();
        progress.await(victim + "'s disk hung, and " + second + " had rebooted");
    }

    private void slowDown(Machine victim, Machine second) throws IOException, InterruptedException {
        try (Throttle _ = victim.throttle(draw(THROTTLE_PERIODS))) {
            pause(2_000, 8_000);
            switch (random.nextInt(3)) {
                case 0 -> second.kill();
                case 1 -> isolate(second);
                default -> {}
            }
            pause(3_000, 6_000);
        }
    }

    /** It lasts longer than other faults, so that logs outgrow the files that they have. */
    private void fillDisks(List<Machine> victims) throws IOException, InterruptedException {
        long beginUs = history.nowUs();
        for (Machine victim : victims) {
            impaired(victim).fillDisk(random.nextInt(MOST_FREE_BYTES));
        }
        pause(10_000, 15_000);
        history.add(new DisksFull(history.since(beginUs)));
    }

    private Impairments impaired(Machine machine) {
        return Objects.requireNonNull(impairments.get(machine));
    }

    private Duration draw(List<Duration> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private void rollPartition() throws InterruptedException {
        for (int turn = 0; turn < 2 * machines.size(); turn++) {
            network.heal();
            isolate(machines.get(turn % machines.size()));
            pause(1_000, 3_500);
        }
    }

    private void cutOneWay(Machine victim) {
        boolean unheard = random.nextBoolean();
        for (Machine peer : otherThan(victim)) {
            network.set(unheard ? victim.id() : peer.id(), unheard ? peer.id() : victim.id(), Valve.Setting.HOLDING);
        }
    }

    private void isolate(Machine victim) {
        Valve.Setting cut = cut();
        otherThan(victim).forEach(peer -> network.setBothWays(victim.id(), peer.id(), cut));
    }

    private Valve.Setting cut() {
        return random.nextInt(3) == 0 ? Valve.Setting.BREAKING : Valve.Setting.HOLDING;
    }

    /** With or without a reboot. */
    private void crash(Machine victim) throws IOException {
        victim.kill();
        if (random.nextBoolean()) {
            victim.forgetMarks();
        }
    }

    private static void powerOff(List<Machine> victims) throws IOException {
        killTogether(victims);
        for (Machine victim : victims) {
            victim.forgetMarks();
        }
    }

    private static void killTogether(List<Machine> victims) {
        try (ExecutorService killers = Executors.newVirtualThreadPerTaskExecutor()) {
            victims.forEach(victim -> killers.execute(victim::kill));
        }
    }

    private void startAll() throws IOException {
        for (Machine machine : machines) {
            machine.start();
        }
    }

    private List<Machine> otherThan(Machine excluded) {
        return machines.stream().filter(machine -> !machine.equals(excluded)).toList();
    }

    private void pause(int leastMs, int mostMs) throws InterruptedException {
        Thread.sleep(random.nextInt(leastMs, mostMs));
    }
}
