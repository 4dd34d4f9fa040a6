package io.tallyhouse.tests.disks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.harness.Clicks;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** The writes to one table that were acknowledged, and the checks that a node still answers with them. */
final class AcknowledgedWrites {
    private final Table table;
    private final RoutePath route;
    private final StorageKeys keys;
    private final Map<String, Long> snapshotOfFile = new HashMap<>();

    AcknowledgedWrites(Tenant tenant, String name) {
        table = Clicks.create(tenant, name);
        route = tenant.route(table.name());
        keys = table.storage().keys();
    }

    int shard() {
        return table.head().shard();
    }

    void append(NodeCaller caller, int commits) throws InterruptedException {
        for (int made = 0; made < commits; made++) {
            String location = upload(caller);
            snapshotOfFile.put(location, commit(caller, location));
        }
    }

    void drop(NodeCaller caller) throws InterruptedException {
        assertThat(caller.catalog("DELETE", route, "").statusCode()).isEqualTo(204);
    }

    void checkDropped(NodeCaller caller) throws InterruptedException {
        assertThat(caller.catalog("GET", route.to("head"), "").statusCode())
                .as("the dropped table")
                .isEqualTo(404);
    }

    void checkCommits(NodeCaller caller) throws InterruptedException {
        Map<String, Long> listed = new HashMap<>();
        json(caller.catalog("GET", route.to("files"), ""))
                .required("data-files")
                .forEach(file -> listed.put(
                        file.required("file-path").asText(),
                        file.required("data-sequence-number").asLong()));
        assertThat(listed.size()).as("the number of files").isGreaterThanOrEqualTo(snapshotOfFile.size());
        assertThat(listed).containsAllEntriesOf(snapshotOfFile);
    }

    void checkObjects(NodeCaller caller) throws InterruptedException {
        for (String location : snapshotOfFile.keySet()) {
            assertThat(caller.store("GET", keys, location, "").body()).isEqualTo(contentOf(location));
        }
    }

    void checkWrittenOnce(NodeCaller caller) throws InterruptedException {
        String last = snapshotOfFile.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .orElseThrow()
                .getKey();
        assertThat(caller.store("PUT", keys, last, "other bytes").statusCode())
                .as("other bytes for a key that is taken")
                .isEqualTo(409);
    }

    /** The snapshot ids so far, for {@link #checkNewCommit}. */
    Set<Long> issuedIds() {
        Set<Long> issued = ConcurrentHashMap.newKeySet();
        issued.addAll(snapshotOfFile.values());
        return issued;
    }

    void checkNewCommit(NodeCaller caller, Set<Long> issued) throws InterruptedException {
        long id = commit(caller, upload(caller));
        assertThat(issued.add(id)).as("snapshot id %d is new", id).isTrue();
    }

    private String upload(NodeCaller caller) throws InterruptedException {
        String location = table.location() + "/data/" + UUID.randomUUID() + ".parquet";
        succeeded(caller.store("PUT", keys, location, contentOf(location)));
        return location;
    }

    private long commit(NodeCaller caller, String location) throws InterruptedException {
        String body = """
                {"table-uuid": "%s", "operation": "append", "add-files": [{"content": "data", "file-path": "%s", \
                "file-format": "parquet", "spec-id": 0, "partition": [], "record-count": 1, "file-size-in-bytes": %d}]}""".formatted(table.uuid(), location, contentOf(location).length());
        return json(caller.catalog("POST", route.to("commits"), body))
                .required("snapshot-id")
                .asLong();
    }

    private static String contentOf(String location) {
        return "the bytes of " + location;
    }

    private static JsonNode json(HttpResponse<String> reply) {
        return RestJson.read(succeeded(reply).getBytes(UTF_8));
    }

    private static String succeeded(HttpResponse<String> reply) {
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        return reply.body();
    }
}
