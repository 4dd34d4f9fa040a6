package io.tallyhouse.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.Failure;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.CreateNamespaceRequest;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.RenameTableRequest;
import org.apache.iceberg.rest.responses.LoadTableResponse;

/** One tenant's namespaces and tables. Its token is fetched on first use and refreshed by itself. */
public final class Tenant {
    private static final String LEVEL_SEPARATOR = "\u001f";

    private final String name;
    private final Rest rest;

    Tenant(String name, Rest rest) {
        this.name = name;
        this.rest = rest;
    }

    public String name() {
        return name;
    }

    /** A valid bearer token, for calls that this client does not make. */
    public String token() {
        return rest.token();
    }

    /** Needs the admin role. */
    public Access access() {
        return new Access(rest, prefix());
    }

    public Usage usage() {
        return RestJson.as(Usage.class, rest.get(prefix().to("usage")));
    }

    public Stream<MeteredUsage> metering(MeteredUsage.Period period) {
        return MeteredUsage.read(rest, prefix(), period);
    }

    public Queries queries() {
        return new Queries(rest, prefix().to("queries"));
    }

    public void createNamespace(Namespace namespace) {
        var request = CreateNamespaceRequest.builder().withNamespace(namespace).build();
        rest.send("POST", prefix().to("namespaces"), request, Resend.WITH_KEY);
    }

    /** The namespaces directly under {@code parent}, which is empty for the top level. */
    public Stream<Namespace> namespaces(Namespace parent) {
        RoutePath all = prefix().to("namespaces");
        return rest.items(parent.isEmpty() ? all : all.with("parent", joined(parent)), "namespaces")
                .map(json -> RestJson.as(Namespace.class, json));
    }

    public void dropNamespace(Namespace namespace) {
        rest.send("DELETE", route(namespace), null, Resend.WITH_KEY);
    }

    public Table createTable(TableIdentifier table, Schema schema) {
        return createTable(table, schema, PartitionSpec.unpartitioned(), Map.of());
    }

    /** The server numbers the columns afresh, so build rows with the returned table's schema. */
    public Table createTable(TableIdentifier table, Schema schema, PartitionSpec spec, Map<String, String> properties) {
        CreateTableRequest request = CreateTableRequest.builder()
                .withName(table.name())
                .withSchema(schema)
                .withPartitionSpec(spec)
                .setProperties(new HashMap<>(properties))
                .build();
        JsonNode reply = rest.send("POST", route(table.namespace()).to("tables"), request, Resend.WITH_KEY);
        if (reply.isEmpty()) {
            // Every other kind of failure would say that nothing was changed.
            throw Failure.UNKNOWN.because(table + " was created, but has since left the credential's grants");
        }
        Layout layout = Layout.of(RestJson.as(LoadTableResponse.class, reply).tableMetadata());
        return new Table(this, rest.fork(), table, layout);
    }

    /** The table that has this name now. The handle never reaches a later table of the same name. */
    public Table table(TableIdentifier table) {
        Rest tableRest = rest.fork();
        Head head = Head.parse(tableRest.get(route(table).to("head")));
        return new Table(this, tableRest, table, Layout.of(head));
    }

    /** Posts events to whichever table has this name. With the option {@code create}, the first post makes it. */
    public Events events(TableIdentifier table) {
        return new Events(rest, route(table));
    }

    public Stream<TableIdentifier> tables(Namespace namespace) {
        return names(route(namespace).to("tables"));
    }

    public Stream<TableIdentifier> views(Namespace namespace) {
        return names(route(namespace).to("views"));
    }

    /** Handles on the old name stop working; pins go on. */
    public void renameTable(TableIdentifier from, TableIdentifier to) {
        RenameTableRequest request = RenameTableRequest.builder()
                .withSource(from)
                .withDestination(to)
                .build();
        rest.send("POST", prefix().to("tables", "rename"), request, Resend.WITH_KEY);
    }

    /** Its rows can be recovered with {@code UNDROP TABLE} for a day. */
    public void dropTable(TableIdentifier table) {
        rest.send("DELETE", route(table), null, Resend.WITH_KEY);
    }

    /** A drop that keeps nothing. */
    public void purgeTable(TableIdentifier table) {
        rest.send("DELETE", route(table).with("purgeRequested", true), null, Resend.WITH_KEY);
    }

    /** For calls that this client does not make. */
    public Rest rest() {
        return rest;
    }

    public RoutePath prefix() {
        return RoutePath.ROOT.to("v1", name);
    }

    public RoutePath route(TableIdentifier table) {
        return route(table.namespace()).to("tables", table.name());
    }

    public RoutePath route(Namespace namespace) {
        return prefix().to("namespaces", joined(namespace));
    }

    private Stream<TableIdentifier> names(RoutePath listing) {
        return rest.items(listing, "identifiers").map(json -> RestJson.as(TableIdentifier.class, json));
    }

    private static String joined(Namespace namespace) {
        return String.join(LEVEL_SEPARATOR, namespace.levels());
    }
}
