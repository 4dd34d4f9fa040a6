package io.tallyhouse.query.engine.statement;

import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import java.util.List;
import java.util.Optional;

/**
 * What follows INSERT INTO or COPY.
 *
 * @param name the table's, as it is written
 * @param columns empty if none is listed
 */
public record InsertTarget(String name, List<String> columns) {
    /** Takes the name, and the list of columns if one comes next. */
    public static InsertTarget read(SqlTokens tokens) {
        SqlTokens ahead = tokens.copy();
        ahead.name();
        return new InsertTarget(
                tokens.upTo(ahead).text(), NewRow.listedNames(tokens).orElse(List.of()));
    }

    public InsertTarget with(List<String> otherColumns) {
        return new InsertTarget(name, List.copyOf(otherColumns));
    }

    /** A query with the columns that get values. */
    public String shape() {
        return "SELECT %s FROM %s".formatted(columns.isEmpty() ? "*" : Sql.list(columns, Sql::name), name);
    }

    /**
     * The table that has the name now. No grants are checked.
     *
     * @param namespace where one that is named without one is looked for
     */
    public Optional<Table> find(Tenant tenant, String namespace) {
        NamespaceResolver names = new NamespaceResolver(tenant, Grants.parse(List.of()));
        return names.spellings(SqlTokens.of(name).name(), names.of(List.of(namespace))).stream()
                .map(spelling -> Sources.ifPresent(() -> tenant.table(spelling)))
                .flatMap(Optional::stream)
                .findFirst();
    }
}
