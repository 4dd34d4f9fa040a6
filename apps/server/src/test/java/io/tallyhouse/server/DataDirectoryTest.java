package io.tallyhouse.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.upgrade.Level;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
    @TempDir
    Path path;

    @Test
    void oneNodeHasItAtATime() throws IOException {
        try (DataDirectory _ = DataDirectory.open(path, "a")) {
            assertThatThrownBy(() -> DataDirectory.open(path, "a")).hasMessageContaining("another node is running");
        }
        try (DataDirectory again = DataDirectory.open(path, "a")) {
            assertThat(again.store()).isDirectory();
        }
    }

    @Test
    void anotherNodesDirectoryIsRefused() throws IOException {
        DataDirectory.open(path, "a").close();
        assertThatThrownBy(() -> DataDirectory.open(path, "b")).hasMessageEndingWith("belongs to node a, not b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"replicas", "store"})
    void aPartOfAnotherClustersDirectoryIsRefused(String part) throws IOException {
        for (String cluster : List.of("production", "staging")) {
            try (DataDirectory directory = DataDirectory.open(path.resolve(cluster), "a")) {
                directory.enter(cluster);
            }
        }
        Files.move(path.resolve("production").resolve(part), path.resolve("right"));
        Files.move(
                path.resolve("staging").resolve(part),
                path.resolve("production").resolve(part));

        assertThatThrownBy(() -> DataDirectory.open(path.resolve("production"), "a"))
                .hasMessageContaining(part + " belongs to cluster staging");
    }

    @Test
    void aStampingThatWasCutShortIsFinished() throws IOException {
        DataDirectory.open(path, "a").close();
        Files.writeString(path.resolve("identity"), "production\n", StandardOpenOption.APPEND);

        try (DataDirectory directory = DataDirectory.open(path, "a")) {
            assertThat(directory.cluster()).contains("production");
            assertThat(directory.store().resolve("identity")).hasSameTextualContentAs(path.resolve("identity"));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void anEarlierFormatIsRaised(int format) throws IOException {
        Path identity =
                Files.writeString(path.resolve("identity"), "tallyhouse data directory, format " + format + "\na\n");
        DataDirectory.open(path, "a").close();
        assertThat(identity).hasContent("tallyhouse data directory, format 5\na\n");
    }

    @Test
    void aRaisedLevelIsKeptEvenIfTheNodeDiedBeforeItHadStampedEveryPart() throws IOException {
        try (DataDirectory directory = DataDirectory.open(path, "a")) {
            directory.raiseTo(Level.SIX);
            directory.raiseTo(Level.FIVE);
        }
        Files.writeString(path.resolve("store/identity"), "tallyhouse data directory, format 5\na\n");

        try (DataDirectory directory = DataDirectory.open(path, "a")) {
            assertThat(directory.level()).isEqualTo(Level.SIX);
            assertThat(path.resolve("store/identity")).hasContent("tallyhouse data directory, format 6\na\n");
        }
    }

    @Test
    void anUnknownFormatIsRefused() throws IOException {
        DataDirectory.open(path, "a").close();
        Path identity = path.resolve("identity");
        Files.writeString(identity, Files.readString(identity).replace("format 5", "format 8"));
        assertThatThrownBy(() -> DataDirectory.open(path, "a")).hasMessageContaining("not in the format");
    }
}
