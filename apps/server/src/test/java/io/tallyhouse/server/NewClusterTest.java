package io.tallyhouse.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.KnownBug;
import io.tallyhouse.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No node runs here, so the machine's memory has no record of one, as after a reboot. */
class NewClusterTest {
    private NodeConfig config;

    @BeforeEach
    void configure(@TempDir Path directory) throws IOException {
        StringBuilder text = new StringBuilder("""
                node.id = n1
                node.directory = data
                cluster.secret = %s
                admin.token = %s
                """.formatted(UUID.randomUUID(), UUID.randomUUID()));
        for (int node = 1; node <= 3; node++) {
            text.append("""
                    member.n%1$d.url = http://127.0.0.%1$d:7000
                    member.n%1$d.s3-url = http://127.0.0.%1$d:7001
                    member.n%1$d.peer-address = 127.0.0.%1$d:7002
                    """.formatted(node));
        }
        config = NodeConfig.read(Files.writeString(directory.resolve("node.properties"), text));
    }

    @Test
    void aNewConfigurationOfThreeNodesAsksForAClusterOnce() throws IOException {
        assertThat(asksWithoutADirectory()).isTrue();
        assertThat(asksWithoutADirectory()).isFalse();
    }

    @Test
    void oneFromBeforeTheBootAsksForNoneThoughItHasNoMark() throws IOException {
        Files.setLastModifiedTime(config.file(), FileTime.from(Instant.parse("2001-01-01T00:00:00Z")));

        assertThat(asksWithoutADirectory()).isFalse();
    }

    @Test
    void norDoesOneThatIsWrittenAgainOnAWipedMachine() throws IOException {
        assertThat(asksWithoutADirectory()).isTrue();
        Files.delete(config.startMarker());
        Files.writeString(config.file(), Files.readString(config.file()));

        KnownBug.stillFails(
                "asks again",
                () -> assertThat(asksWithoutADirectory()).as("asks again").isFalse());
    }

    private boolean asksWithoutADirectory() throws IOException {
        NewCluster.withdraw(config.directory());
        Files.deleteIfExists(config.directory());
        NewCluster.askIfConfigured(config);
        return NewCluster.isAskedFor(config.directory());
    }
}
