package io.tallyhouse.query.engine.statement;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.query.engine.Statement;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.scan.Scans;
import io.tallyhouse.query.engine.syntax.ConsumedCalls;
import io.tallyhouse.query.engine.syntax.Name;
import io.tallyhouse.query.engine.syntax.Numerics;
import io.tallyhouse.query.engine.syntax.PostgresConstants;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.syntax.SqlTypes;
import io.tallyhouse.query.engine.syntax.TypeLimits;
import io.tallyhouse.query.engine.system.SystemCatalog;
import io.tallyhouse.query.engine.transaction.SqlTransaction;
import io.tallyhouse.query.engine.write.TableWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;

/** What the steps of one statement share. Text from the tenant reaches the child only through {@link #bind}. */
public final class StatementContext {
    record Column(String name, String type) {}

    private final Statement statement;
    private final Tenant tenant;
    private final Sandbox sandbox;
    private final Scans scans;
    private final Sources sources;
    private final TargetBinding binding;
    private final NamespaceResolver namespaces;
    private final Binder binder;
    private final Consumption consumption;
    private final SqlTypes types = new SqlTypes();
    private final Map<String, String> describedTypes = new HashMap<>();

    public StatementContext(
            Statement statement, Tenant tenant, Sandbox sandbox, Scans scans, Sources sources, TargetBinding binding) {
        this.statement = statement;
        this.tenant = tenant;
        this.sandbox = sandbox;
        this.scans = scans;
        this.sources = sources;
        this.binding = binding;
        this.consumption = new Consumption(sources);
        this.namespaces = new NamespaceResolver(
                tenant, Grants.parse(List.copyOf(statement.audience().grants())));
        this.binder = new Binder(sandbox, scans, sources, namespaces, new SystemCatalog(tenant, sandbox, this::home));
    }

    /** Whether the definitions and snapshots of the names that it has looked up decide its answer. */
    public boolean isRepeatable() {
        return binder.isRepeatable() && !namespaces.hasAsked();
    }

    Statement statement() {
        return statement;
    }

    Tenant tenant() {
        return tenant;
    }

    Sandbox sandbox() {
        return sandbox;
    }

    Scans scans() {
        return scans;
    }

    TargetBinding binding() {
        return binding;
    }

    Consumption consumption() {
        return consumption;
    }

    SqlTransaction transaction() {
        return sources.transaction();
    }

    TableWriter writer() {
        return new TableWriter(tenant, sandbox, scans, statement.id(), sources.transaction());
    }

    void endTransaction(boolean commits) {
        if (!sources.transaction().isOpen()) {
            throw Failure.INVALID.because("no transaction is open, so each statement has committed by itself");
        }
        // The loser must not take the pins, which the winner may still need.
        writer().decideTransaction(commits ? "COMMIT" : "ROLLBACK");
        sources.endTransaction();
        if (!commits) {
            // This token may be from before the transaction's first change, and the later ones must end too.
            sources.transaction().pins().values().forEach(pinId -> PinnedTable.release(tenant, pinId));
        }
    }

    Namespace home() {
        return namespaces.of(List.of(statement.namespace()));
    }

    List<TableIdentifier> spellings(Name name, Namespace home) {
        return namespaces.spellings(name, home);
    }

    Namespace namespace(Name name) {
        return namespaces.spelled(name);
    }

    /** Returns the query as the child can run it. */
    String bind(String query) {
        return bind(query, Numerics.MOST_DECIMALS);
    }

    /** @param mostDecimals of a bare numeric */
    String bind(String query, int mostDecimals) {
        String withOffsets = ConsumedCalls.replaced(
                query, call -> consumption.offset(spellings(call.source(), home()), call.start()));
        if (!withOffsets.equals(query)) {
            consumption.provedBy(() ->
                    binder.sourcesTakenBy(query, name -> consumption.numbered(name, () -> spellings(name, home()))));
        }
        return binder.bind(withOffsets, home(), mostDecimals);
    }

    /** Settles the statement's snapshots, and readies their files for this bound query. */
    void load(String bound) {
        consumption.settle();
        sources.save();
        scans.load(bound);
    }

    List<Column> columns(String bound) {
        JsonNode columns = Sql.json(sandbox.run(Sql.describing("(" + bound + ")")));
        List<Column> described = Streams.stream(columns)
                .map(column ->
                        new Column(column.path(0).asText(), column.path(1).asText()))
                .toList();
        TypeLimits.check(described.stream().map(Column::type).toList());
        return described;
    }

    /** Each has an id that no other of this statement's has. */
    Types.NestedField field(Column column) {
        return types.field(column.name(), column.type());
    }

    Types.NestedField field(String name, SqlTokens type) {
        return types.field(name, described(type));
    }

    /** A type as DuckDB's DESCRIBE spells it. */
    String described(SqlTokens type) {
        return describedTypes.computeIfAbsent(
                PostgresConstants.columnType(type),
                text -> columns(bind("SELECT CAST(NULL AS %s) AS c".formatted(text)))
                        .getFirst()
                        .type());
    }

    /**
     * Pins the table that the statement writes. Call it before {@link #bind}, so that readings of it share the pin.
     *
     * @param rewrites whether it will remove files, which compaction must then leave alone
     */
    Optional<PinnedTable> findTarget(Name name, boolean rewrites) {
        List<TableIdentifier> spellings = spellings(name, home());
        Optional<PinnedTable> target = sources.find(spellings, "", () -> Map.of("reserve", rewrites))
                .map(found -> Optional.ofNullable(found.table())
                        .orElseThrow(() -> Failure.INVALID.because(found.name() + " is a view, not a table")));
        binding.require(spellings.getFirst(), target.map(table -> table.uuid().toString()), Failure.NO_SUCH_TABLE);
        target.ifPresent(sources.transaction()::requireOnlyTarget);
        target.ifPresent(consumption::into);
        target.filter(_ -> rewrites).ifPresent(table -> sources.reserveIfInherited(table.name()));
        return target;
    }

    PinnedTable target(Name name, boolean rewrites) {
        return findTarget(name, rewrites)
                .orElseThrow(() -> Failure.NO_SUCH_TABLE.because(
                        "there is no table " + spellings(name, home()).getLast()));
    }

    /** Pins the target's present head, however often the statement has before, and makes its writers wait that long. */
    PinnedTable reserveHead(TableIdentifier name, Duration pause) {
        Optional<PinnedTable> head = pinHead(name, Map.of("reserve", true, "pause-writers-ms", pause.toMillis()));
        binding.require(name, head.map(table -> table.uuid().toString()), Failure.NO_SUCH_TABLE);
        sources.save();
        return head.orElseThrow(() -> Failure.NO_SUCH_TABLE.because("there is no table " + name));
    }

    /** @param moment as for {@link Sources#find} */
    Optional<PinnedTable> findTable(Name name, String moment, Map<String, ?> terms) {
        return sources.find(spellings(name, home()), moment, () -> terms).map(Sources.Found::table);
    }

    private Optional<PinnedTable> pinHead(TableIdentifier name, Map<String, ?> terms) {
        return sources.find(List.of(name), UUID.randomUUID().toString(), () -> terms)
                .map(Sources.Found::table);
    }

    /** What DDL changes: the spelling under which a table or view exists, or else the one for a new one. */
    TableIdentifier spelling(Name name, boolean isView) {
        TableIdentifier spelled = existingOrNew(name, isView);
        statement.audience().refuseIfHidden(spelled);
        transaction().redefines(spelled);
        return spelled;
    }

    /** A transaction may have copied the table, so it cannot drop rows that came after its read. */
    OptionalLong dropping(TableIdentifier table, String uuid) {
        transaction().redefines(table);
        transaction().unnames(uuid);
        if (!transaction().dependsOn(table, uuid)) {
            return OptionalLong.empty();
        }
        return pinHead(table, Map.of())
                .filter(head -> transaction().rowsRead(head).isPresent())
                .map(head -> OptionalLong.of(head.snapshotId()))
                .orElse(OptionalLong.empty());
    }

    RoutePath dropping(RoutePath route, TableIdentifier table, String uuid) {
        OptionalLong since = dropping(table, uuid);
        return since.isPresent() ? route.with("unchanged-since", since.getAsLong()) : route;
    }

    private TableIdentifier existingOrNew(Name name, boolean isView) {
        List<TableIdentifier> spellings = spellings(name, home());
        return spellings.size() == 1
                ? spellings.getFirst()
                : spellings.stream()
                        .filter(each -> exists(each, isView))
                        .findFirst()
                        .orElseGet(() -> newName(name));
    }

    /** Its namespace is spelled as it exists. */
    TableIdentifier newName(Name name) {
        return spellings(name, home()).getLast();
    }

    boolean exists(TableIdentifier name, boolean isView) {
        return Sources.ifPresent(() -> uuid(name, isView)).isPresent();
    }

    /** Binds the statement to what has the name. The route that it returns reaches no later holder of that name. */
    RoutePath bound(RoutePath route, TableIdentifier name, boolean isView) {
        binding.require(name, Optional.of(uuid(name, isView)), isView ? Failure.NO_SUCH_VIEW : Failure.NO_SUCH_TABLE);
        return route.with("table-uuid", binding.uuid());
    }

    String uuid(TableIdentifier name, boolean isView) {
        JsonNode uuid = isView
                ? tenant.rest().get(ViewStatements.route(tenant, name)).requiredAt("/metadata/view-uuid")
                : tenant.rest().get(tenant.route(name).to("head")).required("table-uuid");
        return uuid.asText();
    }
}
