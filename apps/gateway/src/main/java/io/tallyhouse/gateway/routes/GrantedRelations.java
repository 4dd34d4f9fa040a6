package io.tallyhouse.gateway.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.client.queries.Relations;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.Privilege;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.TableName;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** Gives a direct read what the routes for pins and views would give its client. */
record GrantedRelations(Backend backend) implements Relations {
    /** The worker keeps them for a minute. */
    private static final Duration CREDENTIAL_LIFE = Duration.ofMinutes(10);

    @Override
    public Optional<Version> find(Client client, TableName name) {
        if (!client.grants().covers(Grants.path(name))) {
            return Optional.empty();
        }
        client.grants().require(Privilege.READ, Grants.path(name));
        return find(client, Kind.TABLE, name).or(() -> find(client, Kind.VIEW, name));
    }

    @Override
    public ObjectNode layout(Client client, Version table) {
        TableId id = table.definition().id();
        Instant credentialsEnd = backend.clock().instant().plus(CREDENTIAL_LIFE);
        ObjectNode layout = PinRoutes.layout(
                        backend.catalog().tables(),
                        id,
                        table.definition().number(),
                        table.definition().schemaId())
                .put("table-uuid", id.toString())
                .put("snapshot-id", table.snapshotId())
                .set(
                        "storage-credentials",
                        backend.storage().readOnly(client, id, credentialsEnd).storageCredentials());
        // The schema and the spec are raw text so far.
        return (ObjectNode) Json.parse(layout.toString().getBytes(UTF_8), "the layout");
    }

    private Optional<Version> find(Client client, Kind kind, TableName name) {
        try {
            return Optional.of(backend.home().names().onTable(client.tenant(), kind, name, table -> {
                Head head = backend.catalog().tables().head(table);
                return new Version(
                        new Definition(
                                table.id(),
                                kind == Kind.VIEW,
                                head.getDefinitionVersion(),
                                head.getGapsCount(),
                                head.getSchemaId()),
                        head.getSnapshotId(),
                        head.getTotals().getDataFiles() + head.getTotals().getDeleteFiles(),
                        head.getTotals().getSizeBytes());
            }));
        } catch (RequestException refusal) {
            if (refusal.failure() != Failure.NO_SUCH_TABLE
                    && refusal.failure() != Failure.NO_SUCH_VIEW
                    && refusal.failure() != Failure.NO_SUCH_NAMESPACE) {
                throw refusal;
            }
            return Optional.empty();
        }
    }
}
