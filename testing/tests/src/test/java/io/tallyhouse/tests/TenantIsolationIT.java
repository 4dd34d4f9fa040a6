package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A neighbour has valid credentials of its own, and knows every name and id of the owner's. */
class TenantIsolationIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3);

    private static Tenant owner;
    private static Tenant neighbour;
    private static Table owned;
    private static Table neighbours;
    private static DataFile committed;
    private static List<DataFile> uploaded;
    private static Pin pin;

    @BeforeAll
    static void createTenants() {
        owner = CLUSTER.client().tenant(CLUSTER.newTenant());
        neighbour = CLUSTER.client().tenant(CLUSTER.newTenant());
        owned = Clicks.create(owner, "events");
        neighbours = Clicks.create(neighbour, "events");
        owned.append(Clicks.rows(1));
        committed = owned.files().dataFiles().getFirst();
        uploaded = owned.write(Clicks.rows(2));
        pin = owned.pin();
    }

    @AfterAll
    static void releasePin() {
        pin.close();
    }

    @AfterEach
    void nothingHasChanged() {
        assertThat(owner.tables(Clicks.NAMESPACE)).containsExactly(owned.name());
        assertThat(Clicks.readIds(owned)).containsExactly(1L);
        assertThat(pin.files().paths()).containsExactly(committed.location());
        assertThat(neighbours.head().snapshotId()).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ' ', textBlock = """
            GET namespaces
            GET namespaces/app
            DELETE namespaces/app
            GET namespaces/app/tables
            POST namespaces/app/tables
            POST tables/rename
            GET namespaces/app/tables/events
            POST namespaces/app/tables/events
            DELETE namespaces/app/tables/events
            GET namespaces/app/tables/events/head
            GET namespaces/app/tables/events/credentials
            POST namespaces/app/tables/events/commits
            GET namespaces/app/tables/events/snapshots
            GET namespaces/app/tables/events/files
            GET namespaces/app/tables/events/statistics
            POST namespaces/app/tables/events/pins
            GET pins/PIN/files
            DELETE pins/PIN
            """)
    void theOwnersPrefixAnswersAsOneThatDoesNotExist(String method, String route) throws Exception {
        String path = route.replace("PIN", pin.id());
        String body = method.equals("POST") ? commitOf(owned.uuid()) : "";
        for (TestNode node : CLUSTER.nodes()) {
            HttpResponse<String> real = asNeighbour(node, method, "/v1/" + owner.name() + "/" + path, body);
            HttpResponse<String> unreal = asNeighbour(node, method, "/v1/nobody/" + path, body);
            assertThat(real.statusCode()).isIn(403, 404).isEqualTo(unreal.statusCode());
            assertThat(real.body().replace(owner.name(), "nobody")).isEqualTo(unreal.body());
        }
    }

    @Test
    void theOwnersIdsAndPathsAreUselessUnderTheNeighboursPrefix() throws Exception {
        String prefix = "/v1/" + neighbour.name();
        String commits = prefix + "/namespaces/app/tables/events/commits";
        for (TestNode node : CLUSTER.nodes()) {
            assertThat(List.of(
                            asNeighbour(node, "POST", commits, commitOf(owned.uuid())),
                            asNeighbour(node, "POST", commits, commitOf(neighbours.uuid())),
                            asNeighbour(node, "GET", prefix + "/tables/" + owned.uuid() + "/credentials", ""),
                            asNeighbour(node, "GET", prefix + "/pins/" + pin.id() + "/files", ""),
                            asNeighbour(node, "POST", prefix + "/pins/" + pin.id() + "/renew", "{}"),
                            asNeighbour(node, "GET", "/admin/v1/cluster", ""),
                            asNeighbour(node, "GET", "/metrics", "")))
                    .allSatisfy(reply -> assertThat(reply.statusCode()).isBetween(400, 409));
            asNeighbour(node, "DELETE", prefix + "/pins/" + pin.id(), "");
        }
    }

    @Test
    void theNeighboursStorageCredentialsReachNoneOfTheOwnersObjects() throws Exception {
        StorageKeys keys = neighbours.storage().keys();
        String file = pathOf(committed.location());
        for (TestNode node : CLUSTER.nodes()) {
            assertThat(s3(node, owned.storage().keys(), "HEAD", file, Map.of())).isEqualTo(200);
            assertThat(s3(node, keys, "PUT", pathOf(neighbours.location()) + "/" + node, Map.of()))
                    .isEqualTo(200);

            for (String method : List.of("GET", "HEAD", "PUT", "DELETE")) {
                assertThat(s3(node, keys, method, file, Map.of())).isEqualTo(403);
                assertThat(s3(node, keys, method, file + ".absent", Map.of())).isEqualTo(403);
            }
            assertThat(s3(node, keys, "GET", "/tallyhouse?list-type=2&prefix=" + owned.uuid() + "%2F", Map.of()))
                    .isEqualTo(403);
            assertThat(s3(node, keys, "GET", "/tallyhouse?list-type=2", Map.of()))
                    .isEqualTo(403);
            String climbing = pathOf(neighbours.location()) + "/.." + file.substring("/tallyhouse".length());
            assertThat(s3(node, keys, "GET", climbing, Map.of())).isBetween(400, 404);
            assertThat(s3(
                            node,
                            keys,
                            "PUT",
                            pathOf(neighbours.location()) + "/copy",
                            Map.of("x-amz-copy-source", file)))
                    .isIn(403, 501);
        }
    }

    private static String commitOf(UUID table) {
        return Commit.append(uploaded).toJson(table, _ -> owned.spec()).toString();
    }

    private static String pathOf(String location) {
        return location.substring("s3:/".length());
    }

    private static HttpResponse<String> asNeighbour(TestNode node, String method, String path, String body)
            throws Exception {
        return RawHttp.send(method, node.url().resolve(path), neighbour.token(), body);
    }

    private static int s3(TestNode node, StorageKeys keys, String method, String path, Map<String, String> headers)
            throws Exception {
        URI url = URI.create(node.s3Url() + path);
        return RawHttp.send(method, url, keys.sign(method, url, headers), "").statusCode();
    }
}
