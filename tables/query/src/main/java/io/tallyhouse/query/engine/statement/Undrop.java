package io.tallyhouse.query.engine.statement;

import com.google.common.collect.Maps;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.syntax.Name;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.write.NewTable;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.TableProperties;

/** UNDROP TABLE, which copies a dropped table's rows into a new one, since a dropped table itself never comes back. */
final class Undrop {
    private static final String DROPPED = Sql.hidden("dropped");

    private Undrop() {}

    static StatementPlan plan(StatementContext session, SqlTokens tokens) {
        tokens.expect("TABLE");
        Name name = tokens.name();
        Map<String, Object> terms = new HashMap<>(Map.of("dropped", true));
        if (tokens.accept("UUID")) {
            terms.put("table-uuid", tokens.value());
        }
        Optional<Name> other = tokens.accept("AS") ? Optional.of(tokens.name()) : Optional.empty();
        tokens.expectEnd();
        PinnedTable dropped = session.findTable(name, "dropped", terms)
                .orElseThrow(() -> Failure.NO_SUCH_TABLE.because(
                        "no dropped table %s is kept; it was purged, had never had a row, or was dropped too long ago"
                                .formatted(name)));
        session.scans().declare(DROPPED, dropped, false, false);
        // A path among the properties would lead into the dropped table's location.
        Map<String, String> properties = Maps.filterEntries(
                dropped.properties(),
                property -> !property.getValue().contains(dropped.location())
                        && !property.getKey().equals(TableProperties.DEFAULT_NAME_MAPPING));
        return StatementPlan.Write.of(CreateTable.create(
                session,
                other.map(given -> session.spelling(given, false)).orElse(dropped.name()),
                new NewTable(dropped.schema(), dropped.spec(), properties),
                "FROM " + DROPPED));
    }
}
