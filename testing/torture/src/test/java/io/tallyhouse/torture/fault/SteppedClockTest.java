package io.tallyhouse.torture.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.bench.faults.Impairments;
import io.tallyhouse.replication.rows.Database;
import io.tallyhouse.replication.rows.RocksTuning;
import io.tallyhouse.runtime.ChildJvm;
import io.tallyhouse.runtime.Settings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that a replica asks of its rows may wait for a time on the wall clock. */
class SteppedClockTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {4, -4})
    void rowsAreFlushedCompactedCopiedAndClosed(int days) throws Exception {
        Path disk = Files.createDirectory(directory.resolve("disk"));
        Path output = directory.resolve("output");
        ProcessBuilder builder = ChildJvm.builder(ChildJvm.command(List.of(), Rewriter.class))
                .directory(disk.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        Impairments.install(disk, builder.environment()::putAll).stepClock(Duration.ofDays(days));

        Process rewriter = builder.start();
        try {
            assertThat(rewriter.waitFor(Duration.ofMinutes(1))).as("it ends").isTrue();
            assertThat(rewriter.exitValue()).as(Files.readString(output)).isZero();
        } finally {
            rewriter.destroyForcibly().waitFor();
        }
    }

    /** Makes more flushes than RocksDB accepts without a compaction, and closes while one is under way. */
    static final class Rewriter {
        private Rewriter() {}

        static void main() {
            Random random = new Random(1);
            try (RocksTuning tuning = new RocksTuning(Settings.DEFAULTS, new SimpleMeterRegistry())) {
                Database database = tuning.create(Path.of("rows"));
                for (int round = 0; round < 40; round++) {
                    database.run(rows -> {
                        for (int row = 0; row < 500; row++) {
                            byte[] value = new byte[1000];
                            random.nextBytes(value);
                            rows.put(Ints.toByteArray(random.nextInt(1 << 20)), value);
                        }
                        return ByteString.EMPTY;
                    });
                    database.store(new byte[] {(byte) 0xFF}, Ints.toByteArray(round));
                    database.flush();
                    database.checkpoint(Path.of("copy" + round));
                }
                database.close();
            }
        }
    }
}
