package io.tallyhouse.replication.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.model.RawDisk;
import io.tallyhouse.replication.platform.DamagedException;
import io.tallyhouse.replication.platform.Disk;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.platform.SystemPlatform;
import io.tallyhouse.replication.wire.Batch;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.LogHeader;
import io.tallyhouse.replication.wire.LogRecord;
import io.tallyhouse.runtime.DiskMark;
import io.tallyhouse.runtime.Settings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedLogTest {
    private static final int RETAINED_BYTES = 64 << 10;
    private static final Settings SETTINGS = new Settings(Map.of(
            "replication.log-retained-bytes",
            Integer.toString(RETAINED_BYTES),
            "replication.log-held-bytes",
            "500000"));

    @TempDir
    Path parent;

    private Instant now = Instant.parse("2027-01-01T00:00:00Z");
    private final Platform platform = new SystemPlatform(SETTINGS, () -> now);
    private Path directory;
    private SharedLog log;

    @BeforeEach
    void create() throws IOException {
        directory = parent.resolve("log");
        open();
        for (int group = 0; group < 3; group++) {
            log.group(group).update(state -> state.setIncarnation(7));
        }
    }

    @AfterEach
    void close() throws IOException {
        log.close();
        platform.close();
        Files.delete(DiskMark.fileFor(directory));
    }

    @Test
    void randomAppendsOverwritesFlushesAndRestartsKeepEveryUnflushedEntry() throws IOException {
        Random random = new Random(1);
        List<List<Entry>> model = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int step = 1; step <= 3000; step++) {
            int group = random.nextInt(10) == 0 ? 2 : random.nextInt(2);
            GroupLog groupLog = log.group(group);
            List<Entry> entries = model.get(group);
            int flushed = (int) groupLog.state().getFlushedIndex();
            int action = random.nextInt(100);
            if (action < 90) {
                int keep = Math.max(flushed, entries.size() - (action < 10 ? random.nextInt(5) : 0));
                entries.subList(keep, entries.size()).clear();
                entries.add(entry(keep + 1, step, random.nextInt(1000)));
                groupLog.append(List.of(entries.getLast()), flushed);
            } else if (action < 95 && group != 2) {
                groupLog.flushedThrough(entries.size());
            } else if (action < 99) {
                groupLog.syncNow();
                log.tidy();
            } else {
                reopen();
                for (int each = 0; each < 3; each++) {
                    GroupLog found = log.group(each);
                    int from = (int) found.state().getFlushedIndex();
                    assertThat(found.read(from + 1, Math.max(from, found.lastIndex()), Long.MAX_VALUE))
                            .isEqualTo(model.get(each)
                                    .subList(from, model.get(each).size()));
                    assertThat(found.state().getIncarnation()).isEqualTo(7);
                    assertThat(found.state().getRecovering()).isFalse();
                }
            }
        }
    }

    @Test
    void aGroupThatCannotFlushIsMovedForwardInsteadOfHoldingTheLog() throws IOException {
        append(0, 1, 3);
        append(1, 1, 300);
        log.group(1).flushedThrough(300);
        log.tidy();
        reopen();

        assertThat(log.sizeBytes()).isLessThan(2L * RETAINED_BYTES);
        assertThat(log.group(0).read(1, 3, Long.MAX_VALUE))
                .containsExactly(entry(1, 1, 1000), entry(2, 1, 1000), entry(3, 1, 1000));
    }

    /** Tidying moves a group's entries forward whenever it likes, also while its replica reads them to open. */
    @Test
    void anEntryThatIsNotWrittenYetIsNotTakenForDamage() throws IOException {
        append(1, 1, 1);
        log.group(1).appendUnhurried(List.of(entry(1, 1, 1000)), 0);

        assertThat(log.group(1).read(1, 1, Long.MAX_VALUE)).containsExactly(entry(1, 1, 1000));
    }

    @Test
    void aHoldKeepsEntriesUpToItsLimit() throws IOException {
        log.group(1).hold("peer", 10);
        append(1, 1, 300);
        log.group(1).flushedThrough(300);
        log.tidy();
        assertThat(log.group(1).firstIndex()).isBetween(2L, 10L);

        append(1, 301, 700);
        log.group(1).flushedThrough(700);
        log.tidy();
        assertThat(log.group(1).firstIndex()).isGreaterThan(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 9, 13, 17, 22, 500})
    void aTornLastFrameIsDroppedAndPutsTheGroupsInDoubt(int offsetInFrame) throws IOException {
        append(1, 1, 2);
        long lastFrame = log.sizeBytes();
        append(1, 3, 3);
        flipByte(lastFrame + offsetInFrame);
        reopen();

        assertThat(log.group(1).lastIndex()).isEqualTo(2);
        assertThat(log.group(2).state().getRecovering()).isTrue();
        append(1, 3, 4);
        reopen();
        assertThat(log.group(1).read(1, 4, Long.MAX_VALUE)).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 30})
    void damageBeforeTheTailSetsTheLogAside(int entries) throws IOException {
        append(1, 1, entries);
        flipByte(600);
        assertThatThrownBy(() -> log.group(1).read(1, 1, Long.MAX_VALUE)).isInstanceOf(DamagedException.class);
        reopen();

        assertThat(log.group(1).state().getIncarnation()).isZero();
        assertThat(parent.resolve("log.damaged")).isNotEmptyDirectory();
    }

    @Test
    void aLongerLogFromAnotherRunIsNotProvenCurrent() throws IOException {
        byte[] earlierMark = Files.readAllBytes(DiskMark.fileFor(directory));
        reopen();
        append(1, 1, 3);
        log.close();
        Files.write(DiskMark.fileFor(directory), earlierMark);
        open();

        assertThat(log.group(1).state().getRecovering()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRightDiskIsOldOnlyForTheGroupsThatRanWithoutIt(boolean rebooted) throws IOException {
        for (int group : List.of(1, 2)) {
            log.group(group).update(state -> state.setIncarnation(7));
            append(group, 1, 3);
        }
        log.close();
        Files.move(directory, parent.resolve("right"));
        if (rebooted) {
            Files.delete(DiskMark.fileFor(directory));
        }
        open();
        append(1, 1, 1);
        log.close();
        Disk.deleteTree(directory);
        Files.move(parent.resolve("right"), directory);
        open();

        assertThat(log.group(1).state().getKnownOld()).isTrue();
        assertThat(log.group(2).state().getKnownOld()).isFalse();
        assertThat(log.group(2).state().getRecovering()).isTrue();
    }

    @Test
    void anUnknownFormatIsRefusedAndLeftAlone() throws IOException {
        Files.write(
                directory.resolve("header"),
                LogHeader.newBuilder().setFormatVersion(2).build().toByteArray());

        assertThatThrownBy(this::open).hasMessageContaining("format version 2");
        assertThat(parent.resolve("log.damaged")).doesNotExist();
    }

    @Test
    void afterAFailedSyncNothingIsDurableUntilThatFrameIsWrittenAgainWhole() throws IOException {
        AtomicBoolean full = new AtomicBoolean(true);
        List<ByteBuffer> attempts = new ArrayList<>();
        LogWriter writer = new LogWriter(
                0,
                (position, frame) -> {
                    attempts.add(ByteBuffer.allocate(frame.size())
                            .put(frame.seal(position, 1))
                            .flip());
                    if (full.get()) {
                        throw new IOException("no space");
                    }
                },
                Runnable::run,
                System::nanoTime);
        List<Long> durable = new ArrayList<>();
        for (long runId : List.of(1L, 2L)) {
            writer.afterSync(
                    writer.append(List.of(LogRecord.newBuilder().setRunId(runId).build()))[0],
                    () -> durable.add(runId));
        }

        assertThatThrownBy(writer::sync).hasMessage("no space");
        assertThat(durable).isEmpty();
        assertThat(writer.isFailing()).isTrue();

        full.set(false);
        writer.sync();
        assertThat(durable).containsExactly(1L, 2L);
        assertThat(writer.isFailing()).isFalse();
        assertThat(attempts.subList(0, attempts.size() - 1)).hasSize(4).containsOnly(attempts.getFirst());
        assertThat(attempts.getLast().getLong(0)).isEqualTo(attempts.getFirst().limit());
    }

    @Test
    void aStartWritesTheLastFrameAgainSinceItMayBeOnlyInTheKernelsCache(@TempDir Path other) throws IOException {
        try (LogSegments segments = new LogSegments(other, 4096)) {
            LogWriter writer = new LogWriter(
                    0,
                    (position, frame) -> segments.writeAndSync(position, frame.seal(position, 1)),
                    Runnable::run,
                    System::nanoTime);
            writer.append(List.of(LogRecord.newBuilder().setRunId(1).build()));
            writer.sync();
            Path file = Disk.list(other).getFirst();

            // The cache lets go of the page once the start has read it.
            long end = LogScan.scan(segments, 1, (_, _) -> assertDoesNotThrow(() -> Files.write(file, new byte[4096])));

            assertThat(LogScan.scan(segments, 1, (_, _) -> {})).isPositive().isEqualTo(end);
        }
    }

    /** The more that follows the entry, the further its file has come through reuse. */
    @ParameterizedTest
    @ValueSource(ints = {0, 70, 75, 100})
    void anEntryLeavesEveryFileInHalfTheErasureTimeDespiteRestarts(int following) throws IOException {
        byte[] secret = RawDisk.marker(1);
        // It lengthens its file, so that no later use of the file overwrites it.
        Entry.Builder large = entry(1, 1, 20_000).toBuilder();
        large.getBatchBuilder().addCommands(ByteString.copyFrom(secret));
        log.group(0).append(List.of(large.build()), 1);
        log.group(0).flushedThrough(1);
        log.group(0).syncNow();
        for (int index = 1; index <= following; index++) {
            append(1, index, index);
            log.group(1).flushedThrough(index);
            if (index % 10 == 0) {
                log.tidy();
            }
        }
        assertThat(RawDisk.filesWith(secret, directory)).isNotEmpty();

        restartHourly(12);

        assertThat(RawDisk.filesWith(secret, directory)).isEmpty();
    }

    @Test
    void ageTakesNoEntryThatIsRecentUnflushedOrHeld() throws IOException {
        restartHourly(5);
        append(0, 1, 3);
        append(1, 1, 3);
        log.group(0).flushedThrough(3);
        restartHourly(6);
        assertThat(log.group(0).firstIndex()).isEqualTo(1);
        assertThat(log.awaitsFlush(1)).isFalse();

        log.group(0).hold("peer", 1);
        pass(Duration.ofHours(1));
        assertThat(log.group(0).firstIndex()).isEqualTo(1);

        restartHourly(1);
        assertThat(log.group(0).termAt(3)).isZero();
        append(0, 4, 4);
        assertThat(log.group(0).termBefore(4))
                .as("what a follower at entry 3 needs")
                .isEqualTo(1);
        reopen();
        assertThat(log.group(1).read(1, 3, Long.MAX_VALUE)).hasSize(3);
    }

    @Test
    void aClockThatWasFastDoesNotPutOffExpiry() throws IOException {
        pass(Duration.ofDays(30));
        now = now.minus(Duration.ofDays(30));
        append(0, 1, 1);
        log.group(0).flushedThrough(1);

        restartHourly(12);

        assertThat(log.group(0).termAt(1)).isZero();
    }

    private void restartHourly(int hours) throws IOException {
        for (int hour = 0; hour < hours; hour++) {
            reopen();
            pass(Duration.ofHours(1));
        }
    }

    private void pass(Duration time) throws IOException {
        now = now.plus(time);
        log.sealIfDue();
        log.tidy();
    }

    private void open() throws IOException {
        log = SharedLog.open(directory, SETTINGS, platform, new SimpleMeterRegistry());
    }

    private void reopen() throws IOException {
        log.close();
        open();
    }

    private void append(int group, int from, int to) throws IOException {
        for (int index = from; index <= to; index++) {
            log.group(group).append(List.of(entry(index, 1, 1000)), 0);
            log.group(group).syncNow();
        }
    }

    private void flipByte(long position) throws IOException {
        try (FileChannel file =
                FileChannel.open(Disk.list(directory).getFirst(), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            Disk.write(
                    file,
                    ByteBuffer.wrap(
                            new byte[] {(byte) ~Disk.read(file, position, 1).get()}),
                    position);
        }
    }

    private static Entry entry(long index, int term, int sizeBytes) {
        return Entry.newBuilder()
                .setIndex(index)
                .setTerm(term)
                .setBatch(Batch.newBuilder().addCommands(ByteString.copyFrom(new byte[sizeBytes])))
                .build();
    }
}
