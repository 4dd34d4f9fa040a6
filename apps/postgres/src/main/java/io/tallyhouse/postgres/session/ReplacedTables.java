package io.tallyhouse.postgres.session;

import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.statement.InsertTarget;
import io.tallyhouse.query.engine.syntax.SettingChange;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.iceberg.catalog.TableIdentifier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a table its rows back if a transaction dropped it, made it anew, and then ended before it had filled it, as pandas'
 * {@code to_sql} does when an INSERT fails. DDL commits at once, so only UNDROP can do that.
 */
final class ReplacedTables {
    private static final Logger LOG = LoggerFactory.getLogger(ReplacedTables.class);

    /** As many as a transaction can use. */
    private static final int MAX_TABLES = 256;

    private record Replacement(UUID former, UUID empty) {}

    private final Tenant tenant;
    private final SessionSettings settings;
    private final Map<TableIdentifier, UUID> dropped = new HashMap<>();
    private final Map<TableIdentifier, Replacement> replaced = new LinkedHashMap<>();

    ReplacedTables(Tenant tenant, SessionSettings settings) {
        this.tenant = tenant;
        this.settings = settings;
    }

    /** Runs a transaction's DDL, and notes what it replaces. */
    <T> T watch(String sql, Supplier<T> ddl) {
        SqlTokens tokens = SqlTokens.of(sql);
        boolean drops = tokens.accept("DROP TABLE") && dropped.size() < MAX_TABLES;
        if (!drops && (dropped.isEmpty() || !tokens.accept("CREATE TABLE"))) {
            return ddl.get();
        }
        var _ = tokens.accept("IF EXISTS") || tokens.accept("IF NOT EXISTS");
        SqlTokens name = tokens.copy();
        name.name();
        InsertTarget target = new InsertTarget(tokens.upTo(name).text(), List.of());
        Optional<Table> before = find(target);
        tokens.until("PURGE");
        boolean isKept = drops
                && tokens.isEmpty()
                && before.filter(table -> table.head().totalRecords() > 0).isPresent();
        T result = ddl.get();
        if (isKept) {
            dropped.putIfAbsent(before.get().name(), before.get().uuid());
        } else if (!drops && before.isEmpty()) {
            find(target).ifPresent(this::noteCreated);
        }
        return result;
    }

    /** Ends the transaction. Returns the tables that have their former rows again. */
    List<TableIdentifier> end(boolean hasCommitted) {
        List<TableIdentifier> restored = new ArrayList<>();
        replaced.forEach((name, replacement) -> {
            if (!hasCommitted && restore(name, replacement)) {
                restored.add(name);
            }
        });
        dropped.clear();
        replaced.clear();
        return restored;
    }

    private void noteCreated(Table table) {
        Optional.ofNullable(dropped.get(table.name()))
                .ifPresent(former -> replaced.put(table.name(), new Replacement(former, table.uuid())));
    }

    /** The new table stays if anybody has written to it. */
    private boolean restore(TableIdentifier name, Replacement replacement) {
        try {
            RoutePath unchanged =
                    tenant.route(name).with("table-uuid", replacement.empty()).with("unchanged-since", 0);
            var _ = tenant.rest().send("DELETE", unchanged, null, Resend.WITH_KEY);
            String spelled = Sql.name(name.namespace().toString()) + "." + Sql.name(name.name());
            tenant.queries().run("UNDROP TABLE %s UUID '%s'".formatted(spelled, replacement.former()));
            return true;
        } catch (RequestException failed) {
            LOG.info("A replaced table of {} did not get its rows back: {}", tenant.name(), failed.failure());
            return false;
        }
    }

    /** A name that cannot be looked up is for the statement itself to report, and must not fail one that has landed. */
    private Optional<Table> find(InsertTarget name) {
        try {
            return name.find(tenant, settings.get(SettingChange.NAMESPACE));
        } catch (RequestException refused) {
            return Optional.empty();
        }
    }
}
