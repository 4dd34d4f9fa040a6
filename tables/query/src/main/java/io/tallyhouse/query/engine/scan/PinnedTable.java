package io.tallyhouse.query.engine.scan;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import io.tallyhouse.client.FileListing;
import io.tallyhouse.client.ListedFile;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Snapshot;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.Renewing;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ContentFiles;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Offsets;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.model.upgrade.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.And;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Or;
import org.apache.iceberg.util.JsonUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One snapshot of a table, and the schema to read it with. The pin belongs to the query, not to one attempt at it. */
public final class PinnedTable {
    private static final Logger LOG = LoggerFactory.getLogger(PinnedTable.class);

    /** Escaped, it must fit a URL. */
    private static final int MAX_FILTER_CHARS = 16 << 10;

    /** The catalog takes JSON of 200 levels, and each term may add one. */
    private static final int MAX_FILTER_TERMS = 150;

    /** Lists a snapshot by one of two routes, of which the second leaves out the files that a filter rules out. */
    public interface Lister {
        Iterable<ListedFile> list(RoutePath all, Supplier<RoutePath> filtered);
    }

    private final Tenant tenant;
    private final TableIdentifier name;
    private final JsonNode reply;
    private final int definitionChars;
    private final Schema schema;
    private final Supplier<TableColumns> columns;
    private final Storage storage;
    private final UnaryOperator<Iterable<ListedFile>> overlay;
    private final Optional<Lister> unpinned;
    private final boolean isOverlaid;

    private PinnedTable(Tenant tenant, TableIdentifier name, JsonNode reply, Optional<Lister> unpinned) {
        this.unpinned = unpinned;
        this.isOverlaid = false;
        this.tenant = tenant;
        this.name = name;
        this.definitionChars = reply.toString().length();
        this.schema = SchemaParser.fromJson(reply.required("schema"));
        this.reply = ((ObjectNode) reply).without("schema");
        this.storage = new Storage(
                tenant.rest().nodes(),
                new Renewing<>(
                        StorageKeys.parse(reply),
                        () -> StorageKeys.parse(unpinned.isPresent() ? reply : extend()),
                        StorageKeys::remainingLife));
        this.overlay = UnaryOperator.identity();
        this.columns = Suppliers.memoize(this::parseColumns);
    }

    private PinnedTable(PinnedTable committed, UnaryOperator<Iterable<ListedFile>> overlay) {
        this.unpinned = committed.unpinned;
        this.isOverlaid = true;
        this.tenant = committed.tenant;
        this.name = committed.name;
        this.definitionChars = committed.definitionChars;
        this.schema = committed.schema;
        this.reply = committed.reply;
        this.storage = committed.storage;
        this.overlay = overlay;
        this.columns = committed.columns;
    }

    private PinnedTable(PinnedTable owner, ObjectNode reply, Schema schema, Lister files) {
        this.unpinned = Optional.of(files);
        this.isOverlaid = false;
        this.tenant = owner.tenant;
        this.name = owner.name;
        this.definitionChars = owner.definitionChars;
        this.schema = schema;
        this.reply = reply;
        this.storage = owner.storage;
        this.overlay = UnaryOperator.identity();
        this.columns = Suppliers.ofInstance(TableColumns.of(schema));
    }

    /** @param terms fields of the request, which choose the snapshot or reserve it */
    public static PinnedTable take(Tenant tenant, TableIdentifier name, Map<String, ?> terms) {
        // A slow request must get no twin, whose pin nobody would release. It goes to this node, which is not paused.
        return new PinnedTable(
                tenant,
                name,
                ask(tenant.rest().fork(), tenant.route(name).to("pins"), terms, Resend.NEVER),
                Optional.empty());
    }

    public static PinnedTable resume(Tenant tenant, TableIdentifier name, String pinId) {
        return new PinnedTable(
                tenant,
                name,
                ask(tenant.rest(), route(tenant, pinId).to("renew"), Map.of(), Resend.FREELY),
                Optional.empty());
    }

    /**
     * For a read that can start again elsewhere. Nothing holds the snapshot, so the read fails if a file is collected meanwhile.
     *
     * @param layout what a pin's reply has, but for the pin
     */
    public static PinnedTable unpinned(Tenant tenant, TableIdentifier name, ObjectNode layout, Lister files) {
        return new PinnedTable(tenant, name, layout.put("pin-id", "none"), Optional.of(files));
    }

    /** Other files of this table's location, as an unpartitioned table of their own. Reading that is no reading of this one. */
    public PinnedTable holding(Schema columns, List<FileEntry> files) {
        ObjectNode layout = ((ObjectNode) reply).deepCopy();
        PartitionSpec spec = PartitionSpec.unpartitioned();
        ContentFiles described = new ContentFiles(TableId.fromUuid(uuid()).orElseThrow(), _ -> spec);
        List<ListedFile> listed = files.stream()
                .map(file -> new ListedFile(described.data(file), spec, file))
                .toList();
        return new PinnedTable(this, layout.put("pin-id", "none"), columns, (_, _) -> listed);
    }

    /** Renews the pin if it has not ended. */
    public static boolean isAlive(Tenant tenant, String pinId) {
        try {
            tenant.rest().send("POST", route(tenant, pinId).to("renew"), Map.of(), Resend.FREELY);
            return true;
        } catch (RequestException failed) {
            if (failed.failure() != Failure.NOT_FOUND && failed.failure() != Failure.EXPIRED) {
                throw failed;
            }
            return false;
        }
    }

    /** Never fails: a pin that cannot be released ends with its lease. */
    public static void releaseQuietly(Tenant tenant, String pinId) {
        try {
            release(tenant, pinId);
        } catch (RequestException failed) {
            LOG.warn("Pin {} was not released, and ends with its lease: {}", pinId, failed.getMessage());
        }
    }

    public static void release(Tenant tenant, String pinId) {
        tenant.rest().send("DELETE", route(tenant, pinId), null, Resend.FREELY);
    }

    public TableIdentifier name() {
        return name;
    }

    public String pinId() {
        return reply.required("pin-id").asText();
    }

    public UUID uuid() {
        return UUID.fromString(reply.required("table-uuid").asText());
    }

    public long snapshotId() {
        return reply.required("snapshot-id").asLong();
    }

    public String location() {
        return reply.required("location").asText();
    }

    public Duration longestLease() {
        return Duration.ofSeconds(reply.required("max-lease-seconds").asLong());
    }

    /** Its schema and the rest as JSON. It takes about eight times that of the heap. */
    public int definitionChars() {
        return definitionChars;
    }

    public Schema schema() {
        return schema;
    }

    TableColumns columns() {
        return columns.get();
    }

    public PartitionSpec spec() {
        return PartitionSpecParser.fromJson(schema, reply.required("partition-spec"));
    }

    public Map<String, String> properties() {
        return JsonUtil.getStringMap("properties", reply);
    }

    /** It only reads. */
    public Storage storage() {
        return storage;
    }

    /** Renews the pin for as long as any may last, since a rerun may wait for a worker with nobody to renew it. */
    public JsonNode extend() {
        Map<String, Long> lease = Map.of("lease-seconds", longestLease().toSeconds());
        return tenant.rest().send("POST", route(tenant, pinId()).to("renew"), lease, Resend.FREELY);
    }

    /** The same, but with each listing changed by writes that are not committed yet. */
    public PinnedTable overlaid(UnaryOperator<Iterable<ListedFile>> writes) {
        return new PinnedTable(this, writes);
    }

    /** Delete files come first. */
    public Iterable<ListedFile> files(Expression filter) {
        return files(filter, 0);
    }

    /** The committed ones, with their statistics. */
    Iterable<ListedFile> measuredFiles(Expression filter) {
        return FileListing.measured(tenant.rest(), filtered(filesRoute(), filter));
    }

    /** False if a transaction has changed it, which the catalog's statistics do not show. */
    boolean isCommitted() {
        return unpinned.isPresent() || !isOverlaid;
    }

    boolean hasAtLeast(int files, Expression filter) {
        return Iterables.size(Iterables.limit(committedFiles(filter, 0), files)) == files;
    }

    private RoutePath filesRoute() {
        return unpinned.isPresent()
                ? tenant.route(name).to("files").with("table-uuid", uuid()).with("snapshot-id", snapshotId())
                : route(tenant, pinId()).to("files");
    }

    /** @param rowsAfter unless it is zero, only rows that were written after this snapshot are wanted */
    Iterable<ListedFile> files(Expression filter, long rowsAfter) {
        return overlay.apply(committedFiles(filter, rowsAfter));
    }

    /** Whether the cluster's level has {@link RowNumbers}. Any that reads without a pin has. */
    public boolean numbersRows() {
        return unpinned.isPresent() || reply.has("offsets");
    }

    /** Whether SQL can have the numbers as a column. One of the table's own that has their name goes first. */
    public boolean hidesRowNumbers() {
        if (schema.asStruct().caseInsensitiveField(RowNumbers.NAME) != null) {
            return false;
        }
        requireRowNumbers();
        return true;
    }

    public void requireRowNumbers() {
        if (!numbersRows()) {
            Level.FIVE.require(Change.ROW_NUMBERS);
        }
    }

    /** Fails unless the numbers tell just which rows were written after that snapshot. */
    public void requireNumbersAfter(long snapshotId) {
        var _ = committedFiles(Expressions.alwaysFalse(), snapshotId);
    }

    /** See {@link Offsets}. */
    public String offsets() {
        return reply.path("offsets").asText();
    }

    public boolean hasRecords() {
        return reply.required("total-records").asLong() > 0;
    }

    private Iterable<ListedFile> committedFiles(Expression filter, long rowsAfter) {
        RoutePath all = rowsAfter == 0 ? filesRoute() : filesRoute().with("rows-after", rowsAfter);
        return unpinned.isPresent()
                ? unpinned.get().list(all, () -> filtered(all, filter))
                : FileListing.lean(tenant.rest(), filtered(all, filter));
    }

    private TableColumns parseColumns() {
        return TableColumns.of(schema, Pin.nameHistory(reply));
    }

    /** A snapshot up to which no edit has changed such rows. It is a conflict if one may have. */
    public long lastHarmlessEdit(Expression read) {
        JsonNode check = tenant.rest().get(filtered(after("edits", snapshotId()), read));
        if (!check.required("overlaps").asBoolean()) {
            return check.required("snapshot-id").asLong();
        }
        return headWithSameFiles(read)
                .orElseThrow(() -> Failure.CONFLICT.because(
                        "another write changed rows of %s that the statement read".formatted(name)));
    }

    /** It is a conflict if another writer may have added or changed rows between that snapshot and this one. */
    public void requireUnchangedSince(long earlierId, Predicate<Snapshot> isOwn) {
        // A snapshot that has expired may have been anything.
        long harmless = tenant.rest()
                .items(after("snapshots", earlierId), "snapshots")
                .map(json -> RestJson.as(Snapshot.class, json))
                .takeWhile(snapshot -> snapshot.snapshotId() <= snapshotId())
                .filter(isOwn.or(snapshot -> snapshot.operation().equals(DataOperations.REPLACE)))
                .count();
        if (harmless != snapshotId() - earlierId) {
            throw Failure.CONFLICT.because("another write changed %s after the transaction read it".formatted(name));
        }
    }

    private RoutePath after(String listing, long snapshotId) {
        return tenant.route(name).to(listing).with("table-uuid", uuid()).with("after", snapshotId);
    }

    /** The catalog takes an edit that it can no longer examine for an overlap, but the same files hold the same rows. */
    private OptionalLong headWithSameFiles(Expression read) {
        RoutePath files = filtered(tenant.route(name).to("files").with("table-uuid", uuid()), read);
        try {
            FileListing head = FileListing.lean(tenant.rest(), files);
            return Iterables.elementsEqual(identities(head), identities(committedFiles(read, 0)))
                    ? OptionalLong.of(head.snapshotId())
                    : OptionalLong.empty();
        } catch (RequestException failed) {
            if (failed.failure() != Failure.EXPIRED) {
                throw failed;
            }
            return OptionalLong.empty();
        }
    }

    /** A listing also has the deletes of other files in the same partitions, which do not count. */
    private static Iterable<?> identities(Iterable<ListedFile> files) {
        Iterable<ScanTask> tasks = () -> new TaskListing(files);
        return Iterables.transform(
                tasks,
                task -> Map.entry(
                        task.data().id(),
                        task.deletes().stream().map(TableFile::id).toList()));
    }

    private RoutePath filtered(RoutePath route, Expression filter) {
        if (filter.op() == Expression.Operation.TRUE || countTerms(filter) > MAX_FILTER_TERMS) {
            return route;
        }
        String json = Filter.of(schema, filter).toJson();
        return json.length() > MAX_FILTER_CHARS
                ? route
                : route.with("filter", json).with("filter-schema-id", schema.schemaId());
    }

    private static int countTerms(Expression filter) {
        Traverser<Expression> parts = Traverser.forTree(part -> switch (part) {
            case And both -> List.of(both.left(), both.right());
            case Or either -> List.of(either.left(), either.right());
            default -> List.of();
        });
        return Iterables.size(parts.breadthFirst(filter)) / 2 + 1;
    }

    private static JsonNode ask(Rest rest, RoutePath route, Map<String, ?> terms, Resend resend) {
        Map<String, Object> body = new HashMap<>(terms);
        body.put("with-layout", true);
        return rest.send("POST", route, body, resend);
    }

    private static RoutePath route(Tenant tenant, String pinId) {
        return tenant.prefix().to("pins", pinId);
    }
}
