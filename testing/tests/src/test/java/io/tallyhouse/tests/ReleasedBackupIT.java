package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.tests.client.CommandRun;
import io.tallyhouse.tests.releases.Archives;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each release leaves a place with two backups, which every later one must restore. See docs/internals/formats.md. */
class ReleasedBackupIT {
    private static final Path RELEASES = Path.of("src/test/released-backups");
    private static final TableIdentifier EVENTS = TableIdentifier.of(Clicks.NAMESPACE, "events");
    private static final String TENANT_FILE = "tenant.txt";
    private static final String PLACE = "backups";

    @RegisterExtension
    final TestCluster cluster = new TestCluster(1).with("cluster.shards", 2);

    @TempDir
    Path scratch;

    static List<Path> releases() throws IOException {
        return Archives.in(RELEASES);
    }

    @ParameterizedTest
    @MethodSource("releases")
    void aReleasesBackupIsRestoredWholeAndItsPlaceCanBePruned(Path archive) throws Exception {
        Archives.extract(archive, scratch);
        List<String> saved = Files.readAllLines(scratch.resolve(TENANT_FILE));

        run("restore --from");

        cluster.admin().resume(saved.get(0));
        Tenant tenant = cluster.client().tenant(new TenantCredentials(saved.get(0), saved.get(1), saved.get(2)));
        Table table = tenant.table(EVENTS);
        assertThat(table.tags().list()).isEqualTo(Map.of("first", 1L));
        table.append(Clicks.rows(5));
        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(2L, 3L, 4L, 5L);
        assertThat(sql(tenant, "SELECT n FROM total")).containsExactly("[4]");
        var update = tenant.queries().inTransaction("new").run("DELETE FROM app.events WHERE id = 5");
        tenant.queries().inTransaction(update.await().transaction()).run("COMMIT");
        assertThat(sql(tenant, "SELECT n FROM total")).containsExactly("[3]");
        assertThat(cluster.admin().check(_ -> {}).problemCount()).isZero();
        CommandRun.of("backup prune --keep 1 --from", scratch.resolve(PLACE)).json();
        assertThat(CommandRun.of("backup verify --from", scratch.resolve(PLACE))
                        .json()
                        .required("state")
                        .asText())
                .isEqualTo("verified");
        // A restored cluster is a new one, and needs a place of its own.
        CommandRun.of("backup --to", scratch.resolve("later"), "--dir", cluster.directory())
                .json();
    }

    @Test
    @EnabledIfSystemProperty(named = "release", matches = ".+")
    void keepThisReleasesBackup() throws Exception {
        TenantCredentials credentials = cluster.newTenant();
        Tenant tenant = cluster.client().tenant(credentials);
        Table table = tenant.createTable(EVENTS, Clicks.SCHEMA);
        Clicks.uploadAndCommit(table, Clicks.rows(1, 2));
        table.tags().create("first", 1);
        table.append(Clicks.rows(3));
        run("backup --to");
        sql(tenant, "DELETE FROM events WHERE id = 1");
        sql(tenant, "CREATE VIEW total AS SELECT count(*) AS n FROM events");
        table.events().post("{\"id\": 4}");
        run("backup --to");

        Files.write(
                scratch.resolve(TENANT_FILE),
                List.of(credentials.name(), credentials.clientId(), credentials.clientSecret()));
        Archives.compress(scratch, RELEASES.resolve(System.getProperty("release") + ".zip"));
    }

    /** Reading the command's report fails unless it succeeded. */
    private void run(String command) {
        CommandRun.of(command, scratch.resolve(PLACE), "--dir", cluster.directory())
                .json();
    }

    private static List<String> sql(Tenant tenant, String statement) {
        var result = tenant.queries().in("app").submit(statement).rows();
        return result.rows().map(Object::toString).toList();
    }
}
