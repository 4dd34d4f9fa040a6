package io.tallyhouse.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Upkeep.Chore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random histories with a collector that keeps failing, against a model: nothing needed goes, and all else does. */
class RandomHistoriesTest {
    private static final int STEPS = 150;

    private record Lease(long number, long snapshotId, long endsAtMs) {}

    private final Warehouse warehouse = new Warehouse();
    private final List<Set<String>> pathsBySnapshot = new ArrayList<>(List.of(Set.of()));
    private final Map<String, Long> tags = new TreeMap<>();
    private final List<Lease> leases = new ArrayList<>();
    private Random random;
    private StockTable table;
    private int kept;
    private long nowMs;
    private boolean dropped;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 60));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void keepsExactlyWhatIsNeeded(long seed) {
        random = new Random(seed * 7919);
        kept = 1 + random.nextInt(5);
        table = warehouse.createTable(Map.of(
                "history.expire.max-snapshots-to-keep", "" + kept,
                "history.expire.min-snapshots-to-keep", "" + kept));
        TestWorker failing = warehouse.newWorker();
        failing.calls.onAny(_ -> {
            if (random.nextInt(12) == 0) {
                throw Failure.UNAVAILABLE.because("stopped");
            }
        });
        for (int step = 0; step < STEPS; step++) {
            act(step);
            stumble(failing);
            assertThat(table.stored()).as("step %d", step).containsAll(needed());
            if (step % 10 == 0) {
                assertThat(warehouse.worker.problems()).isEmpty();
            }
        }
        leases.clear();
        warehouse.collectForDays();

        assertThat(table.stored()).containsExactlyInAnyOrderElementsOf(needed());
    }

    private void act(int step) {
        switch (dropped ? 8 + random.nextInt(3) : random.nextInt(12)) {
            case 0, 1, 2 -> commit(1 + random.nextInt(3), 0);
            case 3, 4 -> commit(random.nextInt(2), 0.5);
            case 5 -> tagOrUntag();
            case 6 -> pinOrRestore();
            case 7 -> table.writer.bytes(new byte[1], 1);
            case 8 -> release();
            case 9 -> advance(Duration.ofMinutes(random.nextInt(4) == 0 ? 2000 : random.nextInt(90)));
            case 10 -> checkCollectedExactly();
            default -> {
                if (step > STEPS * 2 / 3 && random.nextInt(5) == 0) {
                    table.drop();
                    tags.clear();
                    dropped = true;
                }
            }
        }
    }

    private void commit(int additions, double removedShare) {
        List<FileEntry> add = new ArrayList<>();
        for (int count = 0; count < additions; count++) {
            add.add(table.writer.bytes(new byte[1], 1));
        }
        List<FileEntry> remove = table.dataFiles().stream()
                .filter(_ -> random.nextDouble() < removedShare)
                .toList();
        if (!add.isEmpty() || !remove.isEmpty()) {
            table.commit(Operation.OVERWRITE, add, remove);
            Set<String> paths = new HashSet<>(pathsBySnapshot.getLast());
            add.forEach(file -> paths.add(file.getPath()));
            remove.forEach(file -> paths.remove(file.getPath()));
            pathsBySnapshot.add(paths);
        }
    }

    private void tagOrUntag() {
        String name = "tag" + random.nextInt(3);
        List<Long> choices = retainedOrTagged();
        if (random.nextBoolean() || choices.isEmpty()) {
            table.alter(definition -> definition.removeTags(name));
            tags.remove(name);
        } else {
            long snapshotId = choices.get(random.nextInt(choices.size()));
            table.alter(definition -> definition.putTags(name, snapshotId));
            tags.put(name, snapshotId);
        }
    }

    private void pinOrRestore() {
        List<Long> choices = retainedOrTagged();
        if (choices.isEmpty()) {
            return;
        }
        long snapshotId = choices.get(random.nextInt(choices.size()));
        if (random.nextInt(3) == 0) {
            long head = warehouse
                    .catalog
                    .commits()
                    .restore(table.ref, snapshotId, List.of())
                    .getSnapshotId();
            if (head == pathsBySnapshot.size()) {
                pathsBySnapshot.add(pathsBySnapshot.get((int) snapshotId));
            }
            assertThat(table.livePaths()).containsExactlyInAnyOrderElementsOf(pathsBySnapshot.get((int) snapshotId));
        } else {
            // The odd second keeps its end away from the whole minutes at which the model looks.
            Duration lease = Duration.ofMinutes(random.nextInt(1400)).plusSeconds(1);
            long number = warehouse
                    .catalog
                    .pins()
                    .pin(table.ref, OptionalLong.of(snapshotId), lease)
                    .getNumber();
            leases.add(new Lease(number, snapshotId, nowMs + lease.toMillis()));
        }
    }

    private void release() {
        if (!leases.isEmpty()) {
            warehouse
                    .catalog
                    .pins()
                    .release(
                            table.id,
                            leases.remove(random.nextInt(leases.size())).number());
        }
    }

    private void advance(Duration duration) {
        warehouse.advance(duration);
        nowMs += duration.toMillis();
        leases.removeIf(lease -> lease.endsAtMs() <= nowMs);
    }

    /** Once the collector has caught up, no file that was ever committed is left unless it is needed. */
    private void checkCollectedExactly() {
        advance(TestWorker.LEASE);
        warehouse.collect();
        Set<String> committed = new HashSet<>();
        pathsBySnapshot.forEach(committed::addAll);
        assertThat(table.stored()).filteredOn(committed::contains).containsExactlyInAnyOrderElementsOf(needed());
    }

    private void stumble(TestWorker failing) {
        if (random.nextBoolean()) {
            warehouse.memory.tidy();
        }
        try {
            failing.step(random.nextBoolean() ? Chore.COLLECT : Chore.SWEEP);
        } catch (RequestException stopped) {
            assertThat(stopped).hasMessage("stopped");
        }
    }

    private List<Long> retainedOrTagged() {
        Set<Long> ids = new TreeSet<>(tags.values());
        if (!dropped) {
            LongStream.range(Math.max(1, pathsBySnapshot.size() - kept), pathsBySnapshot.size())
                    .forEach(ids::add);
        }
        return List.copyOf(ids);
    }

    private Set<String> needed() {
        Set<String> paths = new HashSet<>();
        retainedOrTagged().forEach(id -> paths.addAll(pathsBySnapshot.get(id.intValue())));
        leases.forEach(lease -> paths.addAll(pathsBySnapshot.get((int) lease.snapshotId())));
        return paths;
    }
}
