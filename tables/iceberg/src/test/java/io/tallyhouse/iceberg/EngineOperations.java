package io.tallyhouse.iceberg;

import io.tallyhouse.iceberg.commit.CommitRequest;
import io.tallyhouse.iceberg.compat.PlainRetry;
import io.tallyhouse.iceberg.compat.SparkGuards;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;

/** What Iceberg's REST client does, without HTTP. */
final class EngineOperations implements TableOperations {
    private static final Pattern TIMESTAMP = Pattern.compile("((?:timestamp|last-updated)-ms.:)([0-9]+)");

    private final IcebergService node;
    private final TableRef table;
    private final FileIO io;
    private final SparkGuards guards;
    private PlainRetry retry = PlainRetry.OFF;
    private TableMetadata current;
    private CommitRequest lastRequest;
    private Runnable beforeNextCommit = () -> {};

    EngineOperations(IcebergService node, ObjectStore store, TableRef table) {
        this(node, store, table, SparkGuards.NONE, "");
    }

    EngineOperations(IcebergService node, ObjectStore store, TableRef table, SparkGuards guards, String userAgent) {
        this.guards = guards;
        this.node = node;
        this.table = table;
        this.io = new EngineFileIO(node.renderedObjects(), store, table.id(), userAgent);
        refresh();
    }

    static EngineOperations of(Table table) {
        return (EngineOperations) ((BaseTable) table).operations();
    }

    static String json(TableListing listing) {
        return listing.metadataJson();
    }

    CommitRequest lastRequest() {
        return lastRequest;
    }

    /** What another thread of the same client does between a commit's load and its request. */
    void beforeNextCommit(Runnable otherThread) {
        beforeNextCommit = () -> {
            beforeNextCommit = () -> {};
            otherThread.run();
        };
    }

    /** Refusals come through as they are. */
    void send(List<UpdateRequirement> requirements, List<MetadataUpdate> updates) {
        String json = UpdateTableRequestParser.toJson(new UpdateTableRequest(requirements, updates));
        lastRequest = CommitRequest.of(UpdateTableRequestParser.fromJson(json), Optional.empty())
                .with(guards);
        current = parse(node.loader()
                .afterCommit(node.committer().commit(table, retry.applyTo(lastRequest)), List.of())
                .with(guards));
    }

    @Override
    public TableMetadata current() {
        return current;
    }

    @Override
    public TableMetadata refresh() {
        TableListing listing = node.loader().load(table).with(retry.forLoad(guards));
        retry = retry.afterLoad();
        if (current == null || !current.metadataFileLocation().equals(listing.metadataLocation())) {
            current = parse(listing);
        }
        return current;
    }

    @Override
    public void commit(TableMetadata base, TableMetadata next) {
        beforeNextCommit.run();
        try {
            send(UpdateRequirements.forUpdateTable(base, next.changes()), next.changes());
        } catch (RequestException refusal) {
            if (refusal.failure() != Failure.CONFLICT) {
                throw refusal;
            }
            retry = PlainRetry.afterConflict(lastRequest);
            throw new CommitFailedException("%s", refusal.getMessage());
        }
    }

    @Override
    public FileIO io() {
        return io;
    }

    @Override
    public String metadataFileLocation(String fileName) {
        return TablePaths.uri(table.id(), "metadata/" + fileName);
    }

    @Override
    public LocationProvider locationProvider() {
        return LocationProviders.locationsFor(table.id().location(), Map.of());
    }

    /** Tests run the catalog's clock ahead, and Iceberg commits to no table from its future, so times are moved back. */
    private static TableMetadata parse(TableListing listing) {
        String json = TIMESTAMP
                .matcher(json(listing))
                .replaceAll(time -> time.group(1)
                        + (Long.parseLong(time.group(2)) - Duration.ofDays(365).toMillis()));
        return TableMetadataParser.fromJson(listing.metadataLocation(), json);
    }
}
