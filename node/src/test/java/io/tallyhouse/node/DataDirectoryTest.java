package io.tallyhouse.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    @TempDir
    Path path;

    @Test
    void oneNodeHasItAtATime() throws IOException {
        try (DataDirectory _ = DataDirectory.open(path, "a")) {
            assertThatThrownBy(() -> DataDirectory.open(path, "a")).hasMessageContaining("another node is running");
        }
        try (DataDirectory again = DataDirectory.open(path, "a")) {
            assertThat(again.part("store")).isDirectory();
        }
    }

    @Test
    void anotherNodesDirectoryIsRefused() throws IOException {
        DataDirectory.open(path, "a").close();
        assertThatThrownBy(() -> DataDirectory.open(path, "b")).hasMessageEndingWith("belongs to node a, not b");
    }

    @Test
    void theFirstFormatIsRaised() throws IOException {
        Path identity = Files.writeString(path.resolve("identity"), "tallyhouse data directory, format 1\na\n");
        DataDirectory.open(path, "a").close();
        assertThat(identity).hasContent("tallyhouse data directory, format 2\na\n");
    }

    @Test
    void anUnknownFormatIsRefused() throws IOException {
        DataDirectory.open(path, "a").close();
        Path identity = path.resolve("identity");
        Files.writeString(identity, Files.readString(identity).replace("format 2", "format 3"));
        assertThatThrownBy(() -> DataDirectory.open(path, "a")).hasMessageContaining("not in the format");
    }
}
