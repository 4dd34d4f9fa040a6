package io.tallyhouse.node.config;

import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import io.tallyhouse.cluster.ClusterNode;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.Setting;
import io.tallyhouse.model.Settings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** One node's checked configuration. Not a record, whose {@code toString} would show the secrets. */
public final class NodeConfig {
    private static final int MIN_TOKEN_LENGTH = 32;

    private final Settings settings;
    private final List<ClusterNode> members;
    private final ClusterNode self;
    private final Path directory;
    private final ClusterSecret secret;
    private final String adminToken;

    /** @param file where the lines are or will be kept */
    public NodeConfig(Path file, Map<String, String> lines) {
        settings = new Settings(Maps.filterKeys(lines, key -> !key.startsWith(Members.PREFIX)));
        KnownSettings.check(settings);
        members = Members.parse(Maps.filterKeys(lines, key -> key.startsWith(Members.PREFIX)));
        String id = required(settings, NodeSettings.ID);
        self = members.stream()
                .filter(member -> member.id().equals(id))
                .findAny()
                .orElseThrow(
                        () -> new IllegalArgumentException("no member.%s.* settings place this node".formatted(id)));
        directory = file.toAbsolutePath().resolveSibling(required(settings, NodeSettings.DIRECTORY));
        secret = new ClusterSecret(required(settings, NodeSettings.CLUSTER_SECRET));
        adminToken = required(settings, NodeSettings.ADMIN_TOKEN);
        if (adminToken.length() < MIN_TOKEN_LENGTH) {
            throw new IllegalArgumentException("admin.token needs at least " + MIN_TOKEN_LENGTH + " characters");
        }
    }

    public static NodeConfig read(Path file) throws IOException {
        return new NodeConfig(file, ConfigFile.read(file));
    }

    public Settings settings() {
        return settings;
    }

    public List<ClusterNode> members() {
        return members;
    }

    public ClusterNode self() {
        return self;
    }

    public Path directory() {
        return directory;
    }

    public ClusterSecret secret() {
        return secret;
    }

    public String adminToken() {
        return adminToken;
    }

    public InetSocketAddress peerListenAddress() {
        return listenAddress(self.peerAddress());
    }

    public InetSocketAddress httpListenAddress() {
        return listenAddress(self.url().getAuthority());
    }

    public InetSocketAddress s3ListenAddress() {
        return listenAddress(self.s3Url().getAuthority());
    }

    private InetSocketAddress listenAddress(String advertised) {
        HostAndPort own = HostAndPort.fromString(advertised);
        String override = settings.get(NodeSettings.LISTEN_HOST);
        String host = override.isEmpty() ? own.getHost() : override;
        InetSocketAddress address = new InetSocketAddress(host, own.getPort());
        if (address.isUnresolved()) {
            throw new IllegalArgumentException("cannot listen on " + host + ": no such host");
        }
        if (!address.getAddress().isLoopbackAddress() && !settings.get(NodeSettings.PLAINTEXT_BEYOND_LOOPBACK)) {
            throw new IllegalArgumentException(
                    "%s is not a loopback address, and there is no TLS; on a trusted network, set %s=true"
                            .formatted(host, NodeSettings.PLAINTEXT_BEYOND_LOOPBACK.key()));
        }
        return address;
    }

    private static String required(Settings settings, Setting<String> setting) {
        String value = settings.get(setting);
        if (value.isEmpty()) {
            throw new IllegalArgumentException("the setting " + setting.key() + " is required");
        }
        return value;
    }
}
