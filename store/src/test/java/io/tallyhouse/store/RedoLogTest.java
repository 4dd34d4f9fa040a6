package io.tallyhouse.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.tallyhouse.store.format.Location;
import io.tallyhouse.store.format.Redo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log on real files, in front of packs and an index that lose any part of what has not been synced. */
class RedoLogTest {
    private static final int LAP_BYTES = 4_000;
    private static final List<String> FILES = List.of("0", "1");

    /** Each batch sets one of a few keys to its stamp, and the stamp of the index. */
    private static final class Volatile implements RedoLog.Target {
        final Map<Location, ByteString> blocks = new HashMap<>();
        final Map<Location, ByteString> unsyncedBlocks = new HashMap<>();
        final List<Long> edits = new ArrayList<>();
        int syncedEdits;
        boolean failNextSync;

        @Override
        public void sync(Set<Long> packs) throws IOException {
            // Long enough for a writer that did not wait to get a lap ahead.
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
            syncNow(packs);
        }

        synchronized void syncNow(Set<Long> packs) throws IOException {
            if (failNextSync) {
                failNextSync = false;
                unsyncedBlocks.clear();
                throw new IOException("the test's disk failed");
            }
            unsyncedBlocks.forEach((location, bytes) -> {
                if (packs.contains(location.getPack())) {
                    blocks.put(location, bytes);
                }
            });
            syncedEdits = edits.size();
        }

        @Override
        public synchronized void rewrite(Location location, ByteString bytes) {
            unsyncedBlocks.put(location, bytes);
        }

        @Override
        public synchronized void reapply(ByteString edit) {
            edits.add(Long.parseLong(edit.toStringUtf8()));
        }

        synchronized Volatile afterPowerLoss(Random random) {
            Volatile left = new Volatile();
            left.blocks.putAll(blocks);
            left.edits.addAll(edits.subList(0, syncedEdits));
            edits.stream().skip(syncedEdits).filter(_ -> random.nextBoolean()).forEach(left.edits::add);
            return left;
        }

        synchronized long stamp() {
            return edits.isEmpty() ? 0 : edits.getLast();
        }

        synchronized Map<Long, Long> index() {
            Map<Long, Long> index = new HashMap<>();
            edits.forEach(stamp -> index.put(stamp % 50, stamp));
            return index;
        }
    }

    private final Volatile disk = new Volatile();
    private final Map<Location, ByteString> acknowledged = new HashMap<>();
    private long stamp;

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void everyBatchOutlivesALossOfPowerAtAnyPoint(long seed) throws IOException {
        Random random = new Random(seed);
        try (RedoLog log = open("live", disk)) {
            for (int step = 0; step < 150; step++) {
                commit(log, step / 20, ByteString.copyFrom(TestCluster.bytes(step, random.nextInt(1, 500))));
                if (random.nextInt(40) == 0) {
                    log.erase(random.nextInt(8));
                }
                if (random.nextInt(5) == 0) {
                    assertNothingIsLostWithThePower(random);
                }
            }
        }
    }

    @Test
    void aBatchThatFailedIsNotReplayedOverALaterOne() throws IOException {
        try (RedoLog log = open("live", disk)) {
            commit(log, 1, text("before"));
            log.append(record(1, text("failed")));
            commit(log, 2, text("after"));

            assertNothingIsLostWithThePower(new Random(1));
        }
    }

    @Test
    void bytesThatAFailedSyncDroppedAreWrittenAgain() throws IOException {
        try (RedoLog log = open("live", disk)) {
            disk.failNextSync = true;
            assertThatThrownBy(() -> fill(log, 1, 3)).hasRootCauseMessage("the test's disk failed");
            fill(log, 2, 3);

            assertNothingIsLostWithThePower(new Random(1));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void noBytesOfAnErasedPackAreLeft(int laterLaps) throws IOException {
        try (RedoLog log = open("live", disk)) {
            for (int batch = 0; batch < 80; batch++) {
                commit(log, 1, text("secret".repeat(3)));
            }
            assertThat(liveText()).contains("secret");
            fill(log, 2, laterLaps);

            log.erase(1);

            assertThat(liveText()).doesNotContain("secret");
        }
    }

    @Test
    void neitherATornRecordNorOneLeftFromAnotherLapIsRead() throws IOException {
        Path path = root.resolve("file");
        ByteBuffer scratch = ByteBuffer.allocate(LAP_BYTES);
        Redo kept = record(1, text("kept"));
        try (RedoFile file = new RedoFile(path)) {
            file.append(record(1, text("past")), scratch);
            file.append(record(1, text("left")), scratch);
            file.endLap();
            file.append(kept, scratch);
            assertThat(file.records()).containsExactly(kept);

            file.append(record(1, text("torn")), scratch);
            Files.writeString(path, Files.readString(path, ISO_8859_1).replace("torn", "left"), ISO_8859_1);
            assertThat(file.records()).containsExactly(kept);
        }
    }

    private void assertNothingIsLostWithThePower(Random random) throws IOException {
        Volatile left = disk.afterPowerLoss(random);
        Path copy = Files.createTempDirectory(root, "copy");
        for (String file : FILES) {
            Files.copy(root.resolve("live").resolve(file), copy.resolve(file));
        }
        open(copy.toString(), left).close();
        assertThat(left.afterPowerLoss(random).index()).isEqualTo(disk.index());
        assertThat(left.blocks).containsAllEntriesOf(acknowledged);
    }

    private RedoLog open(String directory, Volatile target) throws IOException {
        RedoLog log = new RedoLog(root.resolve(directory), LAP_BYTES, target);
        log.replay(target.stamp());
        return log;
    }

    private void fill(RedoLog log, long pack, int laps) throws IOException {
        for (int batch = 0; batch < 8 * laps; batch++) {
            commit(log, pack, text("x".repeat(400)));
        }
    }

    private void commit(RedoLog log, long pack, ByteString blocks) throws IOException {
        Redo record = record(pack, blocks);
        boolean logged = log.append(record);
        disk.rewrite(record.getLocation(), blocks);
        disk.reapply(record.getEdits());
        if (!logged) {
            disk.syncNow(Set.of(pack));
        }
        log.end();
        acknowledged.put(record.getLocation(), blocks);
    }

    private Redo record(long pack, ByteString blocks) {
        stamp++;
        return Redo.newBuilder()
                .setStamp(stamp)
                .setPrevious(disk.stamp())
                .setLocation(Location.newBuilder().setPack(pack).setOffset(stamp))
                .setBlocks(blocks)
                .setEdits(text(Long.toString(stamp)))
                .build();
    }

    private String liveText() throws IOException {
        return Files.readString(root.resolve("live/0"), ISO_8859_1)
                + Files.readString(root.resolve("live/1"), ISO_8859_1);
    }

    private static ByteString text(String text) {
        return ByteString.copyFromUtf8(text);
    }
}
