package io.tallyhouse.gateway.http;

import com.google.common.base.Splitter;
import io.netty.handler.codec.http.HttpMethod;
import io.tallyhouse.gateway.http.Route.Audience;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The routing table. It is filled before the server starts. */
public final class Routes {
    /** A request whose {@code prefix} is not the name of its token's tenant never reaches a handler. */
    public static final String PREFIX = "/v1/{prefix}";

    public static final String NAMESPACE = PREFIX + "/namespaces/{namespace}";
    public static final String TABLE = NAMESPACE + "/tables/{table}";
    public static final String VIEW = NAMESPACE + "/views/{view}";

    private static final Splitter SEGMENTS = Splitter.on('/');

    /** The routes of one path, and its parameters, still percent-encoded. */
    record Match(Map<HttpMethod, Route> byMethod, Map<String, String> parameters) {}

    private record Resource(List<String> segments, Map<HttpMethod, Route> byMethod) {}

    private final Map<String, Resource> resources = new LinkedHashMap<>();

    /** A tenant's route from Iceberg's specification. Spell the template as that does: clients compare the text. */
    public void standard(HttpMethod method, String template, Handler handler) {
        add(new Route(method, template, Audience.TENANT, true, handler));
    }

    public void tenant(HttpMethod method, String template, Handler handler) {
        add(new Route(method, template, Audience.TENANT, false, handler));
    }

    public void operator(HttpMethod method, String template, Handler handler) {
        add(new Route(method, template, Audience.OPERATOR, false, handler));
    }

    public void anyone(HttpMethod method, String template, Handler handler) {
        add(new Route(method, template, Audience.ANYONE, false, handler));
    }

    public List<Route> all() {
        return resources.values().stream()
                .flatMap(resource -> resource.byMethod().values().stream())
                .toList();
    }

    Optional<Match> match(String path) {
        List<String> segments = SEGMENTS.splitToList(path);
        for (Resource resource : resources.values()) {
            if (fits(resource.segments(), segments)) {
                return Optional.of(new Match(resource.byMethod(), parameters(resource.segments(), segments)));
            }
        }
        return Optional.empty();
    }

    private void add(Route route) {
        Resource resource = resources.computeIfAbsent(
                route.template(), template -> new Resource(SEGMENTS.splitToList(template), new LinkedHashMap<>()));
        if (resource.byMethod().putIfAbsent(route.method(), route) != null) {
            throw new IllegalArgumentException("two handlers for " + route);
        }
    }

    private static boolean fits(List<String> template, List<String> segments) {
        if (template.size() != segments.size()) {
            return false;
        }
        // From the end, where templates differ.
        for (int i = template.size() - 1; i >= 0; i--) {
            if (!isParameter(template.get(i)) && !template.get(i).equals(segments.get(i))) {
                return false;
            }
        }
        return true;
    }

    private static Map<String, String> parameters(List<String> template, List<String> segments) {
        Map<String, String> parameters = new HashMap<>();
        for (int i = 0; i < template.size(); i++) {
            String part = template.get(i);
            if (isParameter(part)) {
                parameters.put(part.substring(1, part.length() - 1), segments.get(i));
            }
        }
        return parameters;
    }

    private static boolean isParameter(String segment) {
        return segment.startsWith("{");
    }
}
