package io.tallyhouse.gateway.http;

import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.Privilege;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.model.catalog.TableName;
import java.util.List;
import java.util.Set;

/**
 * Checks a narrowed credential's request against the name in its path. A route that is not provided for here is refused.
 * See journal/design/grants.md.
 */
final class GrantRules {
    /** Their paths do not say what they reach, so each handler checks that, or shows only the caller's own. */
    private static final Set<String> CHECKED_BY_HANDLERS = Set.of(
            "GET /v1/config",
            "GET P/namespaces",
            "POST P/namespaces",
            "POST N/tables",
            "POST N/views",
            "POST P/tables/rename",
            "POST P/views/rename",
            "GET P/tables/{table-uuid}/credentials",
            "POST P/pins/{pin-id}/renew",
            "GET P/pins/{pin-id}/files",
            "DELETE P/pins/{pin-id}",
            "GET P/queries",
            "POST P/queries",
            "GET P/queries/{query-id}",
            "GET P/queries/{query-id}/rows",
            "GET P/queries/{query-id}/pages/{page}",
            "DELETE P/queries/{query-id}");

    private static final Set<String> APPENDS = Set.of("POST T/events", "POST T/files");

    /** Any grant on the table will do, since they show no row. */
    private static final Set<String> TABLE_LOOK_UPS = Set.of("HEAD T", "GET T/head", "GET T/properties");

    /** Any grant in the namespace will do. */
    private static final Set<String> NAMESPACE_LOOK_UPS = Set.of("HEAD N", "GET N", "GET N/tables", "GET N/views");

    private GrantRules() {}

    /** Returns the client with the role that it has on what the path names. */
    static Client admit(Route route, Request request) {
        Client client = request.client();
        Grants grants = client.grants();
        String call = route.toString()
                .replace(Routes.TABLE, "T")
                .replace(Routes.VIEW, "V")
                .replace(Routes.NAMESPACE, "N")
                .replace(Routes.PREFIX, "P");
        String template = route.template();
        if (settlesAName(call, request)) {
            return client;
        }
        if (template.startsWith(Routes.TABLE) || template.startsWith(Routes.VIEW)) {
            checkRelation(grants, route, call, request.tableName());
            return client.on(request.tableName());
        }
        if (NAMESPACE_LOOK_UPS.contains(call)) {
            List<String> namespace = request.namespace();
            if (!grants.shows(namespace)) {
                throw Failure.NO_SUCH_NAMESPACE.because("Namespace does not exist: " + String.join(".", namespace));
            }
        } else if (!CHECKED_BY_HANDLERS.contains(call)) {
            if (!template.startsWith(Routes.NAMESPACE)) {
                throw Failure.FORBIDDEN.because("this needs a credential that covers the whole tenant");
            }
            grants.require(Privilege.WRITE, request.namespace());
        }
        return client;
    }

    /** Whether it asks if something exists that would change what a name means in SQL, which must be the same for all. */
    private static boolean settlesAName(String call, Request request) {
        Grants grants = request.client().grants();
        return switch (call) {
            case "HEAD T", "HEAD V" -> grants.readsInAnyCase(Grants.path(request.tableName()));
            case "HEAD N" ->
                grants.showsInAnyCase(request.namespace())
                        || (request.namespace().size() == 1
                                && request.namespace()
                                        .getFirst()
                                        .equalsIgnoreCase(request.tenant().name()));
            default -> false;
        };
    }

    /** To a read, what has no grant does not exist. SQL and engines try several spellings of a name, and go on after a 404. */
    private static void checkRelation(Grants grants, Route route, String call, TableName name) {
        List<String> path = Grants.path(name);
        boolean isView = route.template().startsWith(Routes.VIEW);
        if (route.role() != TenantRole.READ) {
            grants.require(APPENDS.contains(call) ? Privilege.APPEND : Privilege.WRITE, path);
        } else if (isView ? !grants.allows(Privilege.READ, path) : !grants.covers(path)) {
            throw (isView ? Kind.VIEW : Kind.TABLE).missing(name);
        } else if (!TABLE_LOOK_UPS.contains(call)) {
            grants.require(Privilege.READ, path);
        }
    }
}
