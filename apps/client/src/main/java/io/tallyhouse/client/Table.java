package io.tallyhouse.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.tallyhouse.client.http.Renewing;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.events.Receipt;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PendingUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdatePartitionSpec;
import org.apache.iceberg.UpdateProperties;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.util.JsonUtil;
import org.apache.iceberg.util.UUIDUtil;

/** One table under one name. Once it is renamed or dropped, calls fail, even if another table takes the name. */
public final class Table {
    private static final Duration DEFAULT_LEASE = Duration.ofMinutes(5);

    /** The server may have to rewrite a file, which is no reason to try node after node. */
    private static final Duration REWRITING_TIME = Duration.ofSeconds(10);

    private final Tenant tenant;
    private final Rest rest;
    private final Rest patient;
    private final TableIdentifier name;
    private final RoutePath route;
    private final Storage storage;
    private volatile Layout layout;

    Table(Tenant tenant, Rest rest, TableIdentifier name, Layout layout) {
        this.tenant = tenant;
        this.rest = rest;
        this.patient = rest.allowing(REWRITING_TIME);
        this.name = name;
        this.route = tenant.route(name).with("table-uuid", layout.uuid());
        this.layout = layout;
        this.storage = new Storage(
                rest.nodes(),
                new Renewing<>(() -> StorageKeys.parse(rest.get(route.to("credentials"))), StorageKeys::remainingLife));
    }

    public TableIdentifier name() {
        return name;
    }

    public UUID uuid() {
        return layout.uuid();
    }

    public String location() {
        return layout.location();
    }

    /** As of the last {@link #head} or alteration through this handle. Rows are written in it. */
    public Schema schema() {
        return layout.schema();
    }

    public PartitionSpec spec() {
        return layout.spec();
    }

    /** The node that led the table's shard at the last reply. */
    public Optional<URI> leader() {
        return Optional.ofNullable(rest.leader());
    }

    public Head head() {
        Head head = Head.parse(rest.get(route.to("head")));
        adopt(Layout.of(head));
        return head;
    }

    /** The ids that snapshots had which a rebuild or a backup's restore has lost, among others that were never used. */
    public RangeSet<Long> skippedSnapshotIds() {
        RangeSet<Long> ids = TreeRangeSet.create();
        rest.get(route.to("head"))
                .path("skipped-snapshot-ids")
                .forEach(gap -> ids.add(
                        Range.closed(gap.required(0).asLong(), gap.required(1).asLong())));
        return ids;
    }

    /** Unlike {@link #load}, this holds no snapshot. */
    public Map<String, String> properties() {
        return JsonUtil.getStringMap("properties", rest.get(route.to("properties")));
    }

    /** The retained snapshots, oldest first. */
    public Stream<Snapshot> snapshots() {
        return rest.items(route.to("snapshots"), "snapshots").map(json -> RestJson.as(Snapshot.class, json));
    }

    /** The imports on which the head builds, and the restores and the emptying among them: newest first, even if expired. */
    public Stream<Snapshot> imports() {
        return rest.items(route.to("imports"), "snapshots").map(json -> RestJson.as(Snapshot.class, json));
    }

    /** The same for an earlier snapshot, such as the one before an emptying. */
    public Stream<Snapshot> imports(long throughId) {
        return rest.items(route.to("imports").with("through", throughId), "snapshots")
                .map(json -> RestJson.as(Snapshot.class, json));
    }

    /** False only if the table still has every row that it had in this snapshot. */
    public boolean isEditedSince(long snapshotId) {
        return rest.get(route.to("edits").with("after", snapshotId))
                .required("overlaps")
                .asBoolean();
    }

    public FileListing files() {
        return files(Expressions.alwaysTrue());
    }

    /** The head's files. Only a {@link #pin} keeps them from being deleted while you read. */
    public FileListing files(Expression filter) {
        return new FileListing(rest, route.to("files"), filter);
    }

    public FileListing files(long snapshotId, Expression filter) {
        return new FileListing(rest, route.to("files").with("snapshot-id", snapshotId), filter);
    }

    /** The id of the snapshot that was the head at that time; {@code EXPIRED} if it is no longer retained, and {@code INVALID} if the table is younger. */
    public long snapshotAt(Instant time) {
        return snapshotId(rest.get(
                route.to("files").with("timestamp-ms", time.toEpochMilli()).with("pageSize", 1)));
    }

    public Statistics statistics() {
        return RestJson.as(Statistics.class, rest.get(route.to("statistics")));
    }

    public Storage storage() {
        return storage;
    }

    /** Uploads rows as Parquet with field ids and statistics, a file or more for each partition. It commits nothing. */
    public List<DataFile> write(Iterable<? extends Record> rows) {
        try (RowUploads uploads = new RowUploads(layout, storage)) {
            uploads.add(rows);
            return uploads.finish();
        } catch (IOException failed) {
            throw unwritable(failed);
        }
    }

    /**
     * As {@link #write}, for rows in the form that {@link io.tallyhouse.data.parquet.RowWriter} takes.
     *
     * @param rows gives the same rows each time. It is run again if they have more partitions than can be open at once
     */
    public List<DataFile> writeStored(Consumer<Consumer<StructLike>> rows) {
        try (RowUploads uploads = new RowUploads(layout, storage)) {
            return uploads.writeInPasses(rows);
        } catch (IOException failed) {
            throw unwritable(failed);
        }
    }

    /** An unused location for a Parquet file. */
    public String newDataLocation() {
        return layout.newDataLocation();
    }

    /** Writes and commits rows, and returns the new snapshot's id. If they make one small file, that takes one request. */
    public long append(Iterable<? extends Record> rows) {
        Layout written = layout;
        try (RowUploads uploads = new RowUploads(written, storage)) {
            uploads.add(rows);
            Optional<byte[]> small = uploads.takeSmallFile();
            return small.isPresent()
                    ? post(rest, route.to("files").with("trust-footer", true), small.get(), UUIDUtil.generateUuidV7())
                            .snapshotId()
                    : commitWhileItFits(Commit.append(uploads.finish()), written.schema());
        } catch (IOException failed) {
            throw unwritable(failed);
        }
    }

    private long commitWhileItFits(Commit append, Schema written) {
        for (int schemaId = written.schemaId(); ; ) {
            try {
                return commit(append.onSchema(schemaId));
            } catch (RequestException refused) {
                int present = refused.failure() == Failure.CONFLICT ? presentSchemaIdFor(written) : schemaId;
                if (present == schemaId) {
                    throw refused;
                }
                schemaId = present;
            }
        }
    }

    /** For {@link Commit#onSchema}. It fails if the table has lost a column of the schema that files were written with. */
    public int presentSchemaIdFor(Schema written) {
        Schema present = Head.parse(rest.get(route.to("head"))).schema();
        written.idToName().forEach((id, column) -> {
            if (present.findField(id) == null) {
                throw Failure.INVALID.because("%s no longer has the column %s".formatted(name, column));
            }
        });
        return present.schemaId();
    }

    /**
     * Stores and commits the rows of a Parquet file from any writer. After {@code UNKNOWN}, call again with the same bytes
     * and key.
     */
    public Receipt appendFile(byte[] parquet, UUID key) {
        return post(patient, route.to("files"), parquet, key);
    }

    private static Receipt post(Rest caller, RoutePath files, byte[] parquet, UUID key) {
        JsonNode reply = caller.write(files, parquet, key);
        return new Receipt(snapshotId(reply), reply.required("rows").asLong());
    }

    /** Returns the new snapshot's id once it is durable. After {@code UNKNOWN}, call again with the same commit. */
    public long commit(Commit commit) {
        return commit.send(() -> snapshotId(rest.write(
                route.to("commits"), commit.toJson(uuid(), this::spec, storage::takeReceipt), commit.key())));
    }

    /** Makes a new snapshot with the files of a retained or tagged one, and returns its id. */
    public long restore(long snapshotId) {
        Map<String, Object> body = Map.of("table-uuid", uuid(), "snapshot-id", snapshotId);
        return snapshotId(rest.send("POST", route.to("restore"), body, Resend.WITH_KEY));
    }

    /** The same, but it is a {@code CONFLICT} unless the head is still the one given. */
    public long restore(long snapshotId, long headId) {
        Map<String, Object> body = Map.of("table-uuid", uuid(), "snapshot-id", snapshotId, "base-snapshot-id", headId);
        return snapshotId(rest.send("POST", route.to("restore"), body, Resend.WITH_KEY));
    }

    /** Posts events to this table, and never to a later one of its name. */
    public Events events() {
        return new Events(rest, route);
    }

    public Tags tags() {
        return new Tags(rest, route.to("tags"));
    }

    public Pin pin() {
        return pinWithDefaultLease(Map.of());
    }

    /** Pins the head. The lease is how long the pin outlives this process, or its loss of the cluster. */
    public Pin pin(Duration lease) {
        return pin(Map.of(), lease);
    }

    public Pin pin(long snapshotId) {
        return pinWithDefaultLease(Map.of("snapshot-id", snapshotId));
    }

    public Pin pin(long snapshotId, Duration lease) {
        return pin(Map.of("snapshot-id", snapshotId), lease);
    }

    /** Iceberg's view, with the properties. As for any engine, this holds the head's files for a day. */
    public TableMetadata load() {
        TableMetadata metadata = RestJson.as(LoadTableResponse.class, rest.get(route.with("snapshots", "refs")))
                .tableMetadata();
        adopt(Layout.of(metadata));
        return metadata;
    }

    public void updateSchema(Consumer<UpdateSchema> change) {
        alter(BaseTable::updateSchema, change);
    }

    public void updateSpec(Consumer<UpdatePartitionSpec> change) {
        alter(BaseTable::updateSpec, change);
    }

    public void updateProperties(Consumer<UpdateProperties> change) {
        alter(BaseTable::updateProperties, change);
    }

    private <U extends PendingUpdate<?>> void alter(Function<BaseTable, U> begin, Consumer<U> change) {
        Alteration alteration =
                new Alteration(rest, route, UndatedMetadata.of(rest.get(route.with("snapshots", "refs"))));
        adopt(Layout.of(alteration.current()));
        try {
            U update = begin.apply(new BaseTable(alteration, name.toString()));
            change.accept(update);
            update.commit();
        } catch (IllegalArgumentException | ValidationException illegal) {
            throw Failure.INVALID.because(String.valueOf(illegal.getMessage()), illegal);
        }
        adopt(Layout.of(alteration.current()));
    }

    private Pin pin(Map<String, Long> target, Duration lease) {
        return Pin.start(rest, tenant.prefix(), takePin(target, lease), lease);
    }

    /** The cluster may allow less than the default. */
    private Pin pinWithDefaultLease(Map<String, Long> target) {
        JsonNode reply;
        try {
            reply = takePin(target, DEFAULT_LEASE);
        } catch (RequestException refused) {
            if (refused.failure() != Failure.INVALID) {
                throw refused;
            }
            // Even the first lease may be too long, and the cluster's own default never is.
            reply = rest.send("POST", route.to("pins"), target, Resend.FREELY);
        }
        long seconds = Math.min(
                DEFAULT_LEASE.toSeconds(), reply.path("max-lease-seconds").asLong(Long.MAX_VALUE));
        return Pin.start(rest, tenant.prefix(), reply, Duration.ofSeconds(seconds));
    }

    /** A resend may take a spare pin, which nobody releases. So the first lease is short, and ours is renewed at once. */
    private JsonNode takePin(Map<String, Long> target, Duration lease) {
        Map<String, Long> body = new HashMap<>(target);
        body.put("lease-seconds", Math.min(lease.toSeconds(), Pin.FIRST_LEASE.toSeconds()));
        return rest.send("POST", route.to("pins"), body, Resend.FREELY);
    }

    /** A present or past spec. */
    public PartitionSpec spec(int specId) {
        PartitionSpec spec = layout.specs().get(specId);
        if (spec == null) {
            spec = load().spec(specId);
        }
        if (spec == null) {
            throw Failure.INVALID.because(name + " has no partition spec " + specId);
        }
        return spec;
    }

    private void adopt(Layout seen) {
        if (!seen.uuid().equals(uuid())) {
            throw Failure.NO_SUCH_TABLE.because(name + " is now the name of another table");
        }
        layout = seen;
    }

    private static UncheckedIOException unwritable(IOException failed) {
        return new UncheckedIOException("cannot write a local Parquet file", failed);
    }

    private static long snapshotId(JsonNode reply) {
        return reply.required("snapshot-id").asLong();
    }
}
