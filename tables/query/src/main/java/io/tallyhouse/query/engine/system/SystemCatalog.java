package io.tallyhouse.query.engine.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.common.io.Resources;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.data.columns.DeclaredTypes;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.scan.ParallelSteps;
import io.tallyhouse.query.engine.syntax.Name;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.syntax.SqlTypes;
import io.tallyhouse.query.engine.syntax.SystemNames;
import io.tallyhouse.query.engine.system.TenantContents.Relation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * One statement's {@code information_schema} and {@code pg_catalog}. The file {@code system-catalog.sql} defines them.
 * Only what the statement names is created in its child, so only what that needs is fetched.
 */
public final class SystemCatalog {
    private record Definition(boolean isRelation, String sql, Set<String> words) {}

    private final class Known implements WantedRelations.Definitions {
        @Override
        public Optional<String> tableNamed(List<String> path) {
            return Optional.of(path)
                    .filter(parts -> !parts.isEmpty() && SystemCatalog.this.has(new Name(parts, parts)))
                    .map(parts -> Ascii.toLowerCase(parts.getLast()));
        }

        @Override
        public boolean has(String name) {
            return DEFINITIONS.containsKey(name);
        }

        @Override
        public boolean isAlwaysEmpty(String name) {
            return !name.startsWith("listed_")
                    && Objects.requireNonNull(DEFINITIONS.get(name)).sql().startsWith("CREATE TEMP TABLE");
        }
    }

    private static final int MAX_NAMES = 100_000;
    private static final int RELATIONS_AT_ONCE = 256;

    /** Asking each namespace for more names costs more than listing it. */
    private static final int MOST_NAMES_TO_ASK_FOR = 8;

    private static final Set<String> INFORMATION_SCHEMA = Set.of(
            "schemata",
            "tables",
            "columns",
            "views",
            "table_constraints",
            "key_column_usage",
            "referential_constraints");

    /** These have rows only for the tables and views that the statement can be about. */
    private static final Set<String> RELATION_TABLES =
            Set.of("listed_relations", "listed_columns", "listed_comments", "listed_definitions");

    private static final Map<String, Definition> DEFINITIONS = definitions();

    private final TenantContents contents;
    private final Sandbox sandbox;
    private final Supplier<Namespace> home;
    private final Supplier<List<Namespace>> namespaces;
    private final Supplier<List<Relation>> relations;
    private final Set<String> created = new HashSet<>();
    private final RelationOids oids = new RelationOids();
    private final SetMultimap<String, Relation> loadedByTable = HashMultimap.create();

    public SystemCatalog(Tenant tenant, Sandbox sandbox, Supplier<Namespace> home) {
        this.contents = new TenantContents(tenant);
        this.sandbox = sandbox;
        this.home = home;
        this.namespaces = Suppliers.memoize(() -> contents.namespacesBelow(Namespace.empty(), MAX_NAMES));
        this.relations = Suppliers.memoize(() -> {
            List<Relation> all = contents.relationsIn(namespaces.get(), MAX_NAMES);
            oids.noteAll(all);
            return all;
        });
    }

    public TenantContents contents() {
        return contents;
    }

    public boolean isUsed() {
        return !created.isEmpty();
    }

    /** As in PostgreSQL, the tables of {@code pg_catalog} need no schema. */
    public boolean has(Name name) {
        List<String> parts = Lists.transform(name.written(), Ascii::toLowerCase);
        String schema = parts.size() == 1 ? "pg_catalog" : parts.get(parts.size() - 2);
        Definition known = DEFINITIONS.get(parts.getLast());
        return (parts.size() < 3
                        || (parts.size() == 3
                                && parts.getFirst()
                                        .equalsIgnoreCase(contents.tenant().name())))
                && known != null
                && known.isRelation()
                && (schema.equals("pg_catalog")
                        ? parts.getLast().startsWith("pg_")
                        : schema.equals("information_schema") && INFORMATION_SCHEMA.contains(parts.getLast()));
    }

    /** The child's name for one that {@link #prepare} was given. */
    public static String view(Name name) {
        return "temp.main." + Sql.name(name.last());
    }

    /**
     * Creates these tables, and the functions and types that the query uses.
     *
     * @param views gives the names and types of the columns that a view has now, if it can be read
     */
    public void prepare(
            SqlTokens query, JsonNode tree, List<Name> tables, Function<TableIdentifier, Optional<JsonNode>> views) {
        SystemNames.words(query)
                .filter(word ->
                        DEFINITIONS.containsKey(word) && !DEFINITIONS.get(word).isRelation())
                .forEach(this::create);
        tables.forEach(table -> create(Ascii.toLowerCase(table.last())));
        if (RELATION_TABLES.stream().noneMatch(created::contains)) {
            return;
        }
        List<WantedRelations.Use> uses = WantedRelations.in(tree, new Known());
        List<Relation> found = candidates(uses.stream()
                .filter(use -> RELATION_TABLES.stream().anyMatch(table -> reads(use.definition(), table)))
                .toList());
        insert(
                "listed_relations",
                missing("listed_relations", found, uses).stream()
                        .map(each -> row(
                                oids.of(each),
                                oids.of(each.name().namespace()),
                                each.name().namespace().toString(),
                                each.name().name(),
                                each.isView()))
                        .toList());
        insertEach(
                "listed_columns",
                missing("listed_columns", found, uses),
                each -> columns(each, each.isView() ? views.apply(each.name()) : Optional.empty()));
        insertEach("listed_comments", missing("listed_comments", found, uses), each -> rowOf(contents.comment(each)));
        insertEach(
                "listed_definitions",
                missing("listed_definitions", found, uses).stream()
                        .filter(Relation::isView)
                        .toList(),
                each -> rowOf(contents.definition(each)));
    }

    /** At least those that the uses want. They are asked for by name if each use names its own, and otherwise listed. */
    private List<Relation> candidates(List<WantedRelations.Use> uses) {
        Set<String> names = new HashSet<>();
        for (WantedRelations.Use use : uses) {
            Optional<Set<String>> own = use.conditions().stream()
                    .flatMap(each -> each instanceof Wanted.Names named ? Stream.of(named.names()) : Stream.empty())
                    .min(Comparator.comparingInt(Set::size));
            own.ifPresent(names::addAll);
            if (own.isEmpty() || names.size() > MOST_NAMES_TO_ASK_FOR) {
                return relations.get();
            }
        }
        return names.isEmpty()
                ? List.of()
                : contents.relationsNamed(namespaces.get(), names).orElseGet(relations);
    }

    /** Those that some use of this table wants, and that it does not have yet. */
    private List<Relation> missing(String table, List<Relation> candidates, List<WantedRelations.Use> uses) {
        List<WantedRelations.Use> readers = uses.stream()
                .filter(use -> created.contains(table) && reads(use.definition(), table))
                .toList();
        return candidates.stream()
                .filter(each -> readers.stream()
                        .anyMatch(use -> use.conditions().stream().allMatch(wanted -> wanted.allows(each, oids::has))))
                .filter(each -> loadedByTable.put(table, each))
                .toList();
    }

    private static boolean reads(String definition, String table) {
        Traverser<String> parts = Traverser.forGraph(
                name -> DEFINITIONS.containsKey(name) ? DEFINITIONS.get(name).words() : Set.of());
        return Iterables.contains(parts.breadthFirst(definition), table);
    }

    private void create(String name) {
        Definition definition = DEFINITIONS.get(name);
        if (definition == null || !created.add(name)) {
            return;
        }
        definition.words().forEach(this::create);
        sandbox.post(
                name.equals("pg_search_path")
                        ? definition
                                .sql()
                                .replace("'$home'", Sql.string(home.get().toString()))
                        : definition.sql());
        switch (name) {
            case "listed_session" ->
                insert(name, List.of(row(contents.tenant().name(), home.get().toString())));
            case "listed_namespaces" ->
                insert(
                        name,
                        namespaces.get().stream()
                                .map(each -> row(oids.of(each), each.toString()))
                                .toList());
            case "listed_comments" -> insertEach(name, namespaces.get(), each -> rowOf(contents.comment(each)));
            default -> {}
        }
    }

    private List<String> columns(Relation relation, Optional<JsonNode> present) {
        List<String> rows = new ArrayList<>();
        Types.StructType stored = Types.StructType.of(contents.columns(relation));
        if (present.isPresent()) {
            for (JsonNode column : present.get()) {
                Types.NestedField former = stored.field(column.path(0).asText());
                rows.add(row(
                        rows.size() + 1,
                        column.path(0),
                        column.path(1),
                        false,
                        former == null ? null : DeclaredTypes.remark(former)));
            }
            return rows;
        }
        for (Types.NestedField column : stored.fields()) {
            rows.add(row(
                    rows.size() + 1,
                    column.name(),
                    typeName(column),
                    column.isRequired(),
                    DeclaredTypes.remark(column)));
        }
        return rows;
    }

    /** One column that SQL cannot read must not hide all the others. */
    private static String typeName(Types.NestedField column) {
        try {
            return SqlTypes.readName(column);
        } catch (RequestException unreadable) {
            return column.type().toString();
        }
    }

    /** Each row is given its owner's oid. */
    private <T> void insertEach(String table, List<T> owners, Function<T, List<String>> fetch) {
        for (List<T> some : Lists.partition(owners, RELATIONS_AT_ONCE)) {
            List<List<String>> fetched = ParallelSteps.map(some, TenantContents.REQUESTS_AT_ONCE, fetch::apply);
            insert(
                    table,
                    Streams.zip(
                                    some.stream(),
                                    fetched.stream(),
                                    (owner, rows) -> rows.stream().map(row -> oids.of(owner) + "," + row))
                            .flatMap(rows -> rows)
                            .toList());
        }
    }

    /** As one JSON text, since DuckDB parses a long VALUES slowly. */
    private void insert(String table, List<String> rows) {
        if (!rows.isEmpty()) {
            int width = Sql.json("[" + rows.getFirst() + "]").size();
            sandbox.run(
                    "INSERT INTO temp.main.%s SELECT %s FROM unnest(CAST(CAST(%s AS JSON) AS VARCHAR[][])) AS given(r)"
                            .formatted(
                                    table,
                                    Sql.list(
                                            IntStream.rangeClosed(1, width)
                                                    .boxed()
                                                    .toList(),
                                            "r[%d]"::formatted),
                                    Sql.string("[[" + String.join("],[", rows) + "]]")));
        }
    }

    private static List<String> rowOf(Optional<String> text) {
        return text.map(SystemCatalog::row).stream().toList();
    }

    /** A JSON array without its brackets. */
    private static String row(@Nullable Object... values) {
        String array = new String(RestJson.write(Arrays.asList(values)), UTF_8);
        return array.substring(1, array.length() - 1);
    }

    private static Map<String, Definition> definitions() {
        Map<String, Definition> byName = new HashMap<>();
        try {
            for (String sql : SqlTokens.statements(
                    Resources.toString(Resources.getResource(SystemCatalog.class, "/system-catalog.sql"), UTF_8))) {
                SqlTokens tokens = SqlTokens.of(sql);
                tokens.expect("CREATE TEMP");
                boolean isRelation = tokens.value().matches("TABLE|VIEW");
                byName.put(
                        tokens.identifier(),
                        new Definition(
                                isRelation, sql, SystemNames.words(tokens).collect(Collectors.toSet())));
            }
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
        return Map.copyOf(byName);
    }
}
