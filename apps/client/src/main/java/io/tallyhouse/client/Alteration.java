package io.tallyhouse.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.LoadTableResponse;

/** Sends what Iceberg's builders make of a change of schema, spec or properties, none of which touches a file. */
final class Alteration implements TableOperations {
    private final Rest rest;
    private final RoutePath table;
    private TableMetadata current;

    Alteration(Rest rest, RoutePath table, TableMetadata loaded) {
        this.rest = rest;
        this.table = table;
        this.current = loaded;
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
    public void commit(TableMetadata base, TableMetadata next) {
        if (!next.equals(base)) {
            var request =
                    new UpdateTableRequest(UpdateRequirements.forUpdateTable(base, next.changes()), next.changes());
            JsonNode reply = rest.send("POST", table, request, Resend.WITH_KEY);
            // The reply is empty if the table has since left the credential's grants.
            current = reply.isEmpty()
                    ? next
                    : RestJson.as(LoadTableResponse.class, reply).tableMetadata();
        }
    }

    @Override
    public FileIO io() {
        throw new UnsupportedOperationException("an alteration reads and writes no file");
    }

    @Override
    public String metadataFileLocation(String fileName) {
        throw new UnsupportedOperationException("an alteration reads and writes no file");
    }

    @Override
    public LocationProvider locationProvider() {
        return LocationProviders.locationsFor(current.location(), current.properties());
    }
}
