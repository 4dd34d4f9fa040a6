package io.tallyhouse.tests.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.iceberg.plan.PlanTask;
import io.tallyhouse.model.access.TenantRole;
import java.net.URI;
import java.util.ArrayList;
import java.util.Base64;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;

/** A tenant that has one of everything, under the same names as every other. What no test asks for is never made. */
final class FurnishedTenant {
    /** Every secret that the cluster has shown to a test, to be looked for in its logs. */
    static final Set<String> SECRETS = ConcurrentHashMap.newKeySet();

    static final String TABLE = "/namespaces/app/tables/events";

    /** Values that are the same for all tenants. */
    static final Map<String, String> COMMON = Map.of(
            "namespace", "app",
            "table", "events",
            "view", "recent",
            "tag", "kept",
            "page", "0",
            "now-ms", Long.toString(System.currentTimeMillis()),
            "schema", SchemaParser.toJson(Clicks.SCHEMA),
            "view-version", """
                {"version-id": 1, "timestamp-ms": 1, "schema-id": 0, "summary": {}, "default-namespace": ["app"],
                 "representations": [{"type": "sql", "sql": "SELECT 1", "dialect": "duckdb"}]}""");

    /** It is in the tenant's properties, rows, files and SQL, and nowhere else. */
    final String mark = "mark" + UUID.randomUUID().toString().substring(0, 8);

    final TestNode node;
    final TenantCredentials credentials;
    final Table table;

    private final TestCluster cluster;
    private final Tenant tenant;
    private final Map<String, String> values = new ConcurrentHashMap<>();
    private final Map<String, String> narrowedTokens = new HashMap<>();
    private final Map<TenantRole, String> tokens = new EnumMap<>(TenantRole.class);

    /** All of its calls go to one node, which therefore knows at once of a revocation. */
    FurnishedTenant(TestCluster cluster, TestNode node) {
        this.cluster = cluster;
        this.node = node;
        credentials = cluster.newTenant();
        tenant = cluster.signIn(credentials, node);
        SECRETS.addAll(List.of(credentials.clientSecret(), tenant.token()));
        table = tenant.createTable(
                TableIdentifier.of("app", "events"),
                Clicks.SCHEMA,
                PartitionSpec.unpartitioned(),
                Map.of("owner", mark, "compaction.enabled", "false"));
        // The first file is in the store, and the second in the shard's buffer.
        table.commit(Commit.append(
                        table.write(List.of(GenericRecord.create(Clicks.SCHEMA).copy("id", 1L, "name", mark))))
                .unimportedSince(0));
        table.append(Clicks.rows(2));
        call("PUT", TABLE + "/tags/kept", "{}").json();
        call("POST", "/namespaces/app/properties", "{\"updates\": {\"owner\": \"%s\"}}".formatted(mark))
                .json();
        values.put("view-uuid", newView("recent"));
    }

    String value(String name) {
        if (!COMMON.containsKey(name) && !values.containsKey(name)) {
            values.put(name, make(name));
        }
        return COMMON.getOrDefault(name, values.get(name));
    }

    private String make(String name) {
        return switch (name) {
            case "prefix" -> credentials.name();
            case "table-uuid" -> table.uuid().toString();
            case "location" -> table.location();
            case "file" -> table.files().dataFiles().getFirst().location();
            case "other-table" -> Clicks.create(tenant, "other").name().name();
            case "upload" -> upload();
            case "receipt" -> table.storage().takeReceipt(value("upload")).orElseThrow();
            case "plan-task" -> planTask();
            case "pin-id" ->
                send(token(TenantRole.READ), "POST", TABLE + "/pins", "{}")
                        .json()
                        .get("pin-id")
                        .asText();
            case "query-id" -> newQuery();
            case "credential" -> {
                tenant.access().create(mark, TenantRole.READ);
                yield mark;
            }
            default -> throw new AssertionError("World has no value for " + name);
        };
    }

    /** So that each listing has a second page. */
    FurnishedTenant withTwoOfEverything() {
        tenant.createNamespace(Namespace.of(mark));
        Clicks.create(tenant, mark);
        newView(mark + "v");
        value("credential");
        value("query-id");
        value("pin-id");
        newQuery();
        call("POST", TABLE + "/pins", "{}").json();
        return this;
    }

    /** What must appear in no reply to another tenant. */
    List<String> privateValues() {
        return List.of(mark, table.uuid().toString(), value("view-uuid"), credentials.clientId() + "\"");
    }

    /** All that the tenant can see of itself, but for what changes with time alone. */
    List<String> state() {
        Stream<String> records = Stream.of("/audit-log/ddl", "/queries").map(this::shown);
        return Stream.concat(contents().stream(), records).toList();
    }

    /** The same without the records that even a refused request of its own adds to. */
    List<String> contents() {
        List<String> paths = new ArrayList<>(List.of(
                "/namespaces",
                "/namespaces/app",
                "/namespaces/app/tables",
                "/namespaces/app/views/recent",
                TABLE + "/head",
                TABLE + "/tags",
                TABLE + "/files",
                "/credentials",
                "/audit-log/admin"));
        if (values.containsKey("pin-id")) {
            paths.add("/pins/" + values.get("pin-id") + "/files");
        }
        return paths.stream().map(this::shown).toList();
    }

    private String shown(String path) {
        return call("GET", path, "").json().toString();
    }

    String token(TenantRole role) {
        return tokens.computeIfAbsent(role, _ -> signIn(role.key(), role).token());
    }

    /** A token with this one grant. */
    String narrowedToken(String grant) {
        return narrowedTokens.computeIfAbsent(
                grant,
                _ -> signIn(grant.replace(':', '-'), TenantRole.WRITE, grant).token());
    }

    Tenant signIn(String credential, TenantRole role, String... grants) {
        TenantCredentials made = tenant.access().create(credential, role, grants);
        Tenant signedIn = cluster.signIn(made, node);
        SECRETS.addAll(List.of(made.clientSecret(), signedIn.token()));
        return signedIn;
    }

    void revoke(String credential) {
        tenant.access().revoke(credential);
    }

    Admin operator() {
        return cluster.clientOf(List.of(node)).admin(cluster.adminToken());
    }

    private Answer call(String method, String path, String body) {
        return send(tenant.token(), method, path, body);
    }

    private Answer send(String token, String method, String path, String body) {
        return Answer.to(
                method,
                URI.create(node.url() + "/v1/" + credentials.name() + path),
                Map.of("Authorization", List.of("Bearer " + token)),
                body);
    }

    private String newView(String name) {
        String view = "{\"name\": \"%s\", \"schema\": %s, \"view-version\": %s, \"properties\": {\"owner\": \"%s\"}}"
                .formatted(name, value("schema"), value("view-version"), mark);
        return call("POST", "/namespaces/app/views", view)
                .json()
                .at("/metadata/view-uuid")
                .asText();
    }

    private String newQuery() {
        String sql = "{\"sql\": \"SELECT '%s' FROM range(2)\"}".formatted(mark);
        JsonNode query = send(token(TenantRole.READ), "POST", "/queries?wait-ms=30000", sql)
                .json();
        assertThat(query.get("state").asText()).as(query.toString()).isEqualTo("finished");
        return query.get("query-id").asText();
    }

    private String upload() {
        String location = table.location() + "/data/uploaded.parquet";
        table.storage().put(location, "PAR1".getBytes(UTF_8));
        return location;
    }

    /** It is not signed, so a caller can write its own. */
    private String planTask() {
        return Base64.getUrlEncoder()
                .encodeToString(PlanTask.newBuilder()
                        .setFormatVersion(2)
                        .setTableUuid(table.uuid().toString())
                        .setSnapshotId(2)
                        .setFilterJson("true")
                        .setResidualJson("true")
                        .build()
                        .toByteArray());
    }
}
