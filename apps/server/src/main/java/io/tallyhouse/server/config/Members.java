package io.tallyhouse.server.config;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.tallyhouse.client.Admin;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.Role;
import java.net.URI;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The {@code member.<id>.*} lines of a configuration, which list the cluster's nodes. */
public final class Members {
    static final String PREFIX = "member.";

    private static final Pattern KEY =
            Pattern.compile("member\\.([a-zA-Z0-9][a-zA-Z0-9_-]{0,62})\\.(peer-address|url|s3-url|roles|zone)");

    private Members() {}

    /** The lines that place a member with every role. */
    public static Map<String, String> lines(String id, String peerAddress, URI url, URI s3Url) {
        return Map.of(
                key(id, "peer-address"),
                peerAddress,
                key(id, "url"),
                url.toString(),
                key(id, "s3-url"),
                s3Url.toString());
    }

    /** One member, from its fields without their prefix. */
    public static ClusterNode parse(String id, Map<String, String> fields) {
        if (!KEY.matcher(key(id, "url")).matches()) {
            throw new IllegalArgumentException("an id is 1 to 63 letters, digits, '_' and '-'");
        }
        Map<String, String> lines = new HashMap<>();
        fields.forEach((field, value) -> lines.put(key(id, field), value));
        return parse(lines).getFirst();
    }

    /** The request that adds a member. */
    public static Admin.NewNode toRequest(ClusterNode node, Optional<String> replaces) {
        List<String> roles = node.roles().stream()
                .map(role -> role.name().toLowerCase(Locale.ROOT))
                .toList();
        return new Admin.NewNode(
                node.id(), node.url(), node.s3Url(), node.peerAddress(), roles, node.zone(), replaces.orElse(null));
    }

    static List<ClusterNode> parse(Map<String, String> lines) {
        Set<String> ids = new TreeSet<>();
        for (String key : lines.keySet()) {
            Matcher matcher = KEY.matcher(key);
            if (!matcher.matches()) {
                throw new IllegalArgumentException(
                        "unknown setting '%s'; expected member.<id>.peer-address, .url, .s3-url, .roles or .zone"
                                .formatted(key));
            }
            ids.add(matcher.group(1));
        }
        List<ClusterNode> members = ids.stream().map(id -> member(id, lines)).toList();
        Set<String> taken = new HashSet<>();
        for (ClusterNode member : members) {
            for (String address : member.addresses()) {
                if (!taken.add(address)) {
                    throw new IllegalArgumentException("the address " + address + " is given twice");
                }
            }
        }
        return members;
    }

    private static ClusterNode member(String id, Map<String, String> lines) {
        return new ClusterNode(
                id,
                lines.containsKey(key(id, "roles"))
                        ? value(lines, key(id, "roles"), Members::roles, "some of catalog, store and worker")
                        : EnumSet.allOf(Role.class),
                value(lines, key(id, "peer-address"), Members::hostAndPort, "host:port"),
                value(lines, key(id, "url"), Members::url, "http://host:port or https://host:port"),
                value(lines, key(id, "s3-url"), Members::url, "http://host:port or https://host:port"),
                value(lines, key(id, "zone"), Members::zone, "up to 63 letters, digits, '.', '_' and '-'"),
                ClusterNode.State.ACTIVE);
    }

    private static String key(String id, String field) {
        return PREFIX + id + "." + field;
    }

    private static <T> T value(Map<String, String> lines, String key, Function<String, T> parser, String expected) {
        String text = lines.getOrDefault(key, "").strip();
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException problem) {
            throw new IllegalArgumentException(
                    "setting %s cannot be '%s': expected %s".formatted(key, text, expected), problem);
        }
    }

    private static Set<Role> roles(String text) {
        return Splitter.on(',')
                .trimResults()
                .splitToStream(text.toUpperCase(Locale.ROOT))
                .map(Role::valueOf)
                .collect(Collectors.toSet());
    }

    private static String zone(String text) {
        if (!text.matches("[a-zA-Z0-9._-]{0,63}")) {
            throw new IllegalArgumentException("not a plain name");
        }
        return text;
    }

    private static String hostAndPort(String text) {
        HostAndPort address = HostAndPort.fromString(text);
        if (address.getHost().isEmpty() || address.getPortOrDefault(0) == 0) {
            throw new IllegalArgumentException("no host or no port");
        }
        return text;
    }

    private static URI url(String text) {
        URI url = URI.create(text.replaceFirst("/$", ""));
        if (url.getHost() == null
                || !url.toString().matches("https?://" + Pattern.quote(url.getHost() + ":" + url.getPort()))) {
            throw new IllegalArgumentException("more or less than a scheme, host and port");
        }
        hostAndPort(url.getAuthority());
        return url;
    }
}
