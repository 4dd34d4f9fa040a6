package io.tallyhouse.node.config;

import ch.qos.logback.classic.Level;
import io.tallyhouse.model.Setting;
import java.util.List;

/** Options of the process itself. */
public final class NodeSettings {
    public static final Setting<String> ID = Setting.text("node.id", "", "Which member this node is. Required.");
    public static final Setting<String> DIRECTORY = Setting.text(
            "node.directory", "", "The data directory; a relative path starts at the configuration file. Required.");
    public static final Setting<String> CLUSTER_SECRET =
            Setting.text("cluster.secret", "", "At least 32 random characters, the same on every node. Required.");
    public static final Setting<String> ADMIN_TOKEN =
            Setting.text("admin.token", "", "The operator's bearer token: at least 32 random characters. Required.");
    public static final Setting<String> LISTEN_HOST = Setting.text(
            "listen.host", "", "The interface to listen on, if not the hosts in this member's own addresses.");
    public static final Setting<Boolean> PLAINTEXT_BEYOND_LOOPBACK = Setting.flag(
            "listen.plaintext-beyond-loopback",
            false,
            "Allows listening beyond loopback, although tokens and data cross the network unencrypted.");
    public static final Setting<Level> LOG_LEVEL =
            new Setting<>("log.level", "info", "One of error, warn, info and debug.", NodeSettings::level);

    public static final List<Setting<?>> ALL =
            List.of(ID, DIRECTORY, CLUSTER_SECRET, ADMIN_TOKEN, LISTEN_HOST, PLAINTEXT_BEYOND_LOOPBACK, LOG_LEVEL);

    private NodeSettings() {}

    private static Level level(String text) {
        if (!List.of("error", "warn", "info", "debug").contains(text)) {
            throw new IllegalArgumentException("expected error, warn, info or debug");
        }
        return Level.toLevel(text);
    }
}
