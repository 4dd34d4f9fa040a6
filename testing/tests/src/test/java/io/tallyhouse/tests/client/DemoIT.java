package io.tallyhouse.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
    @Test
    void theDemoPassesItsChecksAndLeavesNothingBehind(@TempDir Path scratch) {
        List<String> lines = CommandRun.of("demo --scratch", scratch).lines();

        assertThat(lines)
                .filteredOn(line -> line.matches("\\w+( +\\d+){4}( +\\d+%){3} .* ok"))
                .hasSize(9);
        assertThat(lines).anyMatch(line -> line.startsWith("median "));
        assertThat(scratch).isEmptyDirectory();
        assertThat(ProcessHandle.current().children())
                .noneMatch(child -> child.info().commandLine().orElse("").contains(scratch.toString()));
    }
}
