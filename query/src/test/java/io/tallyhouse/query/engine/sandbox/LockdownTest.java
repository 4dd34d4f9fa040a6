package io.tallyhouse.query.engine.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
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
            Sandbox sandbox = sandboxes.borrow("tenant");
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
            Sandbox sandbox = sandboxes.borrow("tenant");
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
            Sandbox first = sandboxes.borrow("tenant");
            first.run("CREATE SCHEMA s", "CREATE VIEW s.v AS SELECT 1", "CREATE TEMP TABLE t AS SELECT 1");
            sandboxes.giveBack("tenant", first);

            assertThat(sandboxes.borrow("tenant")).isSameAs(first);
            assertThat(first.run("SELECT count(*) FROM information_schema.tables"))
                    .isEqualTo("0");
        }
    }

    private Sandboxes sandboxes(boolean confined) {
        Limits limits = new Limits(64 << 20, 1, 1 << 20, new Disk(directory, 0), confined);
        return new Sandboxes(directory.resolve("children"), limits, 1, Duration.ofHours(1), InstantSource.system());
    }
}
