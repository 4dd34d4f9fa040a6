package io.tallyhouse.tests.backup;

import static io.tallyhouse.tests.backup.BackupCase.assertSound;
import static io.tallyhouse.tests.backup.BackupCase.name;
import static io.tallyhouse.tests.backup.BackupCase.noise;
import static io.tallyhouse.tests.backup.BackupCase.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.DirectoryStorage;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.client.Access;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Events;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.data.deletes.DeletedPositions;
import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.tests.client.CommandRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Tenants and tables that are copied from a backup into the cluster that still serves. */
class PartialRestoreIT {
    @RegisterExtension
    static final TestCluster CLUSTER = BackupCase.cluster(1, 3);

    @TempDir
    Path backups;

    private TenantCredentials credentials;
    private Tenant tenant;

    @BeforeEach
    void createTenant() {
        credentials = CLUSTER.newTenant();
        tenant = CLUSTER.client().tenant(credentials);
    }

    @Test
    void aDroppedTableComesBackAsANewOneWithoutItsDeletedRows() {
        Table table = BackupCase.uncompacted(tenant, "clicks");
        table.append(Clicks.rows(-1, -2, -3));
        String first = table.files().paths().getFirst();
        table.append(noise(9_000));
        deletePosition(table, first, 0);
        deleteIds(table, -2, 8_999);
        table.append(Clicks.rows(-2));
        table.updateSchema(schema -> schema.renameColumn("name", "label"));
        table.updateSchema(schema -> schema.addColumn("name", Types.LongType.get()));
        table.updateSpec(spec -> spec.addField("id"));
        sql(tenant, "INSERT INTO clicks SELECT range, 'new', 1 FROM range(10000, 10600)");
        String summary = "SELECT count(*), sum(id), sum(hash(label) %% 1000), sum(name) FROM %s";
        List<String> before = sql(tenant, summary.formatted("clicks"));
        List<Long> ids = Clicks.readIds(table);
        assertThat(ids).hasSize(9_601).contains(-2L, -3L).doesNotContain(-1L, 8_999L);
        Map<String, String> properties = table.properties();
        backUp();
        restoreTable("app.clicks", "app.clicks").failsWith(1, "already exists");
        tenant.dropTable(name("clicks"));

        JsonNode restored = restoreTable("app.clicks", "attic.clicks").json();

        Table copy = tenant.table(TableIdentifier.of("attic", "clicks"));
        assertThat(copy.uuid())
                .isNotEqualTo(table.uuid())
                .hasToString(restored.required("table-uuid").asText());
        assertThat(Clicks.readIds(copy).stream().sorted().toList())
                .isEqualTo(ids.stream().sorted().toList());
        assertThat(sql(tenant, summary.formatted("attic.clicks"))).isEqualTo(before);
        assertThat(copy.properties()).isEqualTo(properties);
        assertThat(copy.load().spec().fields()).isEqualTo(table.spec().fields());
        assertSound(CLUSTER);
        restoreTable("app.absent", "app.other").failsWith(1, "has no table app.absent");
    }

    @Test
    void aCopyKnowsItsEventsIdsAndTakesNoOffsetOfTheOriginal() {
        sql(tenant, "CREATE TABLE t (id INTEGER) WITH ('dedupe.key' = 'id')");
        Events events = tenant.table(name("t")).events();
        events.post("id\n1\n2\n");
        sql(tenant, "TRUNCATE t");
        events.post(IntStream.range(2, 2500).mapToObj("{\"id\": %d}"::formatted).collect(Collectors.joining()));
        backUp();
        long offset = events.post("id\n0\n").snapshotId();

        restoreTable("app.t", "app.copy").json();

        String all =
                IntStream.range(0, 2500).mapToObj("{\"id\": %d}"::formatted).collect(Collectors.joining());
        assertThat(tenant.table(name("copy")).events().post(all).rows()).isEqualTo(2);
        assertThatThrownBy(() -> sql(tenant, "SELECT id FROM copy WHERE _last_updated_sequence_number > " + offset))
                .hasMessageContaining("this table is a copy");
    }

    @Test
    void postedFilesComeBackFromPacksAndFromTheBuffer() throws Exception {
        Table table = BackupCase.uncompacted(tenant, "posted");
        List<Long> ids = Clicks.postPackedAndBuffered(CLUSTER, table);
        deleteIds(table, ids.getFirst(), ids.getLast());
        backUp();

        restoreTable("app.posted", "app.copy").json();

        assertThat(Clicks.readIds(tenant.table(name("copy"))))
                .containsExactlyInAnyOrderElementsOf(ids.subList(1, ids.size() - 1));
        assertSound(CLUSTER);
    }

    @Test
    void aCopyOfManyFilesHasNoSnapshotWithOnlySomeOfThem() {
        Table table = BackupCase.uncompacted(tenant, "clicks");
        table.commit(Commit.append(LongStream.range(0, 501)
                .boxed()
                .flatMap(id -> table.write(Clicks.rows(id)).stream())
                .toList()));
        CommandRun.of("check --erase-leaked", table.uuid(), "--dir", CLUSTER.directory())
                .failsWith(1, "have not leaked");
        backUp();

        restoreTable("app.clicks", "app.copy").json();

        assertThat(sql(tenant, "SELECT count(*) FROM copy")).containsExactly("[501]");
        assertThat(tenant.table(name("copy")).snapshots()).hasSize(1);
    }

    @Test
    void aCopysDataPathLiesInItsOwnLocation() {
        Table table = BackupCase.uncompacted(tenant, "clicks");
        table.updateProperties(update -> update.set("write.data.path", table.location() + "/mine"));
        backUp();

        restoreTable("app.clicks", "app.copy").json();

        Table copy = tenant.table(name("copy"));
        assertThat(copy.properties()).containsEntry("write.data.path", copy.location() + "/mine");
    }

    @Test
    void aDeletedTenantComesBackAsANewOneWithNewSecrets() {
        Clicks.create(tenant, "clicks").append(Clicks.rows(1, 2));
        Clicks.create(tenant, "empty");
        Clicks.create(tenant, "dropped");
        tenant.dropTable(name("dropped"));
        tenant.createNamespace(Namespace.of("app", "inner"));
        sql(tenant, "CREATE VIEW total AS SELECT count(*) AS n FROM \"%s\".app.clicks".formatted(tenant.name()));
        tenant.access().create("reports", TenantRole.READ, "read:app");
        tenant.createNamespace(Namespace.of("payroll"));
        CLUSTER.admin().changeLimits(tenant.name(), Map.of("tables", 2L));
        Admin.Retention retention = CLUSTER.admin().setRetention(tenant.name(), new Admin.Retention(null, null, 5L));
        backUp();
        CLUSTER.admin().deleteTenant(tenant.name());

        JsonNode restored =
                restore("--tenant " + tenant.name() + " --as revived").json();

        List<Tenant> holders = restored.required("credentials")
                .valueStream()
                .map(json -> CLUSTER.client().tenant(RestJson.as(TenantCredentials.class, json)))
                .toList();
        assertThat(holders).hasSize(2);
        Tenant reader = holders.getLast();
        assertThat(sql(reader, "SELECT n FROM total")).containsExactly("[2]");
        assertThat(reader.tables(Clicks.NAMESPACE)).containsExactly(name("clicks"), name("empty"));
        assertThat(reader.namespaces(Namespace.empty())).containsExactly(Clicks.NAMESPACE);
        assertThat(reader.namespaces(Clicks.NAMESPACE)).containsExactly(Namespace.of("app", "inner"));
        assertThatThrownBy(() -> reader.dropTable(name("empty"))).hasMessageContaining("role");
        assertThat(CLUSTER.admin().limits("revived").set()).isEqualTo(Map.of("tables", 2L));
        assertThat(CLUSTER.admin().retention("revived")).isEqualTo(retention);
        assertThatThrownBy(() -> CLUSTER.client().tenant(credentials).token()).isInstanceOf(RequestException.class);
        assertSound(CLUSTER);
    }

    @Test
    void aTenantGetsNoMoreAccessThanTheNewestBackupRecords() {
        Access access = CLUSTER.admin().access(tenant.name());
        access.create("revoked", TenantRole.WRITE);
        access.create("narrowed", TenantRole.WRITE);
        long expiresAtMs = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
        access.alter("default", new Access.Terms("read", List.of("read:marts"), null, expiresAtMs));
        backUp();
        String earlier = Repository.open(new DirectoryStorage(backups))
                .choose(Optional.empty())
                .name();
        access.revoke("revoked");
        access.alter("narrowed", new Access.Terms("read", null, null, null));
        CLUSTER.admin().suspend(tenant.name());
        backUp();
        CLUSTER.admin().deleteTenant(tenant.name());
        backUp();

        CommandRun run = restore("--backup %s --tenant %s --as narrow".formatted(earlier, tenant.name()));

        assertThat(run.json().required("credentials")).hasSize(2);
        assertThat(run.err()).contains("The credential revoked was left out");
        assertThat(CLUSTER.admin().access("narrow").credentials())
                .extracting(
                        Access.Credential::credential,
                        Access.Credential::role,
                        Access.Credential::grants,
                        Access.Credential::expiresAtMs)
                .containsExactlyInAnyOrder(
                        tuple("default", "read", List.of("read:marts"), expiresAtMs),
                        tuple("narrowed", "read", null, null));
        assertThat(CLUSTER.admin().tenant("narrow").orElseThrow().state()).isEqualTo("suspended");
    }

    @Test
    void aTenantWhoseKeyringHasNoRoomForADefaultComesBackWithout() {
        Access access = CLUSTER.admin().access(tenant.name());
        access.revoke("default");
        IntStream.range(0, 100).forEach(number -> access.create("c" + number, TenantRole.READ));
        backUp();

        assertThat(restore("--tenant " + tenant.name() + " --as full").json().required("credentials"))
                .hasSize(100);
    }

    @Test
    void aGrantThatOnlyAnEarlierReleaseAcceptedCostsOnlyItsCredential() {
        Clicks.create(tenant, "clicks").append(Clicks.rows(1));
        tenant.access().create("quoted", TenantRole.READ, "read:app");
        tenant.access().create("plain", TenantRole.READ, "read:app");
        backUp();
        Backup backup = Repository.open(new DirectoryStorage(backups)).choose(Optional.empty());
        backup.writeAccess(
                backup.access().stream()
                        .map(saved -> {
                            var edited = saved.toBuilder();
                            edited.getKeyringBuilder().getCredentialsBuilderList().stream()
                                    .filter(credential -> credential.getName().equals("quoted"))
                                    .forEach(credential -> credential.setGrants(0, "read:app.\"clicks\""));
                            return edited.build();
                        })
                        .toList(),
                backup.moment());

        CommandRun run = restore("--tenant " + tenant.name() + " --as regranted");

        assertThat(run.json().required("tables").asInt()).isOne();
        assertThat(run.json().required("credentials")).hasSize(2);
        assertThat(run.err()).contains("The credential quoted was left out");
    }

    @Test
    void aDamagedBackupLeavesNoHalfOfATenant() throws IOException {
        Table table = Clicks.create(tenant, "clicks");
        Clicks.uploadAndCommit(table, Clicks.rows(1));
        backUp();
        for (Path file :
                BackupCase.filesUnder(backups.resolve("packs/" + table.head().shard()))) {
            if (file.toString().endsWith(".0")) {
                Files.write(file, new byte[(int) Files.size(file)]);
            }
        }

        restore("--tenant " + tenant.name() + " --as half").failsWith(1, "is damaged: packs/");
        restoreTable("app.clicks", "app.half").failsWith(1, "is damaged: packs/");

        assertThat(CLUSTER.admin().tenant("half").filter(found -> !found.state().equals("deleting")))
                .isEmpty();
        assertThat(tenant.tables(Clicks.NAMESPACE)).containsExactly(name("clicks"));
        restore("--tenant nobody --as somebody").failsWith(1, "has no tenant nobody");
        restore("--table app.clicks").failsWith(2, "--table needs --tenant");
    }

    private static void deleteIds(Table table, long... ids) {
        commitDeletes(
                table,
                FileMetadata.deleteFileBuilder(table.spec())
                        .ofEqualityDeletes(1)
                        .withRecordCount(ids.length),
                Clicks.parquet(ids));
    }

    static void deletePosition(Table table, String dataFile, long position) {
        InMemoryOutputFile file = new InMemoryOutputFile();
        RowWriter writer = new RowWriter(file, DeletedPositions.COLUMNS, MetricsConfig.forPositionDelete(), 1);
        writer.add(GenericRecord.create(DeletedPositions.COLUMNS)
                .copy("file_path", DeletedPositions.name(dataFile), "pos", position));
        writer.finish();
        commitDeletes(
                table,
                FileMetadata.deleteFileBuilder(table.spec()).ofPositionDeletes().withRecordCount(1),
                file.toByteArray());
    }

    private static void commitDeletes(Table table, FileMetadata.Builder deletes, byte[] content) {
        String location = table.location() + "/data/" + UUID.randomUUID() + ".parquet";
        table.storage().put(location, content);
        table.commit(Commit.delete(
                        List.of(deletes.withPath(location)
                                .withFileSizeInBytes(content.length)
                                .build()),
                        List.of())
                .onBase(table.head().snapshotId()));
    }

    private void backUp() {
        CommandRun.of("backup --to", backups, "--dir", CLUSTER.directory()).json();
    }

    private CommandRun restoreTable(String name, String newName) {
        return restore("--tenant %s --table %s --as %s".formatted(tenant.name(), name, newName));
    }

    private CommandRun restore(String options) {
        return CommandRun.of("restore " + options + " --from", backups, "--dir", CLUSTER.directory());
    }
}
