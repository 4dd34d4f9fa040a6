package io.tallyhouse.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.membership.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
    private static final String VALID = """
            node.id = a
            node.directory = data
            cluster.secret = 0123456789abcdef0123456789abcdef
            admin.token = fedcba9876543210fedcba9876543210
            member.a.peer-address = 127.0.0.1:7000
            member.a.url = http://127.0.0.1:7001/
            member.a.s3-url = http://[::1]:7002
            """;

    @TempDir
    Path directory;

    private Path file(String text) throws IOException {
        return Files.writeString(directory.resolve("node.properties"), text);
    }

    private NodeConfig with(Map<String, String> changes) throws IOException {
        Map<String, String> lines = new HashMap<>(ConfigFile.read(file(VALID)));
        lines.putAll(changes);
        return new NodeConfig(file(VALID), lines);
    }

    @Test
    void readsAFileAsWindowsSavesIt() throws IOException {
        NodeConfig config = NodeConfig.read(file("\uFEFF" + VALID.replace("\n", " \r\n")));
        assertThat(config.directory()).isEqualTo(directory.resolve("data"));
        assertThat(config.self().roles()).containsExactlyInAnyOrder(Role.values());
        assertThat(config.self().url()).hasToString("http://127.0.0.1:7001");
        assertThat(config.s3ListenAddress().getPort()).isEqualTo(7002);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            cluster.shard         | 3                     | the nearest is 'cluster.shards'
            cluster.shards        | many                  | cluster.shards cannot be 'many'
            log.level             | loud                  | expected error, warn
            node.id               | b                     | no member.b.*
            node.directory        | ''                    | node.directory is required
            cluster.secret        | short                 | at least 32 characters
            admin.token           | short                 | at least 32 characters
            member.a.uri          | x                     | unknown setting 'member.a.uri'
            admission.store-slots | 64                    | a node sizes its queues by itself
            admission.slots       | 64                    | delete the setting 'admission.slots'
            member.a.roles        | catalog,stoer         | some of catalog, store and worker
            member.a.peer-address | 127.0.0.1             | expected host:port
            member.a.url          | https://127.0.0.1:1   | expected http://host:port
            member.a.url          | http://127.0.0.1:7000 | 127.0.0.1:7000 is given twice
            member.b.roles        | store                 | member.b.peer-address cannot be ''
            """)
    void aMistakeIsNamed(String key, String value, String message) {
        assertThatThrownBy(() -> with(Map.of(key, value)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(message);
    }

    @Test
    void aSettingGivenTwiceIsRefused() {
        assertThatThrownBy(() -> NodeConfig.read(file(VALID + "node.id=b"))).hasMessageEndingWith("node.id twice");
    }

    @Test
    void listeningBeyondLoopbackMustBeAskedFor() throws IOException {
        assertThatThrownBy(with(Map.of("listen.host", "0.0.0.0"))::httpListenAddress)
                .hasMessageContaining("listen.plaintext-beyond-loopback=true");
        assertThatThrownBy(with(Map.of("member.a.peer-address", "192.0.2.1:7000"))::peerListenAddress)
                .hasMessageContaining("no TLS");

        NodeConfig told = with(Map.of("listen.host", "0.0.0.0", "listen.plaintext-beyond-loopback", "true"));
        assertThat(told.httpListenAddress().getAddress().isAnyLocalAddress()).isTrue();
    }
}
