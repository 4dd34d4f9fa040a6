package io.tallyhouse.query.engine.statement;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;

/** SHOW SCHEMAS, TABLES and VIEWS. */
final class ShowStatements {
    private static final int MAX_NAMES = 100_000;

    private ShowStatements() {}

    static String show(StatementContext session, SqlTokens tokens) {
        boolean namespaces = tokens.accept("SCHEMAS") || tokens.accept("NAMESPACES");
        String kind = namespaces ? "" : tokens.accept("TABLES") ? "tables" : tokens.accept("VIEWS") ? "views" : null;
        if (kind == null) {
            throw tokens.unexpected("SCHEMAS, TABLES or VIEWS");
        }
        Namespace parent = tokens.accept("FROM") || tokens.accept("IN")
                ? session.namespace(tokens.name())
                : namespaces ? Namespace.empty() : session.home();
        tokens.expectEnd();
        if (parent.isEmpty() && !namespaces) {
            throw Failure.INVALID.because("name a namespace, as in SHOW TABLES FROM app");
        }
        Tenant tenant = session.tenant();
        Stream<String> all = namespaces
                ? tenant.namespaces(parent).map(Namespace::toString)
                : tenant.rest()
                        .items(tenant.route(parent).to(kind), "identifiers")
                        .map(each -> each.path("name").asText());
        List<String> names = all.limit(session.statement().describeOnly() ? 0 : MAX_NAMES + 1)
                .toList();
        if (names.size() > MAX_NAMES) {
            throw Failure.TOO_LARGE.because("there are over 100,000 names; page through them with the API");
        }
        return "SELECT unnest(CAST([%s] AS VARCHAR[])) AS name".formatted(Sql.list(names, Sql::string));
    }
}
