package io.tallyhouse.gateway.http;

import io.netty.handler.codec.http.HttpMethod;
import io.tallyhouse.admission.Work;
import java.util.Set;

/** What kind of work each route is. Any that is not named here is a read or DDL, so none goes uncharged. */
final class RouteWork {
    private static final Set<String> LISTINGS =
            Set.of("files", "edits", "imports", "snapshots", "tables", "views", "namespaces", "tags", "metering");

    private RouteWork() {}

    static Work of(HttpMethod method, String template) {
        String last = template.substring(template.lastIndexOf('/') + 1);
        if (template.contains("/queries")) {
            return switch (last) {
                case "rows", "{page}" -> Work.RESULT;
                case "queries" -> method.equals(HttpMethod.GET) ? Work.LISTING : Work.QUERY;
                default -> method.equals(HttpMethod.GET) ? Work.QUERY_STATE : Work.QUERY;
            };
        }
        if (method.equals(HttpMethod.GET) && last.equals("{table}")) {
            return Work.LOAD;
        }
        if (method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD)) {
            return method.equals(HttpMethod.GET) && LISTINGS.contains(last) ? Work.LISTING : Work.READ;
        }
        return switch (last) {
            case "commits" -> Work.COMMIT;
            case "{table}" -> method.equals(HttpMethod.POST) ? Work.ENGINE_COMMIT : Work.DDL;
            case "restore", "remove-partitions", "undrop" -> Work.RESTORE;
            case "events" -> Work.INGEST;
            case "files" -> Work.FILE;
            case "plan", "tasks" -> Work.LISTING;
            case "metrics" -> Work.READ;
            case "pins", "renew", "{pin-id}" -> Work.PIN;
            case "tokens" -> Work.SIGN_IN;
            default -> template.contains("/credentials/") ? Work.ACCESS : Work.DDL;
        };
    }
}
