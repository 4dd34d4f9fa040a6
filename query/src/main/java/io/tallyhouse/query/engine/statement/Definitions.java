package io.tallyhouse.query.engine.statement;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.Route;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.Change;
import io.tallyhouse.query.engine.syntax.Name;
import io.tallyhouse.query.engine.syntax.Tokens;
import io.tallyhouse.query.engine.write.Changes;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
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
        if (!isView && !isTable) {
            Change.Builder change = Changes.delete(tenant.route(session.namespace(name)));
            return Plan.Write.of(mayBeAbsent ? Changes.tolerating(change, Failure.NO_SUCH_NAMESPACE) : change);
        }
        TableIdentifier spelled = session.spelling(name, isView);
        Route route = isView ? Views.route(tenant, spelled) : tenant.route(spelled);
        Plan.Write drop = new Plan.Write(
                () -> Changes.delete(session.bound(route, spelled, isView)).build());
        return mayBeAbsent ? drop.ifExists() : drop;
    }
}
