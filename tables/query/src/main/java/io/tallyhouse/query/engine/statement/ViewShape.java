package io.tallyhouse.query.engine.statement;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.query.engine.ViewText;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.scan.ReadQuery;
import io.tallyhouse.query.engine.syntax.NestedWith;
import io.tallyhouse.query.engine.syntax.NumberedTables;
import io.tallyhouse.query.engine.syntax.Numerics;
import io.tallyhouse.query.engine.syntax.PostgresConstants;
import io.tallyhouse.query.engine.syntax.References;
import io.tallyhouse.query.engine.syntax.References.Reference;
import io.tallyhouse.query.engine.syntax.ShortForms;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.system.TenantContents;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * Works out the columns that one view has now, from its tables' present definitions. It pins nothing, and works outside the
 * statement's transaction, which a broken view would end.
 */
final class ViewShape {
    private static final Set<Failure> UNREADABLE =
            Set.of(Failure.INVALID, Failure.UNSUPPORTED, Failure.FORBIDDEN, Failure.TOO_LARGE, Failure.NO_SUCH_TABLE);

    private static final Pattern BARE_NUMERIC = Pattern.compile("pg_catalog\\.numeric\\b(?!\\s*\\()");

    private final TenantContents contents;
    private final Sandbox sandbox;
    private final NamespaceResolver names;
    private final Function<Namespace, String> schemas;
    private final Map<TableIdentifier, Optional<String>> declared = new HashMap<>();
    private final Set<String> script = new LinkedHashSet<>(List.of("BEGIN"));
    private long chars;

    /** @param schemas gives a schema's name that the statement's own transaction has not taken */
    ViewShape(TenantContents contents, Sandbox sandbox, NamespaceResolver names, Function<Namespace, String> schemas) {
        this.contents = contents;
        this.sandbox = sandbox;
        this.names = names;
        this.schemas = schemas;
    }

    /** Pairs of a name and a type. Empty if the view cannot be read in this way. */
    Optional<JsonNode> columns(TableIdentifier view) {
        try {
            return declare(view).map(name -> {
                add(Sql.describing(name));
                // Two transactions cannot create one schema.
                synchronized (sandbox) {
                    return Sql.json(sandbox.runAside(script.toArray(String[]::new)));
                }
            });
        } catch (RequestException failed) {
            if (UNREADABLE.contains(failed.failure())) {
                return Optional.empty();
            }
            throw failed;
        }
    }

    /** The same table with its row numbers. */
    private String declareNumbered(TableIdentifier name) {
        String schema = "memory." + Sql.hidden("numbered_" + name.namespace());
        String view = schema + "." + Sql.name(name.name());
        add("CREATE SCHEMA IF NOT EXISTS " + schema);
        add("CREATE VIEW %s AS SELECT *, NULL::BIGINT AS %s FROM %s"
                .formatted(view, RowNumbers.NAME, declare(name).orElseThrow()));
        return view;
    }

    private Optional<String> declare(TableIdentifier name) {
        String schema = schemas.apply(name.namespace());
        String view = schema + "." + Sql.name(name.name());
        if (declared.containsKey(name)) {
            return declared.get(name);
        }
        declared.put(name, Optional.of(view));
        Binder.requireFewRelations(declared.size());
        Optional<String> query = contents.tableSchema(name)
                .map(columns -> ReadQuery.shape(columns, false))
                .or(() -> TenantContents.unlessDropped(() -> ViewStatements.text(contents.tenant(), name))
                        .map(this::bind));
        query.ifPresent(rows -> {
            add("CREATE SCHEMA IF NOT EXISTS " + schema);
            add("CREATE VIEW %s AS FROM (%s)".formatted(view, rows));
        });
        declared.put(name, query.map(_ -> view));
        return query.map(_ -> view);
    }

    private String bind(ViewText view) {
        SqlTokens query = PostgresConstants.withWholeNumerics(SqlTokens.of(view.getSql()), false);
        String typed = BARE_NUMERIC
                .matcher(query.text())
                .replaceAll("DECIMAL(%d, %d)".formatted(Numerics.DIGITS, Numerics.MOST_DECIMALS));
        String sql = ShortForms.spelledOut(NestedWith.separated(SqlTokens.of(typed)));
        JsonNode tree = References.parseTree(sql, sandbox.runAside(References.treeOf(sql)));
        Namespace home = Namespace.of(view.getNamespaceList().toArray(String[]::new));
        Function<Reference, TableIdentifier> meaning =
                reference -> reference.name().spellings(home, names.whenCalled(view.getTenant())::spelled).stream()
                        .filter(name ->
                                reference.unit().isEmpty() && declare(name).isPresent())
                        .findFirst()
                        .orElseThrow(
                                () -> Failure.NO_SUCH_TABLE.because("there is no present table " + reference.name()));
        SqlTokens tokens = SqlTokens.of(sql);
        List<Reference> references = References.in(tokens, tree);
        NumberedTables numbered = new NumberedTables(
                tokens,
                tree,
                references,
                each -> contents.tableSchema(meaning.apply(each))
                        .filter(columns -> columns.asStruct().caseInsensitiveField(RowNumbers.NAME) == null)
                        .isPresent());
        return References.replaced(
                sql,
                references,
                each -> numbered.has(each)
                        ? declareNumbered(meaning.apply(each))
                        : declare(meaning.apply(each)).orElseThrow(),
                numbered.exclusions());
    }

    private void add(String statement) {
        chars += statement.length();
        Sql.requireShort(chars);
        script.add(statement);
    }
}
