package io.tallyhouse.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.replication.platform.Disk;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.platform.SystemPlatform;
import io.tallyhouse.replication.wire.Batch;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.runtime.DiskMark;
import io.tallyhouse.runtime.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever befalls the log's files, recovery gives no wrong entry, and never loses one while claiming to be whole. */
class RecoveryFuzzTest {
    private static final int SEEDS = Integer.getInteger("fuzz.scale", 1) * 150;
    private static final int ENTRIES = 24;
    private static final Settings SETTINGS = new Settings(Map.of("replication.log-retained-bytes", "32768"));

    @TempDir
    Path parent;

    private final Platform platform = new SystemPlatform(SETTINGS, InstantSource.system());
    private final List<Entry> written = new ArrayList<>();

    @AfterEach
    void stop() {
        platform.close();
    }

    @Test
    void aDamagedLogIsWholeOrInDoubtOrSetAside() throws IOException {
        Path directory = parent.resolve("log");
        write(directory);
        Map<Path, byte[]> original = new TreeMap<>();
        for (Path file : Disk.list(directory)) {
            original.put(file, Files.readAllBytes(file));
        }
        Path mark = DiskMark.fileFor(directory);
        byte[] marked = Files.readAllBytes(mark);
        Set<String> outcomes = new TreeSet<>();
        try {
            for (int seed = 0; seed < SEEDS; seed++) {
                MoreFiles.deleteDirectoryContents(parent, RecursiveDeleteOption.ALLOW_INSECURE);
                Files.createDirectories(directory);
                for (var file : damaged(original, new Random(seed)).entrySet()) {
                    Files.write(file.getKey(), file.getValue());
                }
                Files.write(mark, marked);
                outcomes.add(recover(directory, seed));
            }
        } finally {
            Files.deleteIfExists(mark);
        }
        assertThat(outcomes).contains("whole", "in doubt", "rejoins");
    }

    private void write(Path directory) throws IOException {
        Random random = new Random(0);
        try (SharedLog log = open(directory)) {
            log.group(1).update(state -> state.setIncarnation(7));
            for (int index = 1; index <= ENTRIES; index++) {
                byte[] command = new byte[random.nextInt(900)];
                random.nextBytes(command);
                written.add(Entry.newBuilder()
                        .setIndex(index)
                        .setTerm(1)
                        .setBatch(Batch.newBuilder().addCommands(ByteString.copyFrom(command)))
                        .build());
                log.group(1).append(List.of(written.getLast()), 0);
                log.group(1).syncNow();
            }
        }
    }

    private String recover(Path directory, int seed) throws IOException {
        SharedLog opened;
        try {
            opened = open(directory);
        } catch (IOException refused) {
            assertThat(refused).as("seed %d", seed).hasMessageContaining("format version");
            return "refused";
        }
        List<Entry> found;
        String outcome;
        try (SharedLog log = opened) {
            GroupLog group = log.group(1);
            found = entries(group);
            assertThat(found).as("seed %d", seed).isEqualTo(written.subList((int) group.firstIndex() - 1, (int)
                    group.lastIndex()));
            if (group.state().getIncarnation() == 0) {
                outcome = "rejoins";
            } else if (group.state().getRecovering()) {
                outcome = "in doubt";
            } else {
                assertThat(found).as("seed %d claims to be whole", seed).isEqualTo(written);
                outcome = "whole";
            }
        }
        // What the first recovery wrote must not revive anything that it dropped, nor lose what it kept.
        try (SharedLog again = open(directory)) {
            assertThat(entries(again.group(1)))
                    .as("seed %d, opened again", seed)
                    .isEqualTo(found);
        }
        return outcome;
    }

    private static List<Entry> entries(GroupLog group) throws IOException {
        return group.read(group.firstIndex(), group.lastIndex(), Long.MAX_VALUE);
    }

    private SharedLog open(Path directory) throws IOException {
        return SharedLog.open(directory, SETTINGS, platform, new SimpleMeterRegistry());
    }

    private static Map<Path, byte[]> damaged(Map<Path, byte[]> original, Random random) {
        Map<Path, byte[]> files = new TreeMap<>(original);
        List<Path> names = List.copyOf(original.keySet());
        for (int blows = random.nextInt(1, 4); blows > 0; blows--) {
            Path name = names.get(random.nextInt(names.size()));
            byte[] other = original.get(names.get(random.nextInt(names.size())));
            byte[] bytes = files.getOrDefault(name, new byte[0]).clone();
            int from = random.nextInt(Math.max(1, bytes.length));
            int to = Math.min(bytes.length, from + 1 + random.nextInt(random.nextBoolean() ? 16 : 4096));
            files.put(name, bytes);
            switch (bytes.length == 0 ? 0 : random.nextInt(7)) {
                case 0 -> files.remove(name);
                case 1 -> files.put(name, Arrays.copyOf(bytes, from));
                case 2 -> files.put(name, other);
                case 3 -> Arrays.fill(bytes, from, to, random.nextBoolean() ? 0 : (byte) -1);
                case 4 -> System.arraycopy(other, 0, bytes, from, Math.min(other.length, to - from));
                default -> bytes[from] = (byte) (bytes[from] ^ (1 << random.nextInt(8)));
            }
        }
        return files;
    }
}
