package io.tallyhouse.gateway.http;

import com.google.common.base.Splitter;
import io.netty.handler.codec.http.HttpMethod;
import io.tallyhouse.gateway.http.Route.Audience;
import io.tallyhouse.model.access.TenantRole;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The routing table. It is filled before the server starts. Adding a route returns its options, for the caller to declare. */
public final class Routes {
    /** A request whose {@code prefix} is not the name of its token's tenant never reaches a handler. */
    public static final String PREFIX = "/v1/{prefix}";

    public static final String NAMESPACE = PREFIX + "/namespaces/{namespace}";
    public static final String TABLE = NAMESPACE + "/tables/{table}";
    public static final String VIEW = NAMESPACE + "/views/{view}";

    /** The routes of one path, and its parameters, still percent-encoded. */
    record Match(Map<HttpMethod, Route> byMethod, Map<String, String> parameters) {}

    /** @param parameters the position of each one's segment */
    private record Resource(int order, Map<String, Integer> parameters, Map<HttpMethod, Route> byMethod) {}

    /** The templates that start with the same segments. */
    private static final class Branch {
        private final Map<String, Branch> bySegment = new HashMap<>();
        private @Nullable Branch anySegment;
        private @Nullable Resource resource;

        Branch forAnySegment() {
            anySegment = Objects.requireNonNullElseGet(anySegment, Branch::new);
            return anySegment;
        }

        @Nullable
        Resource find(String[] segments, int position) {
            if (position == segments.length) {
                return resource;
            }
            Branch exact = bySegment.isEmpty() ? null : bySegment.get(segments[position]);
            Resource one = exact == null ? null : exact.find(segments, position + 1);
            Resource other = anySegment == null ? null : anySegment.find(segments, position + 1);
            return one == null || (other != null && other.order() < one.order()) ? other : one;
        }
    }

    private final Branch root = new Branch();
    private final Map<String, Resource> resources = new LinkedHashMap<>();

    private final Function<Route, Handler> wrapper;

    /** @param wrapper gives the handler that really serves a route */
    public Routes(Function<Route, Handler> wrapper) {
        this.wrapper = wrapper;
    }

    /** A tenant's route from Iceberg's specification. Spell the template as that does: clients compare the text. */
    public UrlOptions standard(HttpMethod method, String template, Handler handler) {
        return standard(usualRole(method), method, template, handler);
    }

    public UrlOptions standard(TenantRole role, HttpMethod method, String template, Handler handler) {
        return add(new Route(method, template, Audience.TENANT, role, true, handler));
    }

    /** GET and HEAD need the read role, and the other methods the write role. */
    public UrlOptions tenant(HttpMethod method, String template, Handler handler) {
        return tenant(usualRole(method), method, template, handler);
    }

    public UrlOptions tenant(TenantRole role, HttpMethod method, String template, Handler handler) {
        return add(new Route(method, template, Audience.TENANT, role, false, handler));
    }

    /** Any but a GET goes into the cluster's audit log. Its body must be empty or a JSON object. */
    public UrlOptions operator(HttpMethod method, String template, Handler handler) {
        return add(new Route(method, template, Audience.OPERATOR, TenantRole.ADMIN, false, handler));
    }

    public void anyone(HttpMethod method, String template, Handler handler) {
        add(new Route(method, template, Audience.ANYONE, TenantRole.READ, false, handler));
    }

    public List<Route> all() {
        return resources.values().stream()
                .flatMap(resource -> resource.byMethod().values().stream())
                .toList();
    }

    /** The first resource that fits. */
    Optional<Match> match(String path) {
        String[] segments = path.split("/", -1);
        Resource found = root.find(segments, 0);
        if (found == null) {
            return Optional.empty();
        }
        Map<String, String> parameters = new HashMap<>();
        found.parameters().forEach((name, position) -> parameters.put(name, segments[position]));
        return Optional.of(new Match(found.byMethod(), parameters));
    }

    private UrlOptions add(Route route) {
        Resource resource = resources.computeIfAbsent(route.template(), this::newResource);
        if (resource.byMethod().putIfAbsent(route.method(), route.handledBy(wrapper.apply(route))) != null) {
            throw new IllegalArgumentException("two handlers for " + route);
        }
        return route.template().startsWith(TABLE) ? route.options().taking("table-uuid") : route.options();
    }

    private static TenantRole usualRole(HttpMethod method) {
        return method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD) ? TenantRole.READ : TenantRole.WRITE;
    }

    private Resource newResource(String template) {
        Resource resource = new Resource(resources.size(), new HashMap<>(), new LinkedHashMap<>());
        Branch branch = root;
        List<String> segments = Splitter.on('/').splitToList(template);
        for (int position = 0; position < segments.size(); position++) {
            String segment = segments.get(position);
            if (segment.startsWith("{")) {
                resource.parameters().put(segment.substring(1, segment.length() - 1), position);
                branch = branch.forAnySegment();
            } else {
                branch = branch.bySegment.computeIfAbsent(segment, _ -> new Branch());
            }
        }
        branch.resource = Objects.requireNonNullElse(branch.resource, resource);
        return resource;
    }
}
