package io.tallyhouse.server.config;

import ch.qos.logback.classic.Level;
import com.google.common.net.HostAndPort;
import io.tallyhouse.runtime.Setting;
import java.util.List;
import java.util.Optional;

/** Options of the process itself. */
public final class NodeSettings {
    public static final Setting<String> ID = Setting.text("node.id", "", "Which member this node is. Required.");
    public static final Setting<String> DIRECTORY = Setting.text(
            "node.directory", "", "The data directory; a relative path starts at the configuration file. Required.");
    public static final Setting<String> CLUSTER_SECRET =
            Setting.text("cluster.secret", "", "At least 32 random characters, the same on every node. Required.");
    public static final Setting<String> ADMIN_TOKEN =
            Setting.text("admin.token", "", "The operator's bearer token: at least 32 random characters. Required.");
    public static final Setting<String> SECOND_ADMIN_TOKEN = Setting.text(
            "admin.second-token", "", "Another token that counts as the operator's, while one replaces the other.");
    public static final Setting<String> TLS_CERTIFICATE = Setting.text(
            "tls.certificate",
            "",
            "A PEM file with this node's certificate chain. With it, every port takes only TLS.");
    public static final Setting<String> TLS_KEY =
            Setting.text("tls.key", "", "A PEM file with the certificate's private key: PKCS#8, unencrypted.");
    public static final Setting<String> TLS_AUTHORITY = Setting.text(
            "tls.ca",
            "",
            "A PEM file with the authorities that sign the nodes' certificates, if the JDK does not trust them.");
    public static final Setting<String> LISTEN_HOST = Setting.text(
            "listen.host", "", "The interface to listen on, if not the hosts in this member's own addresses.");
    public static final Setting<Boolean> PLAINTEXT_BEYOND_LOOPBACK = Setting.flag(
            "listen.plaintext-beyond-loopback",
            false,
            "Allows listening beyond loopback without TLS, so that tokens and data cross the network unencrypted.");
    public static final Setting<Optional<Integer>> FLIGHT_PORT = port("flight.port", "Arrow Flight SQL");
    public static final Setting<Optional<Integer>> POSTGRES_PORT = port("postgres.port", "PostgreSQL's clients");
    public static final Setting<Level> LOG_LEVEL =
            new Setting<>("log.level", "info", "One of error, warn, info and debug.", NodeSettings::level);
    public static final Setting<Boolean> LOG_JSON =
            Setting.flag("log.json", false, "Whether each log entry is one line of JSON, in place of text.");

    public static final List<Setting<?>> ALL = List.of(
            ID,
            DIRECTORY,
            CLUSTER_SECRET,
            ADMIN_TOKEN,
            SECOND_ADMIN_TOKEN,
            TLS_CERTIFICATE,
            TLS_KEY,
            TLS_AUTHORITY,
            LISTEN_HOST,
            FLIGHT_PORT,
            POSTGRES_PORT,
            PLAINTEXT_BEYOND_LOOPBACK,
            LOG_LEVEL,
            LOG_JSON);

    private NodeSettings() {}

    private static Setting<Optional<Integer>> port(String key, String purpose) {
        return new Setting<>(
                key,
                "",
                "The port for %s, on the host of this member's url. Without it there is none.".formatted(purpose),
                text -> Optional.of(text)
                        .filter(given -> !given.isEmpty())
                        .map(given -> HostAndPort.fromParts("host", Integer.parseInt(given))
                                .getPort()));
    }

    private static Level level(String text) {
        if (!List.of("error", "warn", "info", "debug").contains(text)) {
            throw new IllegalArgumentException("expected error, warn, info or debug");
        }
        return Level.toLevel(text);
    }
}
