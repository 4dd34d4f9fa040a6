package io.tallyhouse.query.engine.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.query.engine.child.ChildMain;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** SQL sent straight to a child, past the check that lets only plain queries through. */
class LockdownTest {
    @TempDir
    Path directory;

    @Test
    void duckDbAloneRefusesOtherFilesSettingsAndExtensions() throws IOException {
        Path secret = Files.writeString(directory.resolve("secret"), "swordfish");
        try (Sandboxes sandboxes = sandboxes(false)) {
            Sandbox sandbox = sandboxes.borrow(new Audience("tenant", Set.of()));
            for (String sql : new String[] {
                "FROM read_text('%s')",
                "FROM read_text('inputs/../../../secret')",
                "COPY (SELECT 1) TO '%s'",
                "ATTACH '%s.db'",
                "LOAD '%s'"
            }) {
                assertThatThrownBy(() -> sandbox.runAside(sql.formatted(secret)))
                        .hasMessageContaining("Permission Error");
            }
            assertThatThrownBy(() -> sandbox.runAside("SET threads = 9")).hasMessageContaining("locked");
            assertThatThrownBy(() -> sandbox.runAside("SELECT 1; SELECT 2"))
                    .hasMessageContaining("multiple statements");
        }
    }

    @Test
    void theKernelKeepsInputsReadOnlyWhereDuckDbDoesNot() throws IOException {
        try (Sandboxes sandboxes = sandboxes(true)) {
            Sandbox sandbox = sandboxes.borrow(new Audience("tenant", Set.of()));
            Path input = Files.writeString(sandbox.resolve("inputs/file"), "rows");

            assertThat(sandbox.run("SELECT content FROM read_text('inputs/file')"))
                    .isEqualTo("rows");
            assertThatThrownBy(() -> sandbox.runAside("COPY (SELECT 1) TO 'inputs/file'"))
                    .hasMessageContaining("Permission denied");
            assertThat(input).hasContent("rows");
        }
    }

    @Test
    void aStatementLeavesNothingDeclaredForTheNext() {
        try (Sandboxes sandboxes = sandboxes(true)) {
            Sandbox first = sandboxes.borrow(new Audience("tenant", Set.of()));
            first.run("CREATE SCHEMA s", "CREATE VIEW s.v AS SELECT 1", "CREATE TEMP TABLE t AS SELECT 1");
            sandboxes.giveBack(new Audience("tenant", Set.of()), first);

            assertThat(sandboxes.borrow(new Audience("tenant", Set.of()))).isSameAs(first);
            assertThat(first.run("SELECT count(*) FROM information_schema.tables"))
                    .isEqualTo("0");
        }
    }

    @Test
    void theKernelRefusesABurstOfMemoryThatNobodyIsWatching() {
        try (Sandboxes sandboxes = sandboxes(true)) {
            assertThatThrownBy(() -> sandboxes
                            .borrow(new Audience("tenant", Set.of()))
                            .run("SELECT sum(len(range(range, 150000)))::TEXT FROM range(2048)"))
                    .hasMessageContaining("sql.memory-bytes");
        }
    }

    @Test
    void theKernelRefusesABurstOfWritesThatNobodyIsWatching() {
        try (Sandboxes sandboxes = sandboxes(true)) {
            Sandbox sandbox = sandboxes.borrow(new Audience("tenant", Set.of()));

            assertThatThrownBy(() -> sandbox.run("COPY (FROM range(500000)) TO 'scratch/rows.csv'"))
                    .hasMessageContaining("sql.disk-bytes");
        }
    }

    @Test
    void theKernelRefusesABurstOfWritesToManyFiles() {
        try (Sandboxes sandboxes = sandboxes(true)) {
            Sandbox sandbox = sandboxes.borrow(new Audience("tenant", Set.of()));
            String copy = "COPY (SELECT range % 4 AS k, range FROM range(300000)) TO 'scratch/rows' (PARTITION_BY k)";

            KnownBug.stillFails(
                    "Expecting code to raise a throwable", () -> assertThatThrownBy(() -> sandbox.run(copy)));
        }
    }

    @Test
    void onlyALongStatementRunsAtALowPriority() throws IOException {
        try (Sandboxes sandboxes = sandboxes(true)) {
            Sandbox sandbox = sandboxes.borrow(new Audience("tenant", Set.of()));
            ProcessHandle child = childIn(sandbox.resolve(""));
            sandbox.enforceLimits();
            assertThat(niceness(child)).isEqualTo(niceness(ProcessHandle.current()));

            sandbox.post("SELECT max(hash(range)) FROM range(1000000000000)");
            await().atMost(Duration.ofMinutes(5)).until(() -> {
                sandbox.enforceLimits();
                return niceness(child) >= 10;
            });
        }
    }

    private static ProcessHandle childIn(Path home) throws IOException {
        for (ProcessHandle child : ProcessHandle.current().children().toList()) {
            Path itsHome = Path.of("/proc/" + child.pid() + "/cwd");
            if (Files.exists(itsHome) && Files.isSameFile(itsHome, home)) {
                return child;
            }
        }
        throw new AssertionError("no process runs in " + home);
    }

    private static int niceness(ProcessHandle process) throws IOException {
        String stat = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
        return Integer.parseInt(Splitter.on(' ')
                .splitToList(stat.substring(stat.lastIndexOf(')')))
                .get(17));
    }

    @Test
    void aDiskThatFailsAsAProcessStartsIsNotBlamedOnTheQuery() throws IOException {
        Limits limits = new Limits(64 << 20, 1, 1 << 20, new ScratchDisk(directory, 0), false);
        new Launcher(directory, limits).start().kill(Failure.UNAVAILABLE.because("it has unpacked the library"));
        Path home = directory.resolve("home");
        ProcessBuilder child = Launcher.command(
                home, false, ChildMain.class, directory.resolve(Sandbox.LIBRARY).toString());
        Files.delete(home.resolve(Sandbox.SCRATCH));
        Files.createFile(home.resolve(Sandbox.SCRATCH));

        Sandbox sandbox = new Sandbox(child.start(), home, limits);
        try {
            assertThatThrownBy(() -> sandbox.export("SELECT 1", OutputStream.nullOutputStream()))
                    .hasMessageContaining("the worker cannot use its disk");
        } finally {
            sandbox.kill(Failure.UNAVAILABLE.because("the test is over"));
        }
    }

    private Sandboxes sandboxes(boolean confined) {
        Limits limits = new Limits(64 << 20, 1, 1 << 20, new ScratchDisk(directory, 0), confined);
        return new Sandboxes(directory.resolve("children"), limits, 1, Duration.ofHours(1), InstantSource.system());
    }
}
