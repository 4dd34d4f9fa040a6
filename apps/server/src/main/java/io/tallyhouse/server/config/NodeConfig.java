package io.tallyhouse.server.config;

import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.Failure;
import io.tallyhouse.runtime.Setting;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.transport.PemTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One node's checked configuration. Not a record, whose {@code toString} would show the secrets. */
public final class NodeConfig {
    private static final int MIN_TOKEN_LENGTH = 32;

    private final Settings settings;
    private final List<ClusterNode> members;
    private final ClusterNode self;
    private final Path directory;
    private final ClusterSecret secret;
    private final List<String> adminTokens;
    private final Path file;
    private final Optional<PemTls.Sources> tlsSources;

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
        adminTokens = adminTokens(settings);
        this.file = file.toAbsolutePath();
        tlsSources = findTlsSources();
        String scheme = tlsSources.isPresent() ? "https" : "http";
        if (!self.url().getScheme().equals(scheme) || !self.s3Url().getScheme().equals(scheme)) {
            throw new IllegalArgumentException(
                    "%s tls.certificate, expected %s://host:port as this member's url and s3-url"
                            .formatted(tlsSources.isPresent() ? "with" : "without", scheme));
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

    /** A node leaves this file when it learns that it has been removed, so that `up` does not start it again. */
    public Path removalMarker() {
        return directory.resolve("removed");
    }

    public Path directory() {
        return directory;
    }

    public ClusterSecret secret() {
        return secret;
    }

    public String adminToken() {
        return adminTokens.getFirst();
    }

    public List<String> adminTokens() {
        return adminTokens;
    }

    /** For a node of a larger cluster: with an empty disk, one that knows of no other would found a second cluster. */
    public void requireAnotherMember() {
        if (members.size() == 1) {
            throw Failure.INVALID.because(
                    "the configuration of node %s must first name another member, in member.<id>.* lines"
                            .formatted(self.id()));
        }
    }

    public Path file() {
        return file;
    }

    /** Empty if the node serves without TLS. */
    public Optional<PemTls.Sources> tlsSources() {
        return tlsSources;
    }

    /** Reads and tries the certificate. */
    public Optional<PemTls> loadTls() throws IOException {
        Set<String> hosts = Stream.of(
                        self.peerAddress(),
                        self.url().getAuthority(),
                        self.s3Url().getAuthority())
                .map(address -> HostAndPort.fromString(address).getHost())
                .collect(Collectors.toSet());
        return tlsSources.isPresent() ? Optional.of(new PemTls(tlsSources.get(), hosts)) : Optional.empty();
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

    public Optional<InetSocketAddress> flightListenAddress() {
        return flightUrl().map(url -> listenAddress(url.getAuthority()));
    }

    public Optional<URI> flightUrl() {
        return settings.get(NodeSettings.FLIGHT_PORT)
                .map(port -> URI.create("%s://%s:%d"
                        .formatted(
                                tlsSources.isPresent() ? "grpc+tls" : "grpc",
                                self.url().getHost(),
                                port)));
    }

    public Optional<InetSocketAddress> postgresListenAddress() {
        return postgresUrl().map(url -> listenAddress(url.getAuthority()));
    }

    public Optional<URI> postgresUrl() {
        return settings.get(NodeSettings.POSTGRES_PORT)
                .map(port ->
                        URI.create("postgresql://%s:%d".formatted(self.url().getHost(), port)));
    }

    private InetSocketAddress listenAddress(String advertised) {
        HostAndPort own = HostAndPort.fromString(advertised);
        String override = settings.get(NodeSettings.LISTEN_HOST);
        String host = override.isEmpty() ? own.getHost() : override;
        InetSocketAddress address = new InetSocketAddress(host, own.getPort());
        if (address.isUnresolved()) {
            throw new IllegalArgumentException("cannot listen on " + host + ": no such host");
        }
        if (!address.getAddress().isLoopbackAddress()
                && tlsSources.isEmpty()
                && !settings.get(NodeSettings.PLAINTEXT_BEYOND_LOOPBACK)) {
            throw new IllegalArgumentException(
                    "%s is not a loopback address, and there is no TLS; set tls.certificate, or on a trusted network %s=true"
                            .formatted(host, NodeSettings.PLAINTEXT_BEYOND_LOOPBACK.key()));
        }
        return address;
    }

    private Optional<PemTls.Sources> findTlsSources() {
        if (Stream.of(NodeSettings.TLS_CERTIFICATE, NodeSettings.TLS_KEY, NodeSettings.TLS_AUTHORITY)
                .allMatch(setting -> settings.get(setting).isEmpty())) {
            return Optional.empty();
        }
        return Optional.of(new PemTls.Sources(
                file.resolveSibling(required(settings, NodeSettings.TLS_CERTIFICATE)),
                file.resolveSibling(required(settings, NodeSettings.TLS_KEY)),
                Optional.of(settings.get(NodeSettings.TLS_AUTHORITY))
                        .filter(name -> !name.isEmpty())
                        .map(file::resolveSibling)));
    }

    private static List<String> adminTokens(Settings settings) {
        List<String> tokens = Stream.of(
                        required(settings, NodeSettings.ADMIN_TOKEN), settings.get(NodeSettings.SECOND_ADMIN_TOKEN))
                .filter(token -> !token.isEmpty())
                .toList();
        if (tokens.stream().anyMatch(token -> token.length() < MIN_TOKEN_LENGTH)) {
            throw new IllegalArgumentException(
                    "admin.token needs at least " + MIN_TOKEN_LENGTH + " characters, as does a second one");
        }
        if (Stream.concat(tokens.stream(), Stream.of(settings.get(NodeSettings.CLUSTER_SECRET)))
                .anyMatch(text -> text.startsWith("<") && text.endsWith(">"))) {
            throw new IllegalArgumentException(
                    "a secret is still the manual's placeholder; make one with `openssl rand -hex 32`");
        }
        if (tokens.contains(settings.get(NodeSettings.CLUSTER_SECRET))) {
            throw new IllegalArgumentException(
                    "an admin token is sent with requests, so it cannot be the cluster's secret");
        }
        return tokens;
    }

    private static String required(Settings settings, Setting<String> setting) {
        String value = settings.get(setting);
        if (value.isEmpty()) {
            throw new IllegalArgumentException("the setting " + setting.key() + " is required");
        }
        return value;
    }
}
