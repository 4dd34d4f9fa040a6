package io.tallyhouse.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
    @Test
    void theDemoPassesItsChecksAndLeavesNothingBehind(@TempDir Path scratch) {
        List<String> lines = Run.of("demo --scratch", scratch).lines();

        assertThat(lines)
                .filteredOn(line -> line.matches("\\w+ +100 +5000 .* ok .*"))
                .hasSize(3);
        assertThat(scratch).isEmptyDirectory();
        assertThat(ProcessHandle.current().children())
                .noneMatch(child -> child.info().commandLine().orElse("").contains(scratch.toString()));
    }
}
