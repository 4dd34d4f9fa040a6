package io.tallyhouse.gateway.http;

import com.google.common.base.Splitter;
import io.netty.handler.codec.http.HttpMethod;
import io.tallyhouse.gateway.http.Route.Audience;
import io.tallyhouse.model.access.TenantRole;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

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

    private final Function<Route, Handler> wrapper;

    /** @param wrapper gives the handler that really serves a route */
    public Routes(Function<Route, Handler> wrapper) {
        this.wrapper = wrapper;
    }

    /** A tenant's route from Iceberg's specification. Spell the template as that does: clients compare the text. */
    public void standard(HttpMethod method, String template, Handler handler) {
        standard(usualRole(method), method, template, handler);
    }

    public void standard(TenantRole role, HttpMethod method, String template, Handler handler) {
        add(new Route(method, template, Audience.TENANT, role, true, handler));
    }

    /** GET and HEAD need the read role, and the other methods the write role. */
    public void tenant(HttpMethod method, String template, Handler handler) {
        tenant(usualRole(method), method, template, handler);
    }

    public void tenant(TenantRole role, HttpMethod method, String template, Handler handler) {
        add(new Route(method, template, Audience.TENANT, role, false, handler));
    }

    /** Any but a GET goes into the cluster's audit log. Its body must be empty or a JSON object. */
    public void operator(HttpMethod method, String template, Handler handler) {
        add(new Route(method, template, Audience.OPERATOR, TenantRole.ADMIN, false, handler));
    }

    public void anyone(HttpMethod method, String template, Handler handler) {
        add(new Route(method, template, Audience.ANYONE, TenantRole.READ, false, handler));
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
        if (resource.byMethod().putIfAbsent(route.method(), route.handledBy(wrapper.apply(route))) != null) {
            throw new IllegalArgumentException("two handlers for " + route);
        }
    }

    private static TenantRole usualRole(HttpMethod method) {
        return method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD) ? TenantRole.READ : TenantRole.WRITE;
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
