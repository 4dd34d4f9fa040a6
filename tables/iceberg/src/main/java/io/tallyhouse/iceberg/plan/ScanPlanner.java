package io.tallyhouse.iceberg.plan;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.data.deletes.DeleteIndex;
import io.tallyhouse.data.deletes.KeyBounds;
import io.tallyhouse.data.pruning.TrustedMetrics;
import io.tallyhouse.iceberg.IcebergRefusals;
import io.tallyhouse.iceberg.SnapshotHolds;
import io.tallyhouse.iceberg.compat.UncachedDeletes;
import io.tallyhouse.iceberg.metadata.Layouts;
import io.tallyhouse.iceberg.metadata.ListedSnapshot;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.iceberg.metadata.TableListings;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.TableDescription;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.runtime.LargeWork;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.CoreInternals;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.requests.PlanTableScanRequest;
import org.apache.iceberg.util.JsonUtil;

/** Plans scans from the catalog's rows, a page at a time, so that a client need read no manifest. */
public final class ScanPlanner {
    private static final int TASK_FORMAT_VERSION = 2;
    private static final int PAGE_FILES = 1000;
    private static final int MAX_FILTER_CHARS = 64 << 10;
    private static final int MAX_PAGE_BYTES = 4 << 20;

    private static final int MAX_PAGE_REFERENCES = 250_000;
    private static final int LARGE_PLANS = 2;

    /** An estimate of the heap that a parsed file takes, beside its own bytes, and as much again for each column. */
    private static final int OBJECT_BYTES = 300;

    /** A delete file's partition is typed by the schema, so it must not outlast one. */
    private record Key(TableId table, long definitionVersion, long snapshotId, String filterJson, int filterSchemaId) {}

    private record Delete(FileEntry entry, DeleteFile file) {}

    /**
     * @param dataToken where the scan's first page with data files starts
     * @param shared how many of them name no one data file, and so may be listed for every task
     */
    private record Deletes(DeleteIndex<Delete> index, ByteString dataToken, int shared, int weightBytes) {
        List<DeleteFile> of(FileEntry data, Schema schema) {
            KeyBounds bounds = new KeyBounds(schema, data);
            return index.applyingTo(data).stream()
                    .filter(delete -> bounds.mayMatch(delete.entry()))
                    .map(Delete::file)
                    .toList();
        }
    }

    private final Catalog catalog;
    private final SnapshotHolds holds;
    private final TableListings listings;
    private final Layouts layouts;
    private final long maxDeleteBytes;
    private final Cache<Key, Deletes> deletes;
    private final LargeWork largePlans = new LargeWork(LARGE_PLANS);

    public ScanPlanner(Catalog catalog, TableListings listings, Layouts layouts, long cacheBytes) {
        this.catalog = catalog;
        this.holds = new SnapshotHolds(catalog);
        this.listings = listings;
        this.layouts = layouts;
        this.maxDeleteBytes = cacheBytes;
        this.deletes = Caffeine.newBuilder()
                .maximumWeight(cacheBytes)
                .weigher((Key _, Deletes found) -> found.weightBytes())
                .build();
    }

    /** Holds the snapshot, as reading its manifest list would. */
    public PlanPage plan(TableRef table, PlanTableScanRequest request) {
        return plan(table, request, false);
    }

    /** @param isForJava Iceberg's Java library asks, which needs {@link WholePartitions} */
    public PlanPage plan(TableRef table, PlanTableScanRequest request, boolean isForJava) {
        Expression filter = Objects.requireNonNullElse(request.filter(), Expressions.alwaysTrue());
        return plan(table, request, parse(ExpressionParser.toJson(filter)), isForJava);
    }

    /** @param filter takes the place of the request's, and may have any of the {@link PredicateForms} */
    public PlanPage plan(TableRef table, PlanTableScanRequest request, JsonNode filter, boolean isForJava) {
        if (request.startSnapshotId() != null) {
            throw Failure.UNSUPPORTED.because("planning an incremental scan is not supported: read the manifests");
        }
        // The head is held as it is read, since on a busy table it may expire at once.
        boolean atHead = request.snapshotId() == null;
        TableDescription described = atHead
                ? catalog.pins().hold(table, OptionalLong.empty())
                : catalog.tables().describe(table);
        TableListing listing = listings.of(table.id(), described);
        Optional<ListedSnapshot> snapshot =
                atHead ? listing.ref(SnapshotRef.MAIN_BRANCH) : Optional.of(chosen(listing, request.snapshotId()));
        if (snapshot.isEmpty()) {
            return new PlanPage(List.of(), Map.of(), "true", Optional.empty());
        }
        TableDescription held =
                atHead && snapshot.get().id() == described.getHead().getSnapshotId()
                        ? described
                        : holds.holdIfListed(table.id(), snapshot.get().id());
        TableLayout layout = layouts.of(table.id(), held.getDefinition());
        List<Schema> schemas = schemasSince(snapshot.get(), listing, layout);
        DroppedPartitionColumns.refuseIfSelected(request, schemas, layout);
        PlanTask task = IcebergRefusals.checked("scan", () -> describe(request, filter, schemas, layout, isForJava))
                .setTableUuid(table.id().toString())
                .setSnapshotId(snapshot.get().id())
                .build();
        return page(table.id(), layout, task);
    }

    /** @param tables gives the caller's table with a UUID. A plan outlives a rename or drop, as its hold does. */
    public PlanPage more(String planTask, Function<String, Optional<TableId>> tables) {
        PlanTask task;
        try {
            task = PlanTask.parseFrom(Base64.getUrlDecoder().decode(planTask));
        } catch (InvalidProtocolBufferException | IllegalArgumentException malformed) {
            throw Failure.INVALID.because("the plan-task is not one that a plan returned");
        }
        if (task.getFormatVersion() != TASK_FORMAT_VERSION) {
            throw Failure.INVALID.because("the plan-task is not one that a plan of this release returned");
        }
        TableId table = tables.apply(task.getTableUuid())
                .orElseThrow(() -> Failure.NOT_FOUND.because("the plan-task does not exist"));
        // The client could have changed it, and it is copied into the reply.
        IcebergRefusals.check("plan-task", () -> parse(bounded(task.getResidualJson())));
        return page(
                table,
                layouts.of(
                        table, catalog.tables().describe(TableRef.byId(table)).getDefinition()),
                task);
    }

    /** A client may have it from an earlier load, which holds it beyond its expiry. */
    private ListedSnapshot chosen(TableListing listing, long shownId) {
        return listing.snapshotShownAs(shownId)
                .or(() -> holds.shownAs(listing.table(), shownId).map(held -> ListedSnapshot.of(held)))
                .orElseThrow(() -> Failure.INVALID.because("Cannot find snapshot with ID " + shownId));
    }

    /** Those that a client may have had when it chose the snapshot, the present one first. */
    private List<Schema> schemasSince(ListedSnapshot snapshot, TableListing listing, TableLayout layout) {
        Stream<Schema> earlier = Stream.concat(
                        Stream.of(snapshot.schemaId()), listing.definition().getSchemaIdsList().stream())
                .filter(id ->
                        id >= snapshot.schemaId() && id != layout.definition().getCurrentSchemaId())
                .distinct()
                .map(id -> layouts.schema(listing.table(), layout, id));
        return Stream.concat(Stream.of(layout.schema()), earlier).toList();
    }

    private static PlanTask.Builder describe(
            PlanTableScanRequest request, JsonNode sent, List<Schema> schemas, TableLayout layout, boolean isForJava) {
        String residual = bounded(sent.toString());
        Expression filter = ExpressionParser.fromJson(new PredicateForms(schemas).withTerms(sent));
        ScanFilters filters = new ScanFilters(filter, request.caseSensitive(), schemas);
        PlanTask.Builder task = PlanTask.newBuilder();
        if (isForJava) {
            WholePartitions.select(filters, asClientsHaveIt(layout), task);
        }
        return task.setFormatVersion(TASK_FORMAT_VERSION)
                .setResidualJson(residual)
                .setFilterJson(ExpressionParser.toJson(filters.forPruning(layout.schema())))
                .setFilterSchemaId(layout.definition().getCurrentSchemaId())
                .addAllStatisticsFieldIds(Objects.requireNonNullElse(request.statsFields(), List.<String>of()).stream()
                        .flatMap(name -> filters.fieldIds(name).stream())
                        .toList());
    }

    private static JsonNode parse(String filterJson) {
        try {
            return JsonUtil.mapper()
                    .readerFor(JsonNode.class)
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readValue(filterJson);
        } catch (JsonProcessingException malformed) {
            throw new IllegalArgumentException("its filter is not JSON", malformed);
        }
    }

    static String bounded(String filterJson) {
        if (filterJson.length() > MAX_FILTER_CHARS) {
            throw Failure.TOO_LARGE.because("a scan's filter has at most " + MAX_FILTER_CHARS + " characters");
        }
        return filterJson;
    }

    /** A client binds each spec to the present schema, and cannot parse a partition's value for a dropped column. */
    private static TableLayout asClientsHaveIt(TableLayout layout) {
        Map<Integer, PartitionSpec> specs = new HashMap<>(layout.specs());
        for (int listed : layout.definition().getSpecIdsList()) {
            if (layout.spec(listed).schema().schemaId() != layout.schema().schemaId()) {
                specs.put(
                        listed, CoreInternals.bindUnchecked(layout.spec(listed).toUnbound(), layout.schema()));
            }
        }
        return new TableLayout(layout.definition(), layout.schema(), specs, layout.measuredColumns());
    }

    private PlanPage page(TableId table, TableLayout ofManifests, PlanTask task) {
        try (LargeWork.Place place = largePlans.placeFor(table.tenant())) {
            return page(table, ofManifests, task, place);
        }
    }

    private PlanPage page(TableId table, TableLayout ofManifests, PlanTask task, LargeWork.Place place) {
        TableLayout layout = asClientsHaveIt(ofManifests);
        Predicate<DataFile> isSelected = IcebergRefusals.checked("scan", () -> WholePartitions.of(task, layout));
        FileScan.Builder scan = FileScan.newBuilder()
                .setSnapshotId(task.getSnapshotId())
                .setFilterJson(task.getFilterJson())
                .setFilterSchemaId(task.getFilterSchemaId())
                .setLimit(PAGE_FILES);
        Key key = new Key(
                table,
                layout.definition().getVersion(),
                task.getSnapshotId(),
                task.getFilterJson(),
                task.getFilterSchemaId());
        Deletes found = deletes.getIfPresent(key);
        if (found == null) {
            found = findDeletes(key, layout, scan.clone(), place);
            deletes.put(key, found);
        }
        scan.setPageToken(task.getPageToken().isEmpty() ? found.dataToken() : task.getPageToken())
                .setLimit(Ints.min(
                        PAGE_FILES,
                        MAX_PAGE_BYTES / task.getResidualJson().length(),
                        Math.ceilDiv(MAX_PAGE_REFERENCES, found.shared() + 1)));
        FilePage page = catalog.tables().files(TableRef.byId(table), scan.build());
        Set<Integer> wanted = Set.copyOf(task.getStatisticsFieldIdsList());
        List<PlanPage.Task> tasks = new ArrayList<>();
        for (FileEntry entry : page.getFilesList()) {
            if (entry.getKind() == FileKind.DATA) {
                DataFile file = FileEntries.toDataFile(
                        table, layout, TrustedMetrics.withoutMisleadingBounds(entry, layout.schema()));
                if (!isSelected.test(file)) {
                    continue;
                }
                tasks.add(new PlanPage.Task(
                        wanted.isEmpty() ? file.copyWithoutStats() : file.copyWithStats(wanted),
                        found.of(entry, layout.schema())));
            }
        }
        Optional<String> rest = Optional.of(page.getNextPageToken())
                .filter(token -> !token.isEmpty())
                .map(token -> Base64.getUrlEncoder()
                        .encodeToString(
                                task.toBuilder().setPageToken(token).build().toByteArray()));
        return new PlanPage(tasks, layout.specs(), task.getResidualJson(), rest);
    }

    /** More than a page of them needs a place, since each such index may grow as large as the whole cache. */
    private Deletes findDeletes(Key key, TableLayout layout, FileScan.Builder scan, LargeWork.Place place) {
        TableId table = key.table();
        int shared = 0;
        DeleteIndex<Delete> index = new DeleteIndex<>(Delete::entry);
        long bytes = (long) OBJECT_BYTES + scan.getFilterJson().length();
        while (true) {
            FilePage page = catalog.tables().files(TableRef.byId(table), scan.build());
            for (FileEntry entry : page.getFilesList()) {
                if (entry.getKind() != FileKind.DATA) {
                    FileEntry shown =
                            UncachedDeletes.of(entry, Definitions.edition(layout.definition()), layout.schema());
                    index.add(new Delete(entry, FileEntries.toDeleteFile(table, layout, shown)));
                    shared += entry.getReferencedPath().isEmpty() ? 1 : 0;
                    bytes += (long) OBJECT_BYTES * (1 + entry.getColumnsCount()) + entry.getSerializedSize();
                }
            }
            if (bytes > maxDeleteBytes) {
                throw Failure.TOO_LARGE.because("the scan has too many delete files to plan here: read the manifests");
            }
            if (page.getNextPageToken().isEmpty()
                    || page.getFilesList().stream().anyMatch(entry -> entry.getKind() == FileKind.DATA)) {
                return new Deletes(index, scan.getPageToken(), shared, Ints.saturatedCast(bytes));
            }
            place.take();
            Deletes foundMeanwhile = deletes.getIfPresent(key);
            if (foundMeanwhile != null) {
                return foundMeanwhile;
            }
            scan.setPageToken(page.getNextPageToken());
        }
    }
}
