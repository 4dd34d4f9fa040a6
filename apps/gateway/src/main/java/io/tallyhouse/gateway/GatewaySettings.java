package io.tallyhouse.gateway;

import com.google.common.base.Splitter;
import io.tallyhouse.gateway.auth.Providers;
import io.tallyhouse.runtime.Setting;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The options of the HTTP front. */
public final class GatewaySettings {
    public static final Setting<Long> MAX_BODY_BYTES =
            Setting.bytes("http.max-body-bytes", 32 << 20, "The largest request body.");
    public static final Setting<Long> BUFFER_BYTES = Setting.bytes(
            "http.buffer-bytes",
            512 << 20,
            "Memory for requests in progress, counted as parsed JSON. One tenant may use half.");
    public static final Setting<Duration> IDLE =
            Setting.seconds("http.idle-seconds", 300, "How long a connection may take to deliver its next request.");
    public static final Setting<Integer> MAX_CONNECTIONS = Setting.count(
            "http.max-connections",
            16_384,
            "Connections that have shown a token; a quarter as many others are kept too.");
    public static final Setting<Duration> TOKEN_LIFETIME =
            Setting.seconds("token.seconds", 3600, "How long an access token lasts.");

    public static final Setting<Optional<URI>> BALANCED_S3_URL = new Setting<>(
            "balancer.s3-url",
            "",
            "A load balancer in front of the nodes' S3 ports, which clients are then given in place of those.",
            text -> Optional.of(text).filter(given -> !given.isEmpty()).map(GatewaySettings::origin));

    public static final Setting<Duration> BALANCER_NOTICE = Setting.millis(
            "balancer.notice-ms",
            3_000,
            "With a load balancer, how long a stopping node fails its health check while it still serves.");

    public static final Setting<Set<String>> ISSUERS = new Setting<>(
            "oidc.issuers",
            "",
            "The OpenID Connect providers that tenants may trust, as URLs with commas between. Nodes fetch their keys.",
            text -> Splitter.on(',')
                    .trimResults()
                    .omitEmptyStrings()
                    .splitToStream(text)
                    .map(GatewaySettings::issuer)
                    .collect(Collectors.toUnmodifiableSet()));

    public static final List<Setting<?>> ALL = List.of(
            ISSUERS,
            BALANCER_NOTICE,
            BALANCED_S3_URL,
            MAX_BODY_BYTES,
            BUFFER_BYTES,
            IDLE,
            MAX_CONNECTIONS,
            TOKEN_LIFETIME);

    private GatewaySettings() {}

    private static URI origin(String text) {
        if (!text.matches("https?://[^/?#@,]+") || URI.create(text).getHost() == null) {
            throw new IllegalArgumentException("expected a scheme, a host and perhaps a port");
        }
        return URI.create(text);
    }

    private static String issuer(String text) {
        if (!Providers.isProtected(URI.create(text))) {
            throw new IllegalArgumentException("expected https, or http on a loopback address");
        }
        return text;
    }
}
