package io.tallyhouse.query.engine.scan;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.query.engine.child.ScanFunction;
import io.tallyhouse.query.engine.child.Stream;
import io.tallyhouse.query.engine.sandbox.Audience;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.syntax.RefusedForms;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTypes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/**
 * Gives one statement its tables. Each starts as a {@link StandIn}, which is only for planning. The plan then narrows it. One whose
 * footers and small files fit the cache becomes a plain reading of local files, and any other a stream.
 */
public final class Scans implements AutoCloseable {
    /** What is listed stays on the node's heap, so one table has a limit, and all of them together another. */
    private static final int MAX_HELD_FILES = 10_000;

    private static final int ALWAYS_HELD_FILES = 100;
    private static final int DELETES_PER_FILE = 100;
    private static final int LISTINGS_AT_ONCE = 8;

    /** A query that stops at its first rows does not fetch more than this up front. */
    private static final long WORTH_STREAMING_BYTES = 16 << 20;

    /** These would turn a long IN list into a join, hide which columns a join reads, or only take time. */
    private static final String[] NOT_FOR_PRUNING = {
        "in_clause", "projection_pullup", "join_order", "build_side_probe_side", "common_subplan"
    };

    private static final Set<String> JOINING =
            Set.of("JOIN", "SUBQUERY", "COMPARE_IN", "COMPARE_NOT_IN", "SET_OPERATION_NODE");

    /** What a query needs of one of its tables, whatever snapshot that has. */
    public static final class Need {
        private final TableIdentifier table;
        private final String view;
        private final boolean withNumbers;
        private final boolean hidesConstants;
        private final Optional<Demands.Demand> demand;

        private Need(Scan scan, Optional<Demands.Demand> demand) {
            this.table = scan.table().name();
            this.view = scan.view();
            this.withNumbers = RowNumbers.areIn(scan.schema());
            this.hidesConstants = scan.hidesConstants();
            this.demand = demand;
        }
    }

    private record Planned(String query, Optional<JsonNode> plan) {}

    /** @param isWhole whether there are no more tasks than these */
    private record Listed(Scan scan, List<ScanTask> tasks, boolean isWhole, Demands.Demand demand) {
        long eagerBytes() {
            return tasks.stream().mapToLong(task -> task.data().eagerBytes()).sum();
        }
    }

    private final Sandbox sandbox;
    private final Inputs inputs;
    private final StreamedScans streams;
    private final MissingRanges ranges;
    private final FaultyTypes faults;
    private final TypedForms forms;
    private final UnfoldedConstants constants;
    private final NumericScale numerics;
    private final QuotedFractions fractions;
    private final RoundingCasts casts;
    private final ListedFiles listedFiles = new ListedFiles();
    private final boolean prunes;
    private final List<Scan> scans = new CopyOnWriteArrayList<>();
    private final AtomicInteger listableFiles = new AtomicInteger(3 * MAX_HELD_FILES);
    private Optional<Planned> planned = Optional.empty();
    private List<Need> needs = List.of();

    /** Otherwise the passes that are not for pruning have nothing to do, and setting them aside takes as long as the plan. */
    private boolean mayJoin;

    public Scans(Sandbox sandbox, FileCache cache, Audience audience, boolean prunes, BooleanSupplier isCheapToRerun) {
        this.sandbox = sandbox;
        this.inputs = new Inputs(cache, audience, sandbox, isCheapToRerun);
        this.streams = new StreamedScans(sandbox, inputs, listedFiles, scans::get, cache.capacityBytes() / 8);
        this.faults = new FaultyTypes(sandbox);
        this.forms = new TypedForms(sandbox);
        this.constants = new UnfoldedConstants(sandbox);
        this.numerics = new NumericScale(sandbox);
        this.fractions = new QuotedFractions(sandbox::run, this::planAsBound);
        this.casts = new RoundingCasts(sandbox::run, this::planAsBound, this::readsJson, this::isNeverText);
        this.prunes = prunes;
        this.ranges = new MissingRanges(sandbox, inputs);
    }

    /** @param withPlaces whether the view also has {@link ReadQuery#FILE} and {@link ReadQuery#ROW} */
    public Scan declare(String view, PinnedTable table, boolean withPlaces, boolean withNumbers) {
        ReadQuery.requireDistinctNames(table.schema());
        Scan scan = add(view, table, withPlaces, withNumbers);
        sandbox.post(definition(scan, StandIn.query(scan)));
        return scan;
    }

    /** Takes the syntax tree of each query and view of the statement. */
    public void notice(JsonNode tree) {
        mayJoin |= tree.findValuesAsText("type").stream().anyMatch(JOINING::contains);
        faults.notice(tree);
        forms.notice(tree);
        constants.notice(tree);
        numerics.notice(tree);
        fractions.notice(tree);
        casts.notice(tree);
    }

    /**
     * Settles how many decimals a bare numeric has, and returns the query in a form that rounds none of its numbers unasked.
     *
     * @param exact mends a query's decimals, as they are with the present scale
     */
    public String withFittedNumbers(String query, int mostDecimals, Function<String, Optional<String>> exact) {
        Optional<String> fitted = numerics.whileTyping(() -> {
            String mended = fractions.mended(casts.mended(query));
            numerics.settle(
                    mostDecimals, this::readsDecimals, () -> exact.apply(mended).flatMap(this::planAsBound));
            return exact.apply(mended);
        });
        RefusedForms.refuseIf(
                fitted.isEmpty(),
                "a decimal beside one of 38 digits that has fewer decimals; cast both to one type, such as DECIMAL(38, 9)");
        return fitted.orElseThrow();
    }

    /** A view's query in a form that rounds no value to its neighbour's type. */
    public String withWholeFractions(String query) {
        return numerics.whileTyping(() -> fractions.mended(casts.mended(query)));
    }

    public boolean readsDecimals(Predicate<Types.DecimalType> test) {
        return readsType(type -> type instanceof Types.DecimalType decimal && test.test(decimal));
    }

    /** The plan before it is optimized, for a guard that needs it. Empty only if the query has a mistake. */
    public Optional<JsonNode> planAsBound(String query) {
        JsonNode reply = sandbox.plan(query, false)
                .filter(found -> !found.path("error_type").asText().equals("serialization"))
                .orElseThrow(Scans::uncheckable);
        return Optional.of(reply).filter(found -> found.has("plans"));
    }

    /** The plan that {@link #load} will prune with, if it needs one. Nothing else may be done between the two. */
    public Optional<JsonNode> planForLoading(String query) {
        if (scans.isEmpty()) {
            return Optional.empty();
        }
        planned = Optional.of(new Planned(query, optimizedPlan(query)));
        return planned.get().plan();
    }

    /** Readies the files that this query needs. Call it once, for the only query that reads the views so far. */
    public void load(String query) {
        if (scans.isEmpty() && !forms.needsPlan() && !forms.mayFilterKeys()) {
            return;
        }
        Map<Integer, Demands.Demand> demands = demands(query);
        needs = scans.stream()
                .map(scan -> new Need(scan, Optional.ofNullable(demands.get(scan.id()))))
                .toList();
        loadNeeded();
    }

    /** Those that {@link #load} has found. */
    public List<Need> needs() {
        return needs;
    }

    /** In place of all else, for a query that was planned before on tables with the same definitions. */
    public void load(List<Need> known, Function<TableIdentifier, PinnedTable> tables) {
        for (Need need : known) {
            Scan scan = add(need.view, tables.apply(need.table), false, need.withNumbers);
            if (need.hidesConstants) {
                scan.hideConstants();
            }
        }
        needs = known;
        loadNeeded();
    }

    private void loadNeeded() {
        Map<Boolean, List<Scan>> byIsPlanned = scans.stream()
                .collect(Collectors.partitioningBy(
                        scan -> needs.get(scan.id()).demand.isPresent()));
        // With other passes of the optimizer, the query may read a table that the plan lacks. A stream of all its files
        // is always right.
        byIsPlanned.getOrDefault(false, List.of()).forEach(scan -> defineAsStream(scan, 0, 1));
        DataFilters filters = new DataFilters(id -> scans.get(id).table(), this::plannedFilter, this::probe);
        Map<Scan, Demands.Demand> demands = Maps.toMap(
                byIsPlanned.getOrDefault(true, List.of()),
                scan -> prunes ? filters.narrowed(scan.id(), plannedDemand(scan.id())) : plannedDemand(scan.id()));
        load(ParallelSteps.map(List.copyOf(demands.keySet()), LISTINGS_AT_ONCE, scan -> {
            Demands.Demand demand = Objects.requireNonNull(demands.get(scan));
            if (prunes) {
                scan.narrowTo(demand);
            }
            return list(scan, demand);
        }));
    }

    private Demands.Demand plannedDemand(int scanId) {
        return needs.get(scanId).demand.orElseThrow();
    }

    /** On the table's own columns. */
    private Expression plannedFilter(int scanId) {
        return NumberFilter.of(plannedDemand(scanId).filter(), scans.get(scanId).schema())
                .columns();
    }

    private String probe(PinnedTable table, int position, Expression filter, String aggregate) {
        Scan scan = add(Sql.hidden("probe" + scans.size()), table, false, false);
        Demands.Demand demand = Demands.Demand.of(filter, position);
        scan.narrowTo(demand);
        load(List.of(list(scan, demand)));
        return sandbox.run("SELECT %s FROM %s".formatted(aggregate, scan.view()));
    }

    /** Declares a view of just these files, with all that a copy of their rows must keep. */
    public Scan declareLoaded(String view, PinnedTable table, List<ScanTask> tasks) {
        Scan scan = declare(view, table, true, table.numbersRows() && !tasks.isEmpty());
        scan.narrowTo(tasks);
        // They come from another scan, whose filter says which of their rows matter.
        scan.narrowTo(Expressions.alwaysFalse());
        load(List.of(list(scan, Demands.Demand.EVERYTHING)));
        return scan;
    }

    public boolean reads(PinnedTable table) {
        return scans.stream().anyMatch(scan -> scan.table().uuid().equals(table.uuid()));
    }

    /** The rows of this snapshot that the statement depends on; empty if it does not read it. */
    public Optional<Expression> rowsRead(PinnedTable table) {
        return scans.stream()
                .filter(scan -> scan.table().pinId().equals(table.pinId()))
                .map(Scan::filter)
                .reduce(Expressions::or);
    }

    public String withLocations(String message) {
        return inputs.withLocations(message);
    }

    /** DuckDB cannot tell how far a query over a stream has come. Negative if nothing is streamed. */
    public double progress() {
        return streams.progress();
    }

    public long filesRead() {
        return inputs.filesRead();
    }

    public long bytesRead() {
        return inputs.bytesRead();
    }

    @Override
    public void close() {
        streams.close();
        ranges.close();
        inputs.close();
    }

    private Scan add(String view, PinnedTable table, boolean withPlaces, boolean withNumbers) {
        Scan scan = new Scan(scans.size(), view, table, withPlaces, withNumbers);
        scans.add(scan);
        return scan;
    }

    private void defineAsStream(Scan scan, long estimatedRows, int maxThreads) {
        sandbox.declare(Stream.newBuilder()
                .setId(scan.id())
                .setShapeSql(ReadQuery.shape(scan.schema(), scan.withPlaces()))
                .setEstimatedRows(estimatedRows)
                .setMaxThreads(maxThreads)
                .build());
        define(scan, "FROM %s(%d)".formatted(ScanFunction.NAME, scan.id()));
    }

    private void define(Scan scan, String rows) {
        sandbox.defineOverFiles(definition(scan, rows));
    }

    private static String definition(Scan scan, String rows) {
        return "CREATE OR REPLACE VIEW %s AS %s".formatted(scan.view(), rows);
    }

    private Map<Integer, Demands.Demand> demands(String query) {
        Optional<JsonNode> asBound = forms.needsPlan() ? planAsBound(query) : Optional.empty();
        Optional<JsonNode> tree = planned.filter(known -> known.query().equals(query))
                .map(Planned::plan)
                .orElseGet(() -> optimizedPlan(query));
        planned = Optional.empty();
        asBound.ifPresent(forms::avoid);
        if (tree.isPresent()) {
            faults.avoid(tree.get());
            if (asBound.or(() -> tree.filter(EqualKeys::mayBeFiltered).flatMap(_ -> planAsBound(query)))
                    .filter(EqualKeys::areFiltered)
                    .isPresent()) {
                sandbox.leaveOut("filter_pushdown");
            }
            constants.avoid(tree.get(), () -> optimizedPlan(query));
            if (UnfoldedConstants.mayArise(tree.get())) {
                scans.forEach(Scan::hideConstants);
            }
            return Demands.of(
                    tree.get(),
                    id -> scans.get(id).schema(),
                    sandbox.isInUtc(),
                    id -> scans.get(id).withPlaces());
        }
        // A mistake in the query shows here, before any file is fetched. Otherwise the plan cannot be read.
        sandbox.run("EXPLAIN " + query);
        if (faults.needsPlan() || forms.needsPlan() || forms.mayFilterKeys()) {
            // A constant of a few types has no form in JSON, and the optimizer makes such constants of casts.
            JsonNode unfolded = asBound.or(() -> planAsBound(query))
                    .filter(FaultyTypes::needsNoFolding)
                    .orElseThrow(Scans::uncheckable);
            faults.avoid(unfolded);
            if (EqualKeys.areFiltered(unfolded)) {
                sandbox.leaveOut("filter_pushdown");
            }
        }
        constants.avoidWithNoPlan();
        return scans.stream().collect(Collectors.toMap(Scan::id, _ -> Demands.Demand.EVERYTHING));
    }

    private boolean readsJson() {
        return scans.stream()
                .flatMap(scan -> scan.table().schema().columns().stream())
                .anyMatch(column -> SqlTypes.readName(column).contains("JSON"));
    }

    /** Whether a table has a column of this name, and none has one that could hold text. */
    private boolean isNeverText(String column) {
        List<Type> types = scans.stream()
                .map(scan -> scan.table().schema().asStruct().caseInsensitiveField(column))
                .filter(Objects::nonNull)
                .map(Types.NestedField::type)
                .toList();
        return !types.isEmpty()
                && types.stream().allMatch(type -> type.isPrimitiveType() && !type.equals(Types.StringType.get()));
    }

    private boolean readsType(Predicate<Type> test) {
        return scans.stream().anyMatch(scan -> TypeUtil.find(scan.table().schema(), test) != null);
    }

    /** Empty if the query has a mistake, or its plan cannot be read. */
    private Optional<JsonNode> optimizedPlan(String query) {
        Predicate<JsonNode> isPlan = reply -> reply.has("plans");
        return (mayJoin ? Optional.<JsonNode>empty() : sandbox.plan(query, true))
                .filter(isPlan.and(Scans::hasNoJoin))
                .or(() -> sandbox.plan(query, true, NOT_FOR_PRUNING).filter(isPlan));
    }

    private static RequestException uncheckable() {
        return Failure.TOO_LARGE.because(
                "DuckDB can give wrong rows for a statement like this, and its plan cannot be checked: it takes over 16 MiB, is over"
                        + " 1,000 levels deep, or has a constant of BIGNUM, BIT or GEOMETRY; split the statement, name fewer"
                        + " columns, or write such a constant as (SELECT '123')::BIGNUM");
    }

    private static boolean hasNoJoin(JsonNode operator) {
        JsonNode inputs = operator.path(operator.has("plans") ? "plans" : "children");
        return inputs.size() < 2 && inputs.valueStream().allMatch(Scans::hasNoJoin);
    }

    private Listed list(Scan scan, Demands.Demand demand) {
        Iterator<ScanTask> all = scan.tasks().iterator();
        listedFiles.keep(TaskListing.deletesIn(all));
        List<ScanTask> first = new ArrayList<>();
        for (int weight = 0;
                all.hasNext() && weight < MAX_HELD_FILES && (weight < ALWAYS_HELD_FILES || listableFiles.get() > 0); ) {
            first.add(all.next());
            int added =
                    first.getLast().data().weight() + first.getLast().deletes().size() / DELETES_PER_FILE;
            weight += added;
            listableFiles.addAndGet(-added);
        }
        boolean isWhole = !all.hasNext();
        if (isWhole) {
            scan.narrowTo(first);
        }
        return new Listed(scan, first, isWhole, demand);
    }

    private void load(List<Listed> listings) {
        List<Map.Entry<Listed, Inputs.Hold>> held = new ArrayList<>();
        for (Listed listed : listings.stream()
                .sorted(Comparator.comparingLong(Listed::eagerBytes))
                .toList()) {
            tryHold(listed).ifPresentOrElse(hold -> held.add(Map.entry(listed, hold)), () -> stream(listed));
        }
        ParallelSteps.map(held, LISTINGS_AT_ONCE, each -> {
            Listed listed = each.getKey();
            if (!each.getValue()
                    .read(listed.scan(), listed.demand()::uses, listed.tasks(), rows -> define(listed.scan(), rows))) {
                stream(listed);
            }
            return listed;
        });
    }

    private Optional<Inputs.Hold> tryHold(Listed listed) {
        if (!listed.isWhole() || (listed.demand().stopsEarly() && listed.eagerBytes() > WORTH_STREAMING_BYTES)) {
            return Optional.empty();
        }
        return inputs.tryHold(listed.scan().table(), ScanTask.files(listed.tasks()));
    }

    private void stream(Listed listed) {
        List<TableFile> files = listed.tasks().stream().map(ScanTask::data).toList();
        long rows = files.stream()
                .mapToLong(file -> file.listed().file().recordCount())
                .sum();
        // The guess only has to put a table that is too long to list on the probing side of a join.
        int guessedMultiple = listed.isWhole() ? 1 : 100;
        streams.expect((long) files.size() * guessedMultiple);
        defineAsStream(
                listed.scan(),
                rows * guessedMultiple,
                streams.threadsFor(
                        files.stream().mapToLong(TableFile::eagerBytes).max().orElse(0)));
    }
}
