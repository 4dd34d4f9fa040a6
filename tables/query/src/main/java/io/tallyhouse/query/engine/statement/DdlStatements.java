package io.tallyhouse.query.engine.statement;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.Change;
import io.tallyhouse.query.engine.syntax.Name;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.write.StatementCommits;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.CreateNamespaceRequest;

/** CREATE SCHEMA, and DROP. */
final class DdlStatements {
    private DdlStatements() {}

    static StatementPlan createNamespace(StatementContext session, SqlTokens tokens) {
        boolean mayExist = tokens.accept("IF NOT EXISTS");
        Namespace namespace = session.namespace(tokens.name());
        tokens.expectEnd();
        Change.Builder change = StatementCommits.post(
                session.tenant().prefix().to("namespaces"),
                CreateNamespaceRequest.builder().withNamespace(namespace).build());
        return StatementPlan.Write.of(mayExist ? StatementCommits.tolerating(change, Failure.ALREADY_EXISTS) : change);
    }

    static StatementPlan drop(StatementContext session, SqlTokens tokens) {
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
            Change.Builder change = StatementCommits.delete(tenant.route(session.namespace(name)));
            return StatementPlan.Write.of(
                    mayBeAbsent ? StatementCommits.tolerating(change, Failure.NO_SUCH_NAMESPACE) : change);
        }
        TableIdentifier spelled = session.spelling(name, isView);
        RoutePath route = isView ? ViewStatements.route(tenant, spelled) : tenant.route(spelled);
        StatementPlan.Write drop = new StatementPlan.Write(() ->
                StatementCommits.delete(session.bound(route, spelled, isView)).build());
        return mayBeAbsent ? drop.ifExists() : drop;
    }
}
