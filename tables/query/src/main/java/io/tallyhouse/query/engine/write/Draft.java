package io.tallyhouse.query.engine.write;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.UndatedMetadata;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.query.engine.Change;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/** A table that Iceberg's builders can change without anything being sent, so that the request can be saved first. */
public final class Draft implements TableOperations {
    private final FileIO manifests = new InMemoryFileIO();
    private final TableMetadata base;
    private TableMetadata current;

    Draft(JsonNode loaded) {
        this.base = UndatedMetadata.of(loaded);
        this.current = base;
    }

    public static Draft load(Tenant tenant, TableIdentifier name) {
        return new Draft(tenant.rest().get(tenant.route(name)));
    }

    public Table table() {
        return new BaseTable(this, "draft");
    }

    public Change asUpdate(RoutePath table) {
        return current.changes().isEmpty()
                ? Change.getDefaultInstance()
                : StatementCommits.post(
                                table,
                                new UpdateTableRequest(
                                        UpdateRequirements.forUpdateTable(base, current.changes()), current.changes()))
                        .setStoredBody(Destination.of(base).forLargeBody())
                        .build();
    }

    TableMetadata base() {
        return base;
    }

    @Override
    public TableMetadata current() {
        return current;
    }

    @Override
    public TableMetadata refresh() {
        return current;
    }

    @Override
    public void commit(TableMetadata before, TableMetadata after) {
        current = after;
    }

    @Override
    public FileIO io() {
        return manifests;
    }

    @Override
    public String metadataFileLocation(String fileName) {
        return current.location() + "/metadata/" + fileName;
    }

    @Override
    public LocationProvider locationProvider() {
        return LocationProviders.locationsFor(current.location(), current.properties());
    }
}
