package io.tallyhouse.bench.noisy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.http.Driver;
import io.tallyhouse.bench.http.RawRequest;
import io.tallyhouse.bench.http.Reply;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.Futures;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.UUIDUtil;

/** A tenant that sends each request once, to any node, and takes no notice of {@code Retry-After}. */
record Offender(Tenant tenant, List<URI> nodes, AtomicLong tablesNamed) {
    static final int COLUMNS = 10;
    private static final Namespace NAMESPACE = Namespace.of("noise");
    private static final Schema SCHEMA = EventFile.schema(COLUMNS);
    private static final String SCHEMA_JSON = SchemaParser.toJson(SCHEMA);

    static Offender create(Target target) {
        Tenant tenant = target.createTenant();
        tenant.createNamespace(NAMESPACE);
        return new Offender(tenant, target.urls(), new AtomicLong());
    }

    /** Through the ordinary client, for preparation. Its files stay as they are. */
    Table prepareTable(String name, int columns) {
        Schema schema = EventFile.schema(columns);
        return tenant.createTable(
                TableIdentifier.of(NAMESPACE, name),
                schema,
                EventFile.spec(schema),
                Map.of("compaction.enabled", "false"));
    }

    void prepareEvents(String table, byte[] firstEvents) {
        tenant.events(TableIdentifier.of(NAMESPACE, table))
                .with("create", "true")
                .post(firstEvents, UUIDUtil.generateUuidV7());
    }

    /** Always to the first node, so that all posts meet at its encoders. */
    Reply post(Driver driver, String table, byte[] events) {
        return send(driver, nodes.getFirst(), "POST", "/" + table + "/events", events);
    }

    String newName() {
        return "t" + tablesNamed.getAndIncrement();
    }

    Reply createTable(Driver driver, String name) {
        return send(
                driver,
                "POST",
                "",
                "{\"name\":\"%s\",\"schema\":%s}".formatted(name, SCHEMA_JSON).getBytes(UTF_8));
    }

    /** @param path what follows the path of its namespace's tables */
    Reply send(Driver driver, String method, String path, byte[] body) {
        return send(driver, nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())), method, path, body);
    }

    private Reply send(Driver driver, URI node, String method, String path, byte[] body) {
        RawRequest request = new RawRequest(method, tablesPath() + path).to(node, tenant.token());
        return Futures.await(driver.send(node, tenant.name(), () -> request.body(body)));
    }

    String tablesPath() {
        return "/v1/" + tenant.name() + "/namespaces/" + NAMESPACE + "/tables";
    }
}
