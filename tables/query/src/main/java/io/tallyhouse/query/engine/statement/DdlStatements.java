package io.tallyhouse.query.engine.statement;

import static io.tallyhouse.model.upgrade.Change.WHOLE_CASCADES;

import com.google.common.collect.Lists;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.DropProtection;
import io.tallyhouse.query.engine.Change;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.syntax.Name;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.system.TenantContents;
import io.tallyhouse.query.engine.write.StatementCommits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.CreateNamespaceRequest;

/** CREATE SCHEMA, and DROP. */
final class DdlStatements {
    /** Where the statement must list them, with a request for each. */
    private static final int MAX_CASCADED = 1_000;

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
        boolean cascades = cascades(tokens);
        boolean purges = isTable && tokens.accept("PURGE");
        tokens.expectEnd();
        Tenant tenant = session.tenant();
        if (!isView && !isTable) {
            Namespace namespace = session.namespace(name);
            if (cascades && namespace.isEmpty()) {
                throw Failure.INVALID.because("a schema's name cannot be empty");
            }
            return new StatementPlan.Write(() -> {
                Change.Builder change = cascades && session.transaction().gate().has(WHOLE_CASCADES)
                        ? StatementCommits.delete(cascade(session, namespace))
                        : StatementCommits.delete(tenant.route(namespace))
                                .addAllFirst(cascades ? emptying(session, namespace) : List.of());
                return (mayBeAbsent || change.getFirstCount() > 0
                                ? StatementCommits.tolerating(change, Failure.NO_SUCH_NAMESPACE)
                                : change)
                        .build();
            });
        }
        TableIdentifier spelled = session.spelling(name, isView);
        RoutePath route = isView ? ViewStatements.route(tenant, spelled) : tenant.route(spelled);
        StatementPlan.Write drop = new StatementPlan.Write(() -> {
            RoutePath bound = session.bound(purges ? route.with("purgeRequested", true) : route, spelled, isView);
            return StatementCommits.delete(
                            session.dropping(bound, spelled, session.binding().uuid()))
                    .build();
        });
        return mayBeAbsent ? drop.ifExists() : drop;
    }

    /** As in DuckDB, only a schema has dependents: a view outlives the tables that it reads. */
    static boolean cascades(SqlTokens tokens) {
        return !tokens.accept("RESTRICT") && tokens.accept("CASCADE");
    }

    /** Only a transaction needs to know what is dropped. */
    private static RoutePath cascade(StatementContext session, Namespace top) {
        RoutePath route = session.tenant().route(top).with(StatementCommits.CASCADE, true);
        if (!session.transaction().keepsReads()) {
            return route;
        }
        TenantContents contents = new TenantContents(session.tenant());
        Namespace[] below = contents.namespacesBelow(top, MAX_CASCADED).toArray(Namespace[]::new);
        List<String> terms = new ArrayList<>();
        for (TenantContents.Relation each : contents.relationsIn(Lists.asList(top, below), MAX_CASCADED)) {
            Sources.ifPresent(() -> session.uuid(each.name(), each.isView()))
                    .ifPresent(uuid ->
                            session.dropping(each.name(), uuid).ifPresent(since -> terms.add(uuid + ":" + since)));
        }
        return terms.isEmpty() ? route : route.with("unchanged-since", String.join(",", terms));
    }

    /** Below the level of whole cascades. */
    private static List<Change> emptying(StatementContext session, Namespace top) {
        TenantContents contents = new TenantContents(session.tenant());
        List<Namespace> below = contents.namespacesBelow(top, MAX_CASCADED);
        List<RoutePath> routes = new ArrayList<>();
        for (TenantContents.Relation each :
                contents.relationsIn(Lists.asList(top, below.toArray(Namespace[]::new)), MAX_CASCADED)) {
            Sources.ifPresent(() -> each.isView()
                            ? session.uuid(each.name(), true)
                            : uuidUnlessProtected(session.tenant(), each.name()))
                    .ifPresent(uuid -> {
                        RoutePath plain = contents.route(each).with("table-uuid", uuid);
                        RoutePath checked = session.dropping(plain, each.name(), uuid);
                        // A drop that a commit can still stop goes before the others.
                        routes.add(checked.equals(plain) ? routes.size() : 0, checked);
                    });
        }
        below.reversed().forEach(namespace -> routes.add(session.tenant().route(namespace)));
        if (!routes.isEmpty()) {
            // It is not empty yet, so this only refuses a sender who may not drop it, before anything is lost.
            routes.addFirst(session.tenant().route(top));
        }
        return routes.stream()
                .map(route -> StatementCommits.tolerating(
                                StatementCommits.delete(route),
                                Failure.NO_SUCH_TABLE,
                                Failure.NO_SUCH_VIEW,
                                Failure.NO_SUCH_NAMESPACE,
                                Failure.NOT_EMPTY)
                        .build())
                .toList();
    }

    /** The shard would refuse too, but only after other tables had gone. A pin, unlike a load, holds nothing afterwards. */
    private static String uuidUnlessProtected(Tenant tenant, TableIdentifier name) {
        PinnedTable table = PinnedTable.take(tenant, name, Map.of());
        PinnedTable.releaseQuietly(tenant, table.pinId());
        if (DropProtection.isOn(table.properties())) {
            throw DropProtection.refusal(name.name());
        }
        return table.uuid().toString();
    }
}
