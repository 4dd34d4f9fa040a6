package io.tallyhouse.store;

import static io.tallyhouse.store.StoreCluster.CLIENT;
import static io.tallyhouse.store.StoreCluster.assertFails;
import static io.tallyhouse.store.StoreCluster.bytes;
import static io.tallyhouse.store.StoreCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Every pairing of faults on {@code a} and {@code b}, which must serve all that was acknowledged, or else refuse. */
class TwoFaultsTest {
    /** A case mostly waits. */
    private static final int CASES_AT_ONCE = 6;

    private enum Fault {
        INTACT,
        REBOOTED,
        DEAD,
        EMPTY,
        OLD,
        OLD_AND_REBOOTED;

        boolean losesData() {
            return this == EMPTY || this == OLD || this == OLD_AND_REBOOTED;
        }
    }

    /** What {@code c} had when the other two were struck. */
    private enum Third {
        EVERYTHING,
        /** It followed the feeds past the old copies, and missed the last writes. */
        SOME,
        /** It was stopped when the old copies were made. */
        NOTHING,
        /** The same, and the other two have recorded that it is out. */
        NOTHING_AND_IS_OUT
    }

    private record Case(Fault a, Fault b, Third third) {
        /** The fault model's exception: a majority rolled back and rebooted, beside a node that missed the writes. */
        boolean leavesNoEvidence() {
            return a == Fault.OLD_AND_REBOOTED && (third == Third.NOTHING || third == Third.NOTHING_AND_IS_OUT);
        }

        /** {@code a} never comes after {@code b} in {@link Fault}. */
        boolean mustServe() {
            boolean halfOfAPairIsDead = b == Fault.DEAD && third == Third.NOTHING_AND_IS_OUT;
            return a == Fault.INTACT ? !halfOfAPairIsDead : b == Fault.REBOOTED;
        }
    }

    @TestFactory
    Stream<DynamicTest> servesEveryAcknowledgedWriteOrRefuses(@TempDir Path root) {
        ExecutorService threads = Executors.newFixedThreadPool(CASES_AT_ONCE);
        List<DynamicTest> tests = new ArrayList<>();
        for (Third third : Third.values()) {
            for (Fault a : Fault.values()) {
                for (Fault b : EnumSet.range(a, Fault.OLD_AND_REBOOTED)) {
                    Case each = new Case(a, b, third);
                    Path directory = root.resolve(Integer.toString(tests.size()));
                    if (!each.leavesNoEvidence()) {
                        Future<?> run = threads.submit(() -> run(each, directory));
                        tests.add(DynamicTest.dynamicTest(each.toString(), run::get));
                    }
                }
            }
        }
        threads.shutdown();
        return tests.stream();
    }

    private static Case run(Case each, Path root) throws IOException {
        try (StoreCluster cluster = new StoreCluster(root, 3)) {
            cluster.settings.put(StoreSettings.ABSENCE.key(), "3600000");
            cluster.startAll();
            Map<String, Path> backups = new HashMap<>();
            List<StoredObject> objects = write(cluster, each.third(), backups);
            for (String node : cluster.holders) {
                cluster.stop(node);
            }
            strike(cluster, "a", each.a(), backups);
            strike(cluster, "b", each.b(), backups);
            cluster.start("c");
            if (each.mustServe()) {
                assertServes(cluster, objects);
            } else {
                assertRefuses(cluster);
                rebuild(cluster, each, objects);
            }
        } catch (RuntimeException | AssertionError problem) {
            throw new AssertionError(each + ": " + problem.getMessage(), problem);
        }
        return each;
    }

    private static List<StoredObject> write(StoreCluster cluster, Third third, Map<String, Path> backups)
            throws IOException {
        StoredObject first = cluster.put(CLIENT, "1-first", bytes(1, 100));
        StoredObject doomed = cluster.put(CLIENT, "doomed", bytes(2, 100));
        cluster.awaitRepaired();
        cluster.holders.forEach(cluster::stop);
        backups.put("a", cluster.backUp("a"));
        backups.put("b", cluster.backUp("b"));
        for (String node : List.of("a", "b")) {
            cluster.restartWith(node, StoreSettings.ABSENCE, third == Third.NOTHING_AND_IS_OUT ? 100 : 3_600_000);
        }
        if (third == Third.EVERYTHING || third == Third.SOME) {
            cluster.start("c");
        }
        StoredObject second = cluster.put(CLIENT, "2-second", bytes(3, 100));
        cluster.via(CLIENT).deleteAll(List.of(doomed.version()));
        eventually(() -> assertThat(cluster.backlog("b", "a")).isZero());
        if (third == Third.SOME) {
            cluster.awaitRepaired();
            cluster.stop("c");
        } else if (third == Third.NOTHING_AND_IS_OUT) {
            cluster.awaitPact("a", "b");
        }
        StoredObject last = cluster.put(CLIENT, "3-last", bytes(4, 100));
        if (third == Third.EVERYTHING) {
            cluster.awaitRepaired();
        }
        cluster.settings.put(StoreSettings.REQUEST_TIMEOUT.key(), "1000");
        return List.of(first, second, last);
    }

    private static void strike(StoreCluster cluster, String node, Fault fault, Map<String, Path> backups)
            throws IOException {
        if (fault == Fault.REBOOTED || fault == Fault.OLD_AND_REBOOTED) {
            cluster.powerOff(node);
        }
        if (fault == Fault.EMPTY) {
            cluster.wipe(node);
        } else if (fault.losesData()) {
            cluster.restore(node, backups.get(node));
        }
        if (fault != Fault.DEAD) {
            cluster.start(node);
        }
    }

    private static void assertServes(StoreCluster cluster, List<StoredObject> objects) throws IOException {
        cluster.restartWith(CLIENT, StoreSettings.REQUEST_TIMEOUT, 60_000);
        assertThat(cluster.via(CLIENT).list("", "", 10)).isEqualTo(objects);
        assertThat(cluster.via(CLIENT).stat("3-last")).contains(objects.getLast());
        assertThat(cluster.read(CLIENT, objects.getLast())).isEqualTo(bytes(4, 100));
        assertFails(Failure.ALREADY_EXISTS, "", () -> cluster.put(CLIENT, "3-last", bytes(5, 100)));
        assertThat(cluster.put(CLIENT, "new", bytes(5, 100)).size()).isEqualTo(100);
    }

    private static void assertRefuses(StoreCluster cluster) {
        eventually(() -> assertThat(cluster.service("c").stoppages()).isNotEmpty());
        cluster.restartWith(CLIENT, StoreSettings.REQUEST_TIMEOUT, 100);
        ObjectStore store = cluster.via(CLIENT);
        assertFails(Failure.UNAVAILABLE, "too few", () -> store.stat("3-last"));
        assertFails(Failure.UNAVAILABLE, "too few", () -> store.list("", "", 10));
        assertFails(Failure.UNAVAILABLE, "too few", () -> store.put("3-last", new ByteArrayInputStream(bytes(5, 100))));
    }

    /** It goes on with all that any disk which answers has. */
    private static void rebuild(StoreCluster cluster, Case each, List<StoredObject> objects) throws IOException {
        cluster.restartWith(CLIENT, StoreSettings.REQUEST_TIMEOUT, 60_000);
        if (each.a() == Fault.DEAD && each.b() == Fault.DEAD) {
            assertThat(cluster.service(CLIENT).rebuild(Instant.MIN))
                    .failsWithin(Duration.ofMinutes(1))
                    .withThrowableThat()
                    .withMessageContaining("a majority of a, b, c");
            return;
        }
        assertThat(cluster.service(CLIENT).rebuild(Instant.MIN).join()).isPresent();
        if (each.third() == Third.EVERYTHING || each.a() == Fault.INTACT || each.a() == Fault.REBOOTED) {
            assertServes(cluster, objects);
        } else {
            assertThat(cluster.via(CLIENT).list("", "", 10).stream().map(StoredObject::key))
                    .containsExactly("1-first", each.third() == Third.SOME ? "2-second" : "doomed");
        }
        eventually(() -> assertThat(cluster.service("c").stoppages()).isEmpty());
    }
}
