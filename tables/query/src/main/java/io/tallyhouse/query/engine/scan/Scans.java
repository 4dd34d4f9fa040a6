package io.tallyhouse.query.engine.scan;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.query.engine.child.ScanFunction;
import io.tallyhouse.query.engine.child.Stream;
import io.tallyhouse.query.engine.sandbox.Audience;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.syntax.RefusedForms;
import io.tallyhouse.query.engine.syntax.Sql;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/**
 * Gives one statement its tables. Each starts as a stream of all its files, which is enough to plan with and always
 * right. The plan then narrows it, and one whose footers and small files fit the cache becomes a plain reading of local files.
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
    private final NumericScale numerics;
    private final QuotedFractions fractions;
    private final ListedFiles listedFiles = new ListedFiles();
    private final boolean prunes;
    private final List<Scan> scans = new CopyOnWriteArrayList<>();
    private final AtomicInteger listableFiles = new AtomicInteger(3 * MAX_HELD_FILES);

    public Scans(Sandbox sandbox, FileCache cache, Audience audience, boolean prunes, BooleanSupplier isCheapToRerun) {
        this.sandbox = sandbox;
        this.inputs = new Inputs(cache, audience, sandbox, isCheapToRerun);
        this.streams = new StreamedScans(sandbox, inputs, listedFiles, scans::get, cache.capacityBytes() / 8);
        this.faults = new FaultyTypes(sandbox);
        this.forms = new TypedForms(sandbox);
        this.numerics = new NumericScale(sandbox);
        this.fractions = new QuotedFractions(sandbox::run, this::planAsBound);
        this.prunes = prunes;
        this.ranges = new MissingRanges(sandbox, inputs);
    }

    /** @param withPlaces whether the view also has {@link ReadQuery#FILE} and {@link ReadQuery#ROW} */
    public Scan declare(String view, PinnedTable table, boolean withPlaces) {
        ReadQuery.requireDistinctNames(table.schema());
        Scan scan = new Scan(scans.size(), view, table, withPlaces);
        scans.add(scan);
        sandbox.declare(Stream.newBuilder()
                .setId(scan.id())
                .setShapeSql(ReadQuery.shape(table.schema(), withPlaces))
                .setMaxThreads(1)
                .build());
        defineAsStream(scan);
        return scan;
    }

    /** Takes the syntax tree of each query and view of the statement. */
    public void notice(JsonNode tree) {
        forms.notice(tree);
        numerics.notice(tree);
        fractions.notice(tree);
    }

    /**
     * Settles how many decimals a bare numeric has, and returns the query in a form that rounds none of its numbers unasked.
     *
     * @param exact mends a query's decimals, as they are with the present scale
     */
    public String withFittedNumbers(String query, int mostDecimals, Function<String, Optional<String>> exact) {
        Optional<String> fitted = numerics.whileTyping(() -> {
            String mended = withWholeFractions(query);
            numerics.settle(
                    mostDecimals, this::readsDecimals, () -> exact.apply(mended).flatMap(this::planAsBound));
            return exact.apply(mended);
        });
        RefusedForms.refuseIf(
                fitted.isEmpty(),
                "a decimal beside one of 38 digits that has fewer decimals; cast both to one type, such as DECIMAL(38, 9)");
        return fitted.orElseThrow();
    }

    /** The query in a form that rounds none of its strings. */
    public String withWholeFractions(String query) {
        return fractions.mended(query);
    }

    public boolean readsDecimals(Predicate<Types.DecimalType> test) {
        return readsType(type -> type instanceof Types.DecimalType decimal && test.test(decimal));
    }

    /** The plan before it is optimized. Empty if the query has a mistake, or its plan has no form in JSON. */
    public Optional<JsonNode> planAsBound(String query) {
        scans.forEach(scan -> define(scan, StandIn.query(scan)));
        Optional<JsonNode> asBound = plan(query, false);
        scans.forEach(this::defineAsStream);
        return asBound;
    }

    /** Readies the files that this query needs. Call it once, for the only query that reads the views so far. */
    public void load(String query) {
        if (scans.isEmpty() && !forms.needsPlan()) {
            return;
        }
        List<Listed> listings = ParallelSteps.map(List.copyOf(demands(query).entrySet()), LISTINGS_AT_ONCE, demand -> {
            Scan scan = scans.get(demand.getKey());
            if (prunes) {
                scan.narrowTo(demand.getValue().filter());
            }
            return list(scan, demand.getValue());
        });
        load(listings);
    }

    /** Declares a view of just these files. */
    public void declareLoaded(String view, PinnedTable table, List<ScanTask> tasks) {
        Scan scan = declare(view, table, true);
        scan.narrowTo(tasks);
        // They come from another scan, whose filter says which of their rows matter.
        scan.narrowTo(Expressions.alwaysFalse());
        load(List.of(list(scan, Demands.Demand.EVERYTHING)));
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

    private void defineAsStream(Scan scan) {
        define(scan, "FROM %s(%d)".formatted(ScanFunction.NAME, scan.id()));
    }

    private void define(Scan scan, String rows) {
        sandbox.post("CREATE OR REPLACE VIEW %s AS %s".formatted(scan.view(), rows));
    }

    private Map<Integer, Demands.Demand> demands(String query) {
        scans.forEach(scan -> define(scan, StandIn.query(scan)));
        Optional<JsonNode> asBound = forms.needsPlan() ? plan(query, false) : Optional.empty();
        Optional<JsonNode> tree = plan(query, true);
        scans.forEach(this::defineAsStream);
        asBound.ifPresentOrElse(
                forms::avoid, () -> forms.avoidWithNoPlan(() -> readsType(Types.FloatType.get()::equals)));
        if (tree.isPresent()) {
            faults.avoid(tree.get());
            return Demands.of(tree.get(), id -> scans.get(id).table().schema(), sandbox.isInUtc());
        }
        // A mistake in the query shows here, before any file is fetched. Otherwise the plan has no form in JSON.
        sandbox.run("SELECT count(*) FROM (DESCRIBE %s)".formatted(query));
        return scans.stream().collect(Collectors.toMap(Scan::id, _ -> Demands.Demand.EVERYTHING));
    }

    private boolean readsType(Predicate<Type> test) {
        return scans.stream().anyMatch(scan -> TypeUtil.find(scan.table().schema(), test) != null);
    }

    private Optional<JsonNode> plan(String query, boolean isOptimized) {
        String plan = sandbox.run(
                sandbox.optimizersWithout(NOT_FOR_PRUNING),
                "SELECT left(json_serialize_plan(%s, optimize := %b, skip_null := true, skip_empty := true), %d)"
                        .formatted(Sql.string(query), isOptimized, Sql.MAX_JSON_CHARS + 1));
        sandbox.post(sandbox.optimizersWithout());
        return Sql.tryJson(plan).filter(json -> json.has("plans"));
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
        sandbox.declare(Stream.newBuilder()
                .setId(listed.scan().id())
                .setEstimatedRows(rows * guessedMultiple)
                .setMaxThreads(streams.threadsFor(
                        files.stream().mapToLong(TableFile::eagerBytes).max().orElse(0)))
                .build());
    }
}
