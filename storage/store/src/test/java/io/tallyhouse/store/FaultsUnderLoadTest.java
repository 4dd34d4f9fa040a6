package io.tallyhouse.store;

import static io.tallyhouse.store.StoreCluster.eventually;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.membership.Assignment;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every kind of fault in a seeded order, under racing calls whose history is then checked. */
class FaultsUnderLoadTest {
    private static final int CALLERS = 12;
    private static final int CALLS_PER_STEP = 150;
    private static final int STORMS = 4;
    private static final int STEPS_PER_STORM = 8;

    private enum Fault {
        CRASH,
        REBOOT,
        EMPTY_DISK,
        OLD_DISK,
        CUT_OFF,
        ONE_WAY_CUT,
        LOST_AND_LATE_MESSAGES,
        CLOCK_STEP,
        REBOOT_OF_ALL
    }

    private final RecordedCalls history = new RecordedCalls();
    private final Map<String, Path> backups = new HashMap<>();
    private StoreCluster cluster;
    private RacingCalls workload;
    private boolean moving;

    /** {@code -Dstore.seeds=N} runs more. */
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("store.seeds", 2));
    }

    static LongStream fewerSeeds() {
        return seeds().skip(1);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noFaultChangesAnAnswer(long seed, @TempDir Path root) throws Exception {
        Random random = new Random(seed);
        cluster = new StoreCluster(root, seed % 2 == 0 ? 4 : 3);
        check(random, () -> strikeAll(random));
    }

    @ParameterizedTest
    @MethodSource("fewerSeeds")
    void norDoesOneWhileGroupsMove(long seed, @TempDir Path root) throws Exception {
        cluster = new StoreCluster(root, seed % 2 == 0 ? 4 : 3, 1);
        moving = true;
        Random random = new Random(seed);
        check(random, () -> strikeAll(random));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void norDoFaultsThatOverlap(long seed, @TempDir Path root) throws Exception {
        Random random = new Random(seed);
        cluster = new StoreCluster(root, seed % 4 == 2 ? 4 : 3);
        cluster.settings.put(StoreSettings.ABSENCE.key(), "100");
        OverlappingFaults faults = new OverlappingFaults(cluster, new Random(random.nextLong()));
        check(random, () -> {
            for (int storm = 0; storm < STORMS; storm++) {
                faults.storm(STEPS_PER_STORM);
                faults.calm();
                awaitCalls();
            }
            return faults;
        });
    }

    private void check(Random random, Callable<?> faults) throws Exception {
        cluster.settings.put(StoreSettings.REQUEST_TIMEOUT.key(), "300");
        try (StoreCluster _ = cluster.startAll()) {
            workload = new RacingCalls(cluster, history);
            underLoad(random, faults);

            cluster.awaitRepaired();
            if (moving) {
                eventually(() -> assertThat(copies())
                        .isEqualTo(3.0
                                * cluster.via("a")
                                        .list("", "", Integer.MAX_VALUE)
                                        .size()));
            }
            cluster.restartWith(StoreCluster.CLIENT, StoreSettings.REQUEST_TIMEOUT, 10_000);
            int objects = workload.audit(cluster.via(StoreCluster.CLIENT));
            assertThat(history.violations()).isEmpty();
            assertThat(history.deleteCount()).isGreaterThan(50);
            assertThat(copies()).isEqualTo(3.0 * objects);
        }
    }

    private double copies() {
        return cluster.holders.stream()
                .mapToDouble(node -> cluster.metric(node, "store.objects"))
                .sum();
    }

    private void underLoad(Random random, Callable<?> faults) throws Exception {
        AtomicBoolean done = new AtomicBoolean();
        List<Future<?>> callers = new ArrayList<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int caller = 0; caller < CALLERS; caller++) {
                Random own = new Random(random.nextLong());
                callers.add(threads.submit(() -> {
                    while (!done.get()) {
                        workload.callOnce(own);
                        LockSupport.parkNanos(1_000_000);
                    }
                }));
            }
            try {
                faults.call();
            } finally {
                done.set(true);
            }
        }
        for (Future<?> caller : callers) {
            caller.get();
        }
    }

    private List<Fault> strikeAll(Random random) throws IOException {
        for (String node : cluster.holders) {
            awaitCalls();
            cluster.stop(node);
            backups.put(node, cluster.backUp(node));
            cluster.start(node);
        }
        List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
        Collections.shuffle(faults, random);
        for (Fault fault : faults) {
            if (moving) {
                beginMove(random);
            }
            strike(fault, cluster.holders.get(random.nextInt(cluster.holders.size())), random);
            awaitCalls();
            cluster.heal();
            // Two copies survive the loss of one disk, and not of a second before the first is refilled.
            cluster.holders.forEach(cluster::awaitCaughtUp);
            for (String node : cluster.holders) {
                eventually(() ->
                        assertThat(cluster.metric(node, "store.copies.wanted")).isZero());
            }
            if (moving) {
                endMove(random);
            }
        }
        return faults;
    }

    private void beginMove(Random random) {
        Assignment group = cluster.map().placementGroups().get(random.nextInt(4));
        List<String> outside =
                cluster.holders.stream().filter(node -> !group.has(node)).toList();
        cluster.beginMove(group.members().get(random.nextInt(3)), outside.get(random.nextInt(outside.size())));
        tellOneByOne(random);
    }

    private void endMove(Random random) {
        if (random.nextInt(4) == 0) {
            cluster.callOffMoves();
        } else {
            cluster.endMoves();
        }
        tellOneByOne(random);
    }

    /** Calls go on meanwhile, between nodes whose maps differ. */
    private void tellOneByOne(Random random) {
        List<String> nodes = new ArrayList<>(cluster.holders);
        nodes.add(StoreCluster.CLIENT);
        Collections.shuffle(nodes, random);
        for (String node : nodes) {
            cluster.tell(node);
            LockSupport.parkNanos(random.nextInt(30_000_000));
        }
    }

    private void strike(Fault fault, String node, Random random) throws IOException {
        switch (fault) {
            case CRASH, REBOOT, EMPTY_DISK, OLD_DISK -> takeDown(fault, node);
            case CUT_OFF -> cluster.network.isolate(node);
            case ONE_WAY_CUT -> cluster.holders.forEach(other -> cluster.network.cut(other, node));
            case LOST_AND_LATE_MESSAGES -> {
                Random chance = new Random(random.nextLong());
                cluster.intercept((_, _, _) -> chance.nextInt(5) == 0
                        ? CompletableFuture.failedFuture(Failure.UNKNOWN.because("lost by the test"))
                        : new CompletableFuture<>().completeOnTimeout(node, chance.nextInt(30), MILLISECONDS));
            }
            case CLOCK_STEP -> cluster.clockErrors.put(node, Duration.ofMinutes(random.nextInt(-60, 60)));
            case REBOOT_OF_ALL -> {
                for (String each : cluster.holders) {
                    cluster.powerOff(each);
                }
                cluster.holders.forEach(cluster::start);
            }
        }
    }

    private void takeDown(Fault fault, String node) throws IOException {
        cluster.stop(node);
        awaitCalls();
        if (fault == Fault.REBOOT) {
            cluster.powerOff(node);
        } else if (fault == Fault.EMPTY_DISK) {
            cluster.wipe(node);
        } else if (fault == Fault.OLD_DISK) {
            cluster.restore(node, backups.get(node));
        }
        cluster.start(node);
    }

    /** Also shows that calls go on succeeding during the fault. */
    private void awaitCalls() {
        long target = workload.answered() + CALLS_PER_STEP;
        eventually(() -> assertThat(workload.answered()).isGreaterThan(target));
    }
}
