package io.tallyhouse.runtime.tombstones;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** On a real RocksDB, which is too small to flush, and so keeps all its tombstones. */
class TombstonesTest {
    private static final int END = 1_000_000;

    private final AtomicLong skipped = new AtomicLong();
    private final Tombstones tombstones = new Tombstones(skipped::addAndGet);
    private final NavigableSet<Integer> live = new TreeSet<>();
    private RocksDB database;

    private record Moment(Tombstones.View view, SortedKeys stored, NavigableSet<Integer> live) {
        List<Integer> scan(int from, int to) {
            List<Integer> found = new ArrayList<>();
            try (LeapingCursor cursor = view.scan(stored, Ints.toByteArray(from), Ints.toByteArray(to))) {
                for (; cursor.valid(); cursor.next()) {
                    found.add(Ints.fromByteArray(cursor.key()));
                }
            }
            return found;
        }
    }

    @BeforeEach
    void open(@TempDir Path directory) throws RocksDBException {
        RocksDB.loadLibrary();
        database = RocksDB.open(directory.toString());
    }

    @AfterEach
    void close() {
        database.close();
    }

    @Test
    void onlyTheFirstScanStepsOverALongRun() {
        write(List.of(0, 5001), range(1, 5001));

        assertThat(now().scan(0, END)).containsExactly(0, 5001);
        assertThat(skipped.getAndSet(0)).isEqualTo(5000);
        assertThat(now().scan(0, END)).containsExactly(0, 5001);
        assertThat(now().scan(700, 900)).isEmpty();
        assertThat(skipped).hasValue(0);
    }

    @Test
    void queuesThatShareARangeCostLittleHoweverLongTheyHaveRun() {
        Random random = new Random(1);
        for (int turn = 0; turn < 3000; turn++) {
            List<Integer> queued = List.of(random.nextInt(4) * 10_000 + turn, 90_000 - turn);
            write(queued, List.of());
            assertThat(now().scan(0, END)).isEqualTo(queued);
            write(List.of(), queued);
            assertThat(now().scan(0, END)).isEmpty();
            assertThat(skipped.getAndSet(0)).isLessThan(10L * DeadRuns.LEAST_TOMBSTONES);
        }
    }

    @Test
    void rowsThatFillARunLeaveNoSplinters() {
        write(List.of(), range(0, 100));
        now().scan(0, END);
        write(range(100, 1000), List.of());

        assertThat(now().view().runs().size()).isEqualTo(1);
    }

    @Test
    void theRunsThatAreInUseOutlastAnyNumberOfOthers() {
        int width = DeadRuns.LEAST_TOMBSTONES;
        write(List.of(), range(0, (DeadRuns.MOST_RUNS + 10) * width));
        for (int run = 0; run < DeadRuns.MOST_RUNS + 10; run++) {
            now().scan(run * width, (run + 1) * width);
            skipped.set(0);
            now().scan(0, width);
            assertThat(skipped).hasValue(0);
        }

        assertThat(now().view().runs().size()).isLessThan(DeadRuns.MOST_RUNS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, Tombstones.MOST_KEPT_KEYS + 1})
    void anOldSnapshotHidesNoLaterRow(int otherKeys) {
        write(List.of(), range(0, 1000));
        Moment old = now();
        write(range(END, END + otherKeys), List.of());
        write(List.of(400, 600), List.of());

        assertThat(old.scan(0, END)).isEmpty();
        assertThat(now().scan(0, END)).containsExactly(400, 600);
    }

    @Test
    void aScanBesideAWriteHidesNoneOfItsRows() throws RocksDBException {
        write(List.of(), range(0, 1000));
        Moment before = now();
        tombstones.beforeWrite(List.of(Ints.toByteArray(500)), before.stored());
        Moment beside = now();
        database.put(Ints.toByteArray(500), new byte[0]);
        tombstones.afterWrite();

        assertThat(before.view().isCurrent()).isFalse();
        assertThat(beside.scan(0, END)).isEmpty();
        assertThat(now().scan(0, END)).containsExactly(500);
    }

    @Test
    void scansThatFindRunsMeanwhileDoNotMakeAWriteBeginAgain() {
        write(List.of(), range(0, 3000));
        now().scan(0, 1000);
        SortedKeys stored = now().stored();
        AtomicInteger probes = new AtomicInteger();

        tombstones.beforeWrite(List.of(Ints.toByteArray(500)), new SortedKeys() {
            @Override
            public Range open(byte[] from, byte[] to) {
                return stored.open(from, to);
            }

            @Override
            public boolean takesSteps(byte[] from, byte[] to, int steps) {
                int first = 1000 + 100 * probes.incrementAndGet();
                now().scan(first, first + 50);
                return stored.takesSteps(from, to, steps);
            }
        });

        assertThat(probes).hasValue(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void everySnapshotShowsItsOwnRows(int seed) {
        Random random = new Random(seed);
        List<Moment> moments = new ArrayList<>();
        for (int round = 0; round < 600; round++) {
            int first = random.nextInt(2000);
            write(random.ints(random.nextInt(6), 0, 2000).boxed().toList(), range(first, first + random.nextInt(200)));
            moments.add(now());
            Moment moment = moments.get(Math.max(0, round - random.nextInt(8)));
            int from = random.nextInt(2000);
            int to = from + random.nextInt(1000);
            assertThat(moment.scan(from, to))
                    .isEqualTo(List.copyOf(moment.live().subSet(from, to)));
            try (LeapingCursor cursor = moment.view().scan(moment.stored(), new byte[0], Ints.toByteArray(END))) {
                for (int target = from; target < 2000; target += 1 + random.nextInt(300)) {
                    cursor.seek(Ints.toByteArray(target));
                    assertThat(cursor.valid() ? (Integer) Ints.fromByteArray(cursor.key()) : null)
                            .isEqualTo(moment.live().ceiling(target));
                }
            }
        }
    }

    private Moment now() {
        ReadOptions atSnapshot = new ReadOptions().setSnapshot(database.getSnapshot());
        SortedKeys stored =
                new RocksKeys(database, _ -> database.getDefaultColumnFamily(), atSnapshot, IllegalStateException::new);
        return new Moment(tombstones.view(), stored, new TreeSet<>(live));
    }

    private void write(List<Integer> put, List<Integer> deleted) {
        try (WriteBatch batch = new WriteBatch();
                WriteOptions unlogged = new WriteOptions().setDisableWAL(true)) {
            for (int key : deleted) {
                batch.delete(Ints.toByteArray(key));
                live.remove(key);
            }
            for (int key : put) {
                batch.put(Ints.toByteArray(key), new byte[0]);
                live.add(key);
            }
            tombstones.beforeWrite(put.stream().map(Ints::toByteArray).toList(), now().stored());
            database.write(unlogged, batch);
            tombstones.afterWrite();
        } catch (RocksDBException problem) {
            throw new IllegalStateException(problem);
        }
    }

    private static List<Integer> range(int from, int to) {
        return IntStream.range(from, to).boxed().toList();
    }
}
