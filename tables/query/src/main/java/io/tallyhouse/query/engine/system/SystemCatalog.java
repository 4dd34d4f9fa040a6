package io.tallyhouse.query.engine.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

    private static final int MAX_NAMES = 100_000;
    private static final int RELATIONS_AT_ONCE = 256;
    /** Lower ones are PostgreSQL's own. */
    private static final int FIRST_OID = 16_384;

    private static final Set<String> INFORMATION_SCHEMA = Set.of(
            "schemata",
            "tables",
            "columns",
            "views",
            "table_constraints",
            "key_column_usage",
            "referential_constraints");
    private static final Map<String, Definition> DEFINITIONS = definitions();

    private final TenantContents contents;
    private final Sandbox sandbox;
    private final Supplier<Namespace> home;
    private final Supplier<List<Namespace>> namespaces;
    private final Supplier<List<Relation>> relations;
    private final Set<String> created = new HashSet<>();
    private final BiMap<Object, Integer> oids = HashBiMap.create();
    private final Set<Relation> described = new HashSet<>();

    public SystemCatalog(Tenant tenant, Sandbox sandbox, Supplier<Namespace> home) {
        this.contents = new TenantContents(tenant);
        this.sandbox = sandbox;
        this.home = home;
        this.namespaces = Suppliers.memoize(() -> contents.namespacesBelow(Namespace.empty(), MAX_NAMES));
        this.relations = Suppliers.memoize(() -> contents.relationsIn(namespaces.get(), MAX_NAMES));
    }

    public TenantContents contents() {
        return contents;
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
        if (created.contains("listed_columns") && (!tables.isEmpty() || created.contains("pg_description"))) {
            WantedNames wanted = created.contains("pg_description") ? WantedNames.ALL : WantedNames.of(tree);
            insertEach(
                    "listed_columns",
                    relations.get().stream()
                            .filter(each -> wanted.allows(each.name()) && described.add(each))
                            .toList(),
                    each -> columns(each, each.isView() ? views.apply(each.name()) : Optional.empty()));
        }
    }

    private void create(String name) {
        Definition definition = DEFINITIONS.get(name);
        if (definition == null || !created.add(name)) {
            return;
        }
        definition.words().forEach(this::create);
        sandbox.post(definition.sql());
        switch (name) {
            case "listed_session" ->
                insert(name, List.of(row(contents.tenant().name(), home.get().toString())));
            case "listed_namespaces" ->
                insert(
                        name,
                        namespaces.get().stream()
                                .map(each -> row(oid(each), each.toString()))
                                .toList());
            case "listed_relations" ->
                insert(
                        name,
                        relations.get().stream()
                                .map(each -> row(
                                        oid(each),
                                        oid(each.name().namespace()),
                                        each.name().namespace().toString(),
                                        each.name().name(),
                                        each.isView()))
                                .toList());
            case "listed_comments" -> {
                insertEach(name, namespaces.get(), each -> rowOf(contents.comment(each)));
                insertEach(name, relations.get(), each -> rowOf(contents.comment(each)));
            }
            case "listed_definitions" ->
                insertEach(
                        name,
                        relations.get().stream().filter(Relation::isView).toList(),
                        each -> rowOf(contents.definition(each)));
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
                                    (owner, rows) -> rows.stream().map(row -> oid(owner) + "," + row))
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

    /** A tool asks for an oid in one query and uses it in the next, so it is a hash of the name, unless that is taken. */
    private int oid(Object named) {
        Integer known = oids.get(named);
        if (known != null) {
            return known;
        }
        int oid = FIRST_OID
                + (Hashing.murmur3_32_fixed()
                                .hashString(named.toString(), UTF_8)
                                .asInt()
                        >>> 2);
        while (oids.containsValue(oid)) {
            oid++;
        }
        oids.put(named, oid);
        return oid;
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
