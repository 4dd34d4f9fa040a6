package io.tallyhouse.replication.rows;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MockClock;
import io.micrometer.core.instrument.simple.SimpleConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.model.RawDisk;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import io.tallyhouse.runtime.FlushWatch;
import io.tallyhouse.runtime.Settings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.Env;
import org.rocksdb.Priority;

/** RocksDB's background work. Its threads belong to the whole process, and one test takes them away. */
@Isolated
class RocksTuningTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final int VALUE_BYTES = 1 << 10;

    private final MockClock clock = new MockClock();
    private final MeterRegistry metrics = new SimpleMeterRegistry(SimpleConfig.DEFAULT, clock);
    private final Random random = new Random(1);
    private final RocksTuning tuning = new RocksTuning(Settings.DEFAULTS, metrics);
    private RocksDatabase database;
    private Path directory;

    @BeforeEach
    void open(@TempDir Path directory) {
        this.directory = directory;
        database = (RocksDatabase) tuning.create(directory);
    }

    @AfterEach
    void close() {
        database.close();
        tuning.close();
    }

    /** Only a least time is asked, which no slow machine can break. */
    @Test
    void aCompactionIsNoFasterThanThePace() {
        Stopwatch sinceLastFlush = Stopwatch.createUnstarted();
        for (int file = 0; file < CompactionPace.FLUSHES_A_COMPACTION; file++) {
            write(2 * CompactionPace.LEAST_BYTES_PER_SECOND / CompactionPace.FLUSHES_A_COMPACTION);
            sinceLastFlush.reset().start();
            database.flush();
        }

        await().atMost(PATIENCE).until(() -> database.uncompactedFiles() == 0);

        assertThat(sinceLastFlush.elapsed()).isGreaterThan(Duration.ofMillis(1800));
    }

    @Test
    void aFlushThatMakesNoProgressShowsUntilItEnds() {
        clock.add(FlushWatch.STUCK_AFTER);
        write(VALUE_BYTES);
        assertThat(isStuckAfter(FlushWatch.STUCK_AFTER)).isFalse();

        CompletableFuture<Void> flushed;
        Env threads = Env.getDefault();
        int flushers = threads.getBackgroundThreads(Priority.HIGH);
        int compactors = threads.getBackgroundThreads(Priority.LOW);
        threads.setBackgroundThreads(0, Priority.HIGH).setBackgroundThreads(0, Priority.LOW);
        try {
            flushed = CompletableFuture.runAsync(database::flush);
            await().atMost(PATIENCE).until(() -> isStuckAfter(FlushWatch.STUCK_AFTER));
        } finally {
            threads.setBackgroundThreads(flushers, Priority.HIGH).setBackgroundThreads(compactors, Priority.LOW);
        }

        flushed.join();
        assertThat(isStuckAfter(FlushWatch.STUCK_AFTER)).isFalse();
    }

    @Test
    void idleGroupsDoNotUseUpASmallBudgetOfWriteBuffers(@TempDir Path groups) {
        database.close();
        Settings small = new Settings(Map.of("replication.write-buffer-bytes", Integer.toString(16 << 20)));
        try (RocksTuning tight = new RocksTuning(small, new SimpleMeterRegistry())) {
            List<Database> all = new ArrayList<>();
            try {
                for (int group = 0; group < 10; group++) {
                    database = (RocksDatabase) tight.create(groups.resolve("g" + group));
                    all.add(database);
                    write(10 * VALUE_BYTES);
                }

                IntStream.range(0, 20).forEach(_ -> write(10 * VALUE_BYTES));

                assertThat(groups.resolve("g9")).isDirectoryNotContaining("glob:**.sst");
            } finally {
                all.forEach(Database::close);
            }
        }
    }

    @Test
    void aWriteStopsWaitingForAFlushThatFindsTheDiskFull(@TempDir Path directory) throws IOException {
        database.close();
        tuning.options().setWriteBufferSize(64 << 10);
        database = (RocksDatabase) tuning.create(directory);
        CompletableFuture<Void> writing;
        Env threads = Env.getDefault();
        int flushers = threads.getBackgroundThreads(Priority.HIGH);
        int compactors = threads.getBackgroundThreads(Priority.LOW);
        threads.setBackgroundThreads(0, Priority.HIGH).setBackgroundThreads(0, Priority.LOW);
        try {
            writing = CompletableFuture.runAsync(() -> {
                IntStream.range(0, 20).forEach(_ -> write(128 << 10));
                database.flush();
            });
            await().atMost(PATIENCE)
                    .until(() -> Files.readString(directory.resolve("LOG")).contains("Stopping writes"));
            fill(directory);
        } finally {
            threads.setBackgroundThreads(flushers, Priority.HIGH).setBackgroundThreads(compactors, Priority.LOW);
        }

        assertThat(writing)
                .failsWithin(PATIENCE)
                .withThrowableThat()
                .havingRootCause()
                .withMessageContaining("No space");
    }

    @Test
    void rowsWhoseFlushFoundNoRoomGoOnServingAndClaimNothingForTheDisk(@TempDir Path copy) throws IOException {
        flushWith(rows -> List.of(0x7001, 0x7002).forEach(key -> rows.put(key(key), key(key))));
        store(rows -> rows.put(key(0x7003), key(0x7003)));
        fill(directory);
        assertThatThrownBy(database::flush).rootCause().hasMessageContaining("No space");

        store(rows -> rows.delete(key(0x7001)));
        store(rows -> rows.put(key(0xFE04), key(0xFE04)));
        try (RowSnapshot earlier = database.snapshot(() -> {})) {
            store(rows -> rows.delete(key(0x7003)));
            try (RowSnapshot later = database.snapshot(() -> {})) {
                assertThat(earlier.read(RocksTuningTest::lastValues)).isEqualTo(ByteString.fromHex("70027003FE04"));
                assertThat(later.read(RocksTuningTest::lastValues))
                        .isEqualTo(ByteString.fromHex("7002FE04"))
                        .isEqualTo(database.run(RocksTuningTest::lastValues));
            }
        }

        for (Runnable needsTheDisk : List.<Runnable>of(
                database::flush,
                this::purge,
                () -> database.checkpoint(copy.resolve("rows")),
                () -> write(RocksDatabase.MOST_UNWRITTEN_BYTES + (1 << 20)))) {
            assertThatThrownBy(needsTheDisk::run).rootCause().hasMessageContaining("No space");
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, " + Rows.BULKY})
    void aPurgeLeavesNoTraceOfADeletedKeyOrValue(boolean inBlobFiles, byte keyStart, @TempDir Path directory) {
        database.close();
        tuning.options().setEnableBlobFiles(inBlobFiles);
        database = (RocksDatabase) tuning.create(directory);
        // The first key of its file, which the manifest therefore names.
        byte[] key = Bytes.concat(new byte[] {keyStart, 0, 0, 0}, RawDisk.marker(1));
        byte[] value = RawDisk.marker(2);
        flushWith(rows -> rows.put(key, value));
        purge();
        flushWith(rows -> rows.delete(key));
        assertThat(RawDisk.filesWith(key, directory)).anyMatch(file -> file.startsWith("MANIFEST"));
        assertThat(RawDisk.filesWith(value, directory)).anyMatch(file -> file.endsWith(inBlobFiles ? ".blob" : ".sst"));

        purge();
        flushWith(_ -> {});

        await().atMost(PATIENCE)
                .untilAsserted(
                        () -> assertThat(RawDisk.filesWith(key, directory)).isEmpty());
        assertThat(RawDisk.filesWith(value, directory)).isEmpty();
    }

    @Test
    void aPurgeRewritesOnlyTheFilesThatWritesBeforeItsMarkHaveReached(@TempDir Path directory) {
        database.close();
        tuning.options().setTargetFileSizeBase(128 << 10).setMaxBytesForLevelBase(1 << 20);
        database = (RocksDatabase) tuning.create(directory);
        byte[] key = Ints.toByteArray(1 << 29);
        byte[] value = RawDisk.marker(3);
        write(4 << 20);
        flushWith(rows -> rows.put(key, value));
        purge();
        Set<String> before = tableFiles(directory);
        long mark = database.mark();

        storeAlone(rows -> rows.delete(key));
        assertThat(database.needsPurge(mark)).isFalse();
        database.purge(mark);
        assertThat(tableFiles(directory)).hasSizeGreaterThan(15).containsAll(before);

        purge();
        await().atMost(PATIENCE)
                .untilAsserted(
                        () -> assertThat(RawDisk.filesWith(value, directory)).isEmpty());
        assertThat(Sets.difference(before, tableFiles(directory))).hasSizeBetween(1, 3);

        storeAlone(_ -> {});
        assertThat(database.needsPurge(database.mark())).isFalse();
    }

    @Test
    void aValueThatAQueryKeptThroughOnePurgeGoesWithTheNext(@TempDir Path directory) {
        database.close();
        database = (RocksDatabase) tuning.create(directory);
        byte[] value = RawDisk.marker(4);
        flushWith(rows -> rows.put(key(1), value));
        try (RowSnapshot _ = database.snapshot(() -> {})) {
            flushWith(rows -> rows.delete(key(1)));
            purge();
            assertThat(RawDisk.filesWith(value, directory)).isNotEmpty();
        }
        purge();

        await().atMost(PATIENCE)
                .untilAsserted(
                        () -> assertThat(RawDisk.filesWith(value, directory)).isEmpty());
    }

    @Test
    void aPurgeGivesWayToAStopBeforeItHasEnded() {
        for (int file = 0; file < 3; file++) {
            write(CompactionPace.LEAST_BYTES_PER_SECOND);
            database.flush();
        }
        CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS).execute(database::cancelPurges);

        assertThatThrownBy(this::purge).hasMessage("the replica has stopped");
        assertThat(database.uncompactedFiles()).isEqualTo(3);
    }

    @Test
    void scansCrossIntoTheBulkyRowsWhichAreFlushedWithTheOthers(@TempDir Path copy) throws IOException {
        List<Integer> keys = List.of(0x0100, 0x7F00, 0xFE00, 0xFE05);
        database.run(rows -> {
            keys.forEach(key -> rows.put(key(key), key(key)));
            return ByteString.EMPTY;
        });
        write(0);
        database.flush();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(file.getFileName()));
            }
        }
        database.close();
        database = (RocksDatabase) tuning.open(copy);

        List<Integer> points = List.of(0, 0x0100, 0x8000, 0xFE00, 0xFE03, 0xFE09, 0xFF01);
        for (List<Integer> scan : Lists.cartesianProduct(points, points, points)) {
            List<Integer> seen = new ArrayList<>();
            database.run(rows -> {
                Rows.Cursor cursor = rows.scan(key(scan.get(0)), key(scan.get(2)));
                for (cursor.seek(key(scan.get(1))); cursor.valid(); cursor.next()) {
                    seen.add((int) ByteBuffer.wrap(rows.get(cursor.key())).getChar());
                }
                return ByteString.EMPTY;
            });
            assertThat(seen)
                    .as("from, seeking and to %s", scan)
                    .isEqualTo(keys.stream()
                            .filter(key -> key >= Math.max(scan.get(0), scan.get(1)) && key < scan.get(2))
                            .toList());
        }
    }

    private static byte[] key(int twoBytes) {
        return new byte[] {(byte) (twoBytes >> 8), (byte) twoBytes};
    }

    private static void fill(Path directory) throws IOException {
        for (int number = 0; number < 100; number++) {
            Path file = directory.resolve("%06d.sst".formatted(number));
            if (!Files.exists(file)) {
                Files.createSymbolicLink(file, Path.of("/dev/full"));
            }
        }
    }

    /** Those after all of {@link #write}'s keys. */
    private static ByteString lastValues(Rows rows) {
        ByteString values = ByteString.EMPTY;
        for (Rows.Cursor cursor = rows.scan(key(0x7000), key(0xFF00)); cursor.valid(); cursor.next()) {
            if (cursor.key().length == 2) {
                values = values.concat(ByteString.copyFrom(rows.get(cursor.key())));
            }
        }
        return values;
    }

    private void store(Consumer<WritableRows> change) {
        database.run(rows -> {
            change.accept(rows);
            return ByteString.EMPTY;
        });
        write(20 * VALUE_BYTES);
    }

    private void storeAlone(Consumer<WritableRows> change) {
        database.run(rows -> {
            change.accept(rows);
            return ByteString.EMPTY;
        });
        write(0);
    }

    private void purge() {
        database.purge(database.mark());
    }

    private static Set<String> tableFiles(Path directory) {
        return Set.of(requireNonNull(directory.toFile().list((_, name) -> name.endsWith(".sst"))));
    }

    private void flushWith(Consumer<WritableRows> change) {
        store(change);
        database.flush();
    }

    private boolean isStuckAfter(Duration time) {
        clock.add(time);
        return metrics.get(FlushWatch.GAUGE).gauge().value() > 0;
    }

    /** Of values that do not compress, all over the keys. */
    private void write(long bytes) {
        database.run(rows -> {
            for (long written = 0; written < bytes; written += VALUE_BYTES) {
                byte[] value = new byte[VALUE_BYTES];
                random.nextBytes(value);
                rows.put(Ints.toByteArray(random.nextInt(1 << 30)), value);
            }
            return ByteString.EMPTY;
        });
        database.store(new byte[] {(byte) 0xFF}, new byte[1]);
    }
}
