package io.tallyhouse.query.engine.statement;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.SchemaLimits;
import io.tallyhouse.query.engine.Change;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.scan.ReadQuery;
import io.tallyhouse.query.engine.syntax.Name;
import io.tallyhouse.query.engine.syntax.Numerics;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.syntax.SqlTypes;
import io.tallyhouse.query.engine.write.Draft;
import io.tallyhouse.query.engine.write.NewTable;
import io.tallyhouse.query.engine.write.Redefinition;
import io.tallyhouse.query.engine.write.StatementCommits;
import io.tallyhouse.query.engine.write.TableWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** CREATE [OR REPLACE] TABLE, with its columns or from a query. */
final class CreateTable {
    private static final String SHAPE = Sql.hidden("shape");
    private static final Pattern COLLATED =
            Pattern.compile("(?i)\\bc\\d+ VARCHAR COLLATE (?!\"?(?:c|binary|posix)\\b)");

    private CreateTable() {}

    static StatementPlan plan(StatementContext session, SqlTokens tokens, boolean replaces) {
        session.transaction().origins().replaceTarget();
        boolean mayExist = !replaces && tokens.accept("IF NOT EXISTS");
        Name name = tokens.name();
        List<Types.NestedField> columns = tokens.peek("(") ? columns(session, tokens.parenthesized()) : List.of();
        SqlTokens partitioning = tokens.accept("PARTITIONED BY") ? tokens.parenthesized() : SqlTokens.of("");
        Map<String, String> properties = tokens.accept("WITH") || tokens.accept("TBLPROPERTIES")
                ? TableClauses.properties(tokens.parenthesized())
                : Map.of();
        Optional<PinnedTable> replaced = replaces ? session.findTarget(name, true) : Optional.empty();
        Optional<String> query = Optional.empty();
        if (columns.isEmpty()) {
            tokens.expect("AS");
            if (mayExist && session.exists(session.spelling(name, false), false)) {
                return StatementPlan.NOTHING;
            }
            query = Optional.of(session.bind(tokens.text(), Numerics.COLUMN_DECIMALS));
            columns = session.columns(query.get()).stream().map(session::field).toList();
            SchemaLimits.check(columns);
            columns = UntypedColumns.marked(session, query.get(), columns);
            if (replaced.isPresent() && session.scans().reads(replaced.get())) {
                Types.StructType former = replaced.get().schema().asStruct();
                columns = columns.stream()
                        .map(column -> SqlTypes.keepingDeclaration(column, former))
                        .toList();
            }
            requireNoCollation(session, query.get(), columns);
        } else {
            tokens.expectEnd();
        }

        Schema schema =
                new Schema(TypeUtil.assignFreshIds(Types.StructType.of(columns), new AtomicInteger()::incrementAndGet)
                        .asStructType()
                        .fields());
        ReadQuery.requireDistinctNames(schema);
        NewTable wanted = new NewTable(schema, TableClauses.spec(schema, partitioning), properties);
        if (replaced.isPresent()) {
            return replace(session, replaced.get(), wanted, query);
        }
        TableIdentifier spelled = session.spelling(name, false);
        Change.Builder change;
        try {
            change = query.isEmpty()
                    ? wanted.createEmpty(session.tenant(), spelled)
                    : create(session, spelled, wanted, query.get());
        } catch (RequestException refused) {
            if (refused.failure() != Failure.ALREADY_EXISTS || !(mayExist || replaces)) {
                throw refused;
            }
            return mayExist ? StatementPlan.NOTHING : StatementPlan.Write.overtaken(refused);
        }
        change.setMayBeOvertaken(replaces);
        return StatementPlan.Write.of(mayExist ? StatementCommits.tolerating(change, Failure.ALREADY_EXISTS) : change);
    }

    private static Change.Builder create(
            StatementContext session, TableIdentifier name, NewTable wanted, String query) {
        Redefinition staged = Redefinition.stage(session.tenant(), name, wanted);
        session.load(query);
        TableWriter writer = session.writer();
        return staged.commit(
                writer.write(query, staged.destination()),
                false,
                writer.queryId(),
                session.transaction().origins().summaryOver(""));
    }

    private static StatementPlan replace(
            StatementContext session, PinnedTable table, NewTable wanted, Optional<String> query) {
        session.transaction().redefines(table.name());
        boolean wasRead = session.transaction().rowsRead(table).isPresent();
        session.load(query.orElse("SELECT 1"));
        return new StatementPlan.Write(
                wanted.describes(table) && !isOutdated(session, table)
                        ? session.writer().overwrite(table, query)
                        : session.writer()
                                .redefine(
                                        table,
                                        wanted,
                                        query,
                                        wasRead || session.scans().reads(table)));
    }

    /** A transaction's pin can be from before another's change of definition. */
    private static boolean isOutdated(StatementContext session, PinnedTable table) {
        if (!session.transaction().pins().containsValue(table.pinId())) {
            return false;
        }
        TableMetadata now = Draft.load(session.tenant(), table.name()).current();
        return now.currentSchemaId() != table.schema().schemaId() || !now.spec().compatibleWith(table.spec());
    }

    /** A table cannot keep one, and would compare otherwise than in DuckDB. Only a table's definition shows them, and only for its plain columns. */
    private static void requireNoCollation(StatementContext session, String query, List<Types.NestedField> columns) {
        List<String> texts = IntStream.range(0, columns.size())
                .boxed()
                .flatMap(index -> textsIn("#" + (index + 1), columns.get(index).type()))
                .toList();
        if (texts.isEmpty()) {
            return;
        }
        String selected = Sql.list(
                IntStream.range(0, texts.size()).boxed().toList(), index -> texts.get(index) + " AS c" + index);
        String definition = session.sandbox()
                .run(
                        "CREATE TEMP TABLE %s AS SELECT %s FROM (%s) LIMIT 0".formatted(SHAPE, selected, query),
                        "SELECT sql FROM duckdb_tables()");
        if (COLLATED.matcher(definition).find()) {
            throw Failure.UNSUPPORTED.because("a table cannot keep a column's collation; end the text with COLLATE C");
        }
    }

    /** An expression for each string in a value's type. */
    private static Stream<String> textsIn(String value, Type type) {
        return switch (type) {
            case Types.StringType _ -> Stream.of(value);
            case Types.StructType struct ->
                IntStream.range(0, struct.fields().size())
                        .boxed()
                        .flatMap(index -> textsIn(
                                "struct_extract_at(%s, %d)".formatted(value, index + 1),
                                struct.fields().get(index).type()));
            case Types.ListType list -> textsIn("list_extract(%s, 1)".formatted(value), list.elementType());
            case Types.MapType map ->
                Stream.concat(
                        textsIn("map_keys(%s)[1]".formatted(value), map.keyType()),
                        textsIn("map_values(%s)[1]".formatted(value), map.valueType()));
            default -> Stream.empty();
        };
    }

    private static List<Types.NestedField> columns(StatementContext session, SqlTokens list) {
        List<Types.NestedField> columns = new ArrayList<>();
        for (SqlTokens column : list.list()) {
            columns.add(TableClauses.column(session, column.identifier(), column));
        }
        SchemaLimits.check(columns);
        return columns;
    }
}
