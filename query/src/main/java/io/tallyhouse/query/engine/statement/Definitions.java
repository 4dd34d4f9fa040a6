package io.tallyhouse.query.engine.statement;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.Route;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.Change;
import io.tallyhouse.query.engine.syntax.Name;
import io.tallyhouse.query.engine.syntax.Tokens;
import io.tallyhouse.query.engine.write.Changes;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.rest.requests.CreateNamespaceRequest;

/** CREATE SCHEMA, and DROP. */
final class Definitions {
    private Definitions() {}

    static Plan createNamespace(Session session, Tokens tokens) {
        boolean mayExist = tokens.accept("IF NOT EXISTS");
        Namespace namespace = session.namespace(tokens.name());
        tokens.expectEnd();
        Change.Builder change = Changes.post(
                session.tenant().prefix().to("namespaces"),
                CreateNamespaceRequest.builder().withNamespace(namespace).build());
        return Plan.Write.of(mayExist ? Changes.tolerating(change, Failure.ALREADY_EXISTS) : change);
    }

    static Plan drop(Session session, Tokens tokens) {
        boolean isView = tokens.accept("VIEW");
        boolean isTable = !isView && tokens.accept("TABLE");
        if (!isView && !isTable && !tokens.accept("SCHEMA") && !tokens.accept("NAMESPACE")) {
            throw tokens.unexpected("TABLE, VIEW or SCHEMA");
        }
        boolean mayBeAbsent = tokens.accept("IF EXISTS");
        Name name = tokens.name();
        tokens.expectEnd();
        Tenant tenant = session.tenant();
        Route route = isView
                ? Views.route(tenant, session.spelling(name, true))
                : isTable ? tenant.route(session.spelling(name, false)) : tenant.route(session.namespace(name));
        Change.Builder change = Changes.delete(route);
        return Plan.Write.of(
                mayBeAbsent
                        ? Changes.tolerating(
                                change, Failure.NO_SUCH_TABLE, Failure.NO_SUCH_VIEW, Failure.NO_SUCH_NAMESPACE)
                        : change);
    }
}
