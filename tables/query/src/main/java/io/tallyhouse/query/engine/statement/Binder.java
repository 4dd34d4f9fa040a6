package io.tallyhouse.query.engine.statement;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.ViewText;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.scan.ParallelSteps;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.scan.Scans;
import io.tallyhouse.query.engine.statement.Sources.Found;
import io.tallyhouse.query.engine.syntax.FaultyForms;
import io.tallyhouse.query.engine.syntax.JsonArrows;
import io.tallyhouse.query.engine.syntax.ListTests;
import io.tallyhouse.query.engine.syntax.Name;
import io.tallyhouse.query.engine.syntax.NestedWith;
import io.tallyhouse.query.engine.syntax.NewRowsProof;
import io.tallyhouse.query.engine.syntax.NumberedTables;
import io.tallyhouse.query.engine.syntax.Numerics;
import io.tallyhouse.query.engine.syntax.OffsetDays;
import io.tallyhouse.query.engine.syntax.PostgresConstants;
import io.tallyhouse.query.engine.syntax.QualifiedColumns;
import io.tallyhouse.query.engine.syntax.References;
import io.tallyhouse.query.engine.syntax.References.Reference;
import io.tallyhouse.query.engine.syntax.ShortForms;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.syntax.SystemNames;
import io.tallyhouse.query.engine.syntax.TextBytes;
import io.tallyhouse.query.engine.syntax.TimeFormats;
import io.tallyhouse.query.engine.syntax.VaryingForms;
import io.tallyhouse.query.engine.system.SystemCatalog;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/** Checks that a text is one harmless query, and points each table that it names at a view in the child. */
final class Binder {
    /** A name that only our own SQL uses, and that is left as it is. */
    static final String TARGET = "memory.main." + Sql.hidden("target");

    /** The present means the head, even if the clock that dated it is ahead of this machine's. */
    private static final String TIME_IN_MS = """
            SELECT to_json(epoch_ms(CASE WHEN #1 >= now() THEN TIMESTAMPTZ '9999-01-01 00:00:00Z' ELSE #1 END))
            FROM (SELECT CAST(tallyhouse_zoned(tallyhouse_midnight((%s))) AS TIMESTAMPTZ))""";

    private static final Map<String, Long> PRESENT =
            Map.of("timestamp-ms", Instant.parse("9999-01-01T00:00:00Z").toEpochMilli());

    private static final int MAX_RELATIONS = 256;
    private static final int LOOK_UPS_AT_ONCE = 8;

    private record Reading(Found found, boolean withNumbers) {}

    private final Sandbox sandbox;
    private final Scans scans;
    private final Sources sources;
    private final NamespaceResolver names;
    private final SystemCatalog system;
    private final FaultyPlans plans;
    private final WideDecimals decimals;
    private final Map<Reading, String> views = new HashMap<>();
    private final Set<String> takenInLowerCase = new HashSet<>();
    private final Set<String> namespaces = new HashSet<>();
    private final Deque<TableIdentifier> viewsBeingRead = new ArrayDeque<>();
    private boolean makesColumns;
    private boolean varies;

    Binder(Sandbox sandbox, Scans scans, Sources sources, NamespaceResolver names, SystemCatalog system) {
        this.system = system;
        this.names = names;
        this.sandbox = sandbox;
        this.plans = new FaultyPlans(sandbox);
        this.decimals = new WideDecimals(sandbox, scans);
        this.scans = scans;
        this.sources = sources;
    }

    /**
     * @param home where a name with no namespace is looked for
     * @param mostDecimals of a bare numeric
     */
    String bind(String query, Namespace home, int mostDecimals) {
        makesColumns = mostDecimals == Numerics.COLUMN_DECIMALS;
        String bound = OffsetDays.mended(bind(query, home, names), sandbox::run, scans::planAsBound);
        return scans.withFittedNumbers(TextBytes.mended(bound, scans::planAsBound), mostDecimals, decimals::mended);
    }

    private String bind(String query, Namespace home, NamespaceResolver resolver) {
        SqlTokens tokens = parsable(query);
        JsonNode tree = tree(tokens);
        String text = FaultyForms.respelled(tokens, tree, sandbox::run);
        if (!text.equals(tokens.source())) {
            tokens = SqlTokens.of(text);
            tree = tree(tokens);
        }
        scans.notice(tree);
        decimals.notice(tree);
        List<Reference> references = References.in(tokens, tree).stream()
                .filter(reference -> !Sql.isHidden(reference.name().last()))
                .toList();
        system.prepare(
                tokens,
                tree,
                references.stream().map(Reference::name).filter(system::has).toList(),
                this::presentColumns);
        Function<Reference, List<?>> meaning = each -> List.of(each.name(), each.unit(), each.moment());
        List<Reference> distinct = List.copyOf(references.stream()
                .filter(reference -> !system.has(reference.name()))
                .collect(Collectors.toMap(meaning, each -> each, (first, _) -> first))
                .values());
        requireFewRelations(views.size() + distinct.size());
        List<Found> found = ParallelSteps.map(distinct, LOOK_UPS_AT_ONCE, reference -> find(reference, home, resolver));
        Map<List<?>, Found> byMeaning = new HashMap<>();
        for (int index = 0; index < distinct.size(); index++) {
            byMeaning.put(meaning.apply(distinct.get(index)), found.get(index));
        }
        NumberedTables numbered = new NumberedTables(
                tokens,
                tree,
                references,
                each -> Optional.ofNullable(byMeaning.get(meaning.apply(each)))
                        .map(Found::table)
                        .filter(PinnedTable::hidesRowNumbers)
                        .isPresent());
        QualifiedColumns.refuseOver(
                references.stream()
                        .filter(each -> !each.unit().isEmpty() || numbered.has(each))
                        .toList(),
                tree);
        return References.replaced(
                text,
                references,
                each -> system.has(each.name())
                        ? systemView(each)
                        : declare(
                                new Reading(
                                        Objects.requireNonNull(byMeaning.get(meaning.apply(each))), numbered.has(each)),
                                each),
                numbered.exclusions());
    }

    /** The sources whose new rows a query is sure to take: see {@link NewRowsProof}. */
    Set<String> sourcesTakenBy(String query, Function<Name, Optional<NewRowsProof.Source>> sourceNamed) {
        SqlTokens tokens = parsable(query);
        JsonNode tree = tree(tokens);
        return new NewRowsProof(References.in(tokens, tree), sourceNamed).sourcesTakenBy(tree);
    }

    private SqlTokens parsable(String query) {
        SqlTokens tokens =
                withoutShortForms(NestedWith.separated(SystemNames.resolved(PostgresConstants.withWholeNumerics(
                        SqlTokens.of(SqlTokens.of(query).text()), makesColumns))));
        return ListTests.mended(JsonArrows.bound(TimeFormats.spelledOut(tokens)));
    }

    boolean isRepeatable() {
        return !varies && !system.isUsed();
    }

    static void requireFewRelations(int count) {
        if (count > MAX_RELATIONS) {
            throw Failure.TOO_LARGE.because(
                    "a statement can read at most %d tables and views".formatted(MAX_RELATIONS));
        }
    }

    private Optional<JsonNode> presentColumns(TableIdentifier view) {
        Function<Namespace, String> untaken = namespace -> namespaces.contains(schema(namespace))
                ? "memory." + Sql.hidden(namespace.toString())
                : schema(namespace);
        return new ViewShape(system.contents(), sandbox, names, untaken).columns(view);
    }

    private SqlTokens withoutShortForms(SqlTokens query) {
        String spelled = ShortForms.spelledOut(query);
        if (spelled.equals(query.source())) {
            return query;
        }
        // The long forms take more clauses, and a view is stored as it was written.
        References.checkSyntax(Sql.json(sandbox.run(References.treeOf(query.source()))));
        return SqlTokens.of(spelled);
    }

    private static String systemView(Reference reference) {
        if (!reference.unit().isEmpty()) {
            throw Failure.INVALID.because("%s has no snapshots".formatted(reference.name()));
        }
        return SystemCatalog.view(reference.name());
    }

    private JsonNode tree(SqlTokens query) {
        JsonNode tree = References.parseTree(query.source(), sandbox.run(References.treeOf(query.source())));
        plans.avoid(tree);
        varies |= VaryingForms.areIn(tree);
        return tree;
    }

    private Found find(Reference reference, Namespace home, NamespaceResolver resolver) {
        List<TableIdentifier> spellings = resolver.spellings(reference.name(), home);
        // A transaction's present is its own snapshot, whose reads COMMIT checks.
        boolean isPresent =
                sources.transaction().keepsReads() && snapshot(reference).equals(PRESENT);
        Found found = sources.find(
                        spellings,
                        isPresent ? "" : reference.unit() + reference.moment(),
                        () -> isPresent ? Map.of() : snapshot(reference))
                .orElseThrow(() -> Failure.NO_SUCH_TABLE.because("there is no table or view " + spellings.getLast()));
        if (isPresent && found.table() != null && sources.transaction().hasWritten(found.table())) {
            throw Failure.UNSUPPORTED.because(
                    "a transaction cannot read a table that it has changed AT the present time; give a VERSION");
        }
        return found;
    }

    /** A version is a snapshot's id, or as a string a tag. */
    private Map<String, ?> snapshot(Reference reference) {
        if (reference.unit().isEmpty()) {
            return Map.of();
        }
        boolean isTime = reference.unit().equalsIgnoreCase("TIMESTAMP");
        String query = (isTime ? TIME_IN_MS : "SELECT to_json((%s))").formatted(reference.moment());
        SqlTokens written = SqlTokens.of(query);
        JsonNode tree = tree(written);
        if (!References.in(written, tree).isEmpty()) {
            throw Failure.INVALID.because("an AT clause cannot read a table");
        }
        JsonNode value = Sql.json(sandbox.run(FaultyForms.respelled(written, tree, sandbox::run)));
        if (value.isTextual()) {
            return Map.of("tag", value.asText());
        }
        if (!value.isIntegralNumber() || !value.canConvertToLong()) {
            throw Failure.INVALID.because("%s is no snapshot id, tag or time".formatted(reference.moment()));
        }
        return Map.of(isTime ? "timestamp-ms" : "snapshot-id", value.asLong());
    }

    private String declare(Reading reading, Reference reference) {
        Found found = reading.found();
        if (viewsBeingRead.contains(found.name()) && found.table() == null) {
            throw Failure.INVALID.because("the view %s reads itself".formatted(found.name()));
        }
        if (views.containsKey(reading)) {
            return Objects.requireNonNull(views.get(reading));
        }
        String namespace = reading.withNumbers()
                ? "memory." + Sql.name(found.name().namespace() + "..numbered")
                : schema(found.name().namespace());
        String view = namespace + "."
                + Sql.name(found.name().name()
                        + (reference.unit().isEmpty() || sources.lasting().containsValue(found.table())
                                ? ""
                                : "@" + views.size()));
        if (!takenInLowerCase.add(Ascii.toLowerCase(view))) {
            throw Failure.UNSUPPORTED.because(
                    "one statement cannot read %s and a name that differs from it only in case"
                            .formatted(found.name()));
        }
        views.put(reading, view);
        if (namespaces.add(namespace)) {
            sandbox.post("CREATE SCHEMA IF NOT EXISTS " + namespace);
        }
        PinnedTable table = found.table();
        if (table != null) {
            scans.declare(view, table, false, reading.withNumbers());
        } else if (reference.unit().isEmpty()) {
            declareView(view, found.name(), found.source().getView());
        } else {
            throw Failure.INVALID.because("%s is a view, which has no snapshots".formatted(found.name()));
        }
        return view;
    }

    /** A schema with the name of one of DuckDB's catalogs would make that catalog's own names ambiguous. */
    private static String schema(Namespace namespace) {
        return "memory." + Sql.name(namespace + (namespace.toString().matches("(?i)memory|system|temp") ? "." : ""));
    }

    private void declareView(String view, TableIdentifier name, ViewText text) {
        viewsBeingRead.push(name);
        String query = bind(
                text.getSql(),
                Namespace.of(text.getNamespaceList().toArray(String[]::new)),
                names.whenCalled(text.getTenant()));
        viewsBeingRead.pop();
        decimals.declareView(view, scans.withWholeFractions(query));
    }
}
