package io.tallyhouse.tests.backup;

import static io.tallyhouse.harness.TestCluster.PATIENCE;
import static io.tallyhouse.tests.backup.BackupCase.assertSound;
import static io.tallyhouse.tests.backup.BackupCase.filesUnder;
import static io.tallyhouse.tests.backup.BackupCase.forgetful;
import static io.tallyhouse.tests.backup.BackupCase.name;
import static io.tallyhouse.tests.backup.BackupCase.noise;
import static io.tallyhouse.tests.backup.BackupCase.overwrite;
import static io.tallyhouse.tests.backup.BackupCase.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.ListedFile;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.tests.client.CommandRun;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Whole clusters, backed up while they serve and restored into new ones, through the command line. */
class BackupIT {
    @RegisterExtension
    static final TestCluster SOURCE = BackupCase.cluster(3, 5);

    @TempDir
    Path scratch;

    private Path backups;
    private TenantCredentials credentials;
    private Tenant tenant;
    private TestCluster target;

    @BeforeEach
    void createTenant() {
        backups = scratch.resolve("backups");
        credentials = SOURCE.newTenant();
        tenant = SOURCE.client().tenant(credentials);
    }

    @AfterEach
    void emptyTheSource() throws Exception {
        if (target != null) {
            target.close(false);
        }
        SOURCE.restartAndSettle();
        SOURCE.admin()
                .tenants()
                .filter(found -> !found.state().equals("deleting"))
                .toList()
                .forEach(found -> SOURCE.admin().deleteTenant(found.name()));
    }

    @Test
    void aBackupUnderWritesSurvivesANodesDeathAndRestoresExactly() throws Exception {
        Table ledger = Clicks.create(tenant, "ledger");
        Table churned = forgetful(tenant, "churned");
        Table dropped = Clicks.create(tenant, "dropped");
        ledger.tags().create("first", ledger.append(Clicks.rows(0)));
        churned.append(Clicks.rows(1));
        dropped.append(noise(17_000));
        IntStream.range(0, 4).forEach(_ -> dropped.append(noise(4_200)));
        sql(tenant, "CREATE VIEW total AS SELECT count(*) AS n FROM dropped");
        SOURCE.admin().changeLimits(tenant.name(), Map.of("tables", 77L));
        Clicks.create(tenant, "late");
        List<Long> posted = Clicks.postPackedAndBuffered(SOURCE, BackupCase.uncompacted(tenant, "posted"));
        String oldToken = tenant.token();

        AtomicLong acknowledged = new AtomicLong();
        AtomicBoolean stop = new AtomicBoolean();
        CompletableFuture<Void> writer = CompletableFuture.runAsync(
                () -> {
                    for (long id = 1; !stop.get(); id++) {
                        ledger.append(Clicks.rows(id));
                        overwrite(churned, Clicks.rows(id + 1));
                        acknowledged.set(id);
                    }
                },
                Thread::startVirtualThread);
        await().atMost(PATIENCE).until(() -> acknowledged.get() > 20);
        Query openWrite = tenant.queries()
                .in("app")
                .submit("INSERT INTO late SELECT count(*), 'x' FROM range(1) WHERE sleep_ms(20000) IS NULL");
        long beforeTheBackup = acknowledged.get();
        JsonNode made = backUpThroughADropAndADeath();
        stop.set(true);
        writer.join();
        Files.write(scratch.resolve("tenant.json"), RestJson.write(credentials));
        asTenant(SOURCE, "export app.churned --to", scratch.resolve("out")).lines();
        importIntoLate(SOURCE).lines();

        startTarget(1, 2);
        JsonNode restored = restore().json();
        assertThat(restored.get("moment")).isEqualTo(made.required("moment"));
        assertThat(target.admin().tenant(tenant.name()).orElseThrow().state()).isEqualTo("suspended");
        assertThatThrownBy(() -> target.client().tenant(credentials).token()).hasMessageContaining("suspended");
        target.admin().resume(tenant.name());
        assertSound(target);

        Tenant revived = target.client().tenant(credentials);
        Table again = revived.table(name("ledger"));
        List<Long> ids = Clicks.readIds(again);
        assertThat((long) ids.size()).isBetween(beforeTheBackup + 1, acknowledged.get() - 1);
        assertThat(ids)
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.range(0, ids.size()).boxed().toList());
        assertThat(again.tags().list()).isEqualTo(Map.of("first", 1L));
        assertThat(again.snapshots().filter(snapshot -> snapshot.operation().equals("append")))
                .hasSameSizeAs(ids);
        assertThat(again.append(Clicks.rows(-1))).isGreaterThan(ledger.head().snapshotId());
        Table churnedAgain = revived.table(name("churned"));
        assertThat(Clicks.readIds(churnedAgain))
                .containsExactly(churnedAgain.head().snapshotId());
        assertThat(sql(revived, "SELECT n FROM total")).containsExactly("[33800]");
        assertThat(Clicks.readIds(revived.table(name("dropped")))).hasSize(33_800);
        assertThat(Clicks.readIds(revived.table(name("posted")))).containsExactlyInAnyOrderElementsOf(posted);
        assertThat(target.admin().limits(tenant.name()).set()).isEqualTo(Map.of("tables", 77L));
        assertThatThrownBy(() -> target.client().signIn(oldToken)).hasMessageContaining("token");
        assertThatThrownBy(() -> revived.queries().byId(openWrite.id()).await())
                .hasMessageContaining("rebuilt or restored");
        assertThat(Clicks.readIds(revived.table(name("late")))).isEmpty();
        assertEachClusterHasItsOwnImports(revived);
        awaitCollectionAfterOverwriting(churnedAgain);
    }

    private void assertEachClusterHasItsOwnImports(Tenant revived) throws IOException {
        Path log = MoreFiles.listFiles(scratch.resolve("progress")).getFirst();
        List<String> lines = Files.readAllLines(log);
        Path interrupted = Files.createDirectory(scratch.resolve("interrupted"));
        Files.write(interrupted.resolve(log.getFileName()), lines.subList(0, lines.size() - 1));

        importIntoLate(target).lines();
        importIntoLate(target).failsWith(1, "already imported");
        assertThat(Clicks.readIds(revived.table(name("late")))).hasSize(1);
        asTenant(target, "import app.late --again --progress-dir", interrupted, scratch.resolve("out"))
                .lines();
        assertThat(Clicks.readIds(revived.table(name("late")))).hasSize(2);
        for (TestCluster cluster : List.of(target, SOURCE)) {
            asTenant(cluster, "import app.ledger --progress-dir", log.getParent(), scratch.resolve("out"))
                    .lines();
        }
    }

    private CommandRun importIntoLate(TestCluster cluster) {
        return asTenant(cluster, "import app.late --progress-dir", scratch.resolve("progress"), scratch.resolve("out"));
    }

    private CommandRun asTenant(TestCluster cluster, String words, Object... more) {
        Object[] signIn = {"--dir", cluster.directory(), "--credentials", scratch.resolve("tenant.json")};
        return CommandRun.of(words, ObjectArrays.concat(more, signIn, Object.class));
    }

    /** Only the hold keeps the dropped table's files until they have been copied. */
    private JsonNode backUpThroughADropAndADeath() throws IOException, InterruptedException {
        try (CommandProcess backup = startBackup("--rate", 2)) {
            backup.awaitProgress("Copying");
            tenant.dropTable(name("dropped"));
            backup.awaitProgress("Copying: ");
            SOURCE.nodes().getFirst().kill();
            assertThat(backup.isRunning()).isTrue();
            CommandRun run = backup.finish();
            assertThat(run.err()).doesNotContain("new checkpoints");
            return run.json();
        }
    }

    @Test
    void aLaterBackupCopiesOnlyWhatIsNewAndItsRevocationsHoldForAnEarlierOne() throws Exception {
        Table table = Clicks.create(tenant, "clicks");
        Clicks.uploadAndCommit(table, Clicks.rows(1));
        TenantCredentials revoked = tenant.access().create("revoked", TenantRole.READ);
        TenantCredentials rotated = tenant.access().create("rotated", TenantRole.READ);
        TenantCredentials deleted = SOURCE.newTenant();
        Clicks.create(SOURCE.client().tenant(deleted), "clicks").append(Clicks.rows(1));
        TenantCredentials suspended = SOURCE.newTenant();
        String first = backUp().required("backup").asText();

        Clicks.uploadAndCommit(table, Clicks.rows(2));
        tenant.access().revoke("revoked");
        TenantCredentials successor = tenant.access().rotate("rotated", Duration.ZERO);
        SOURCE.admin().deleteTenant(deleted.name());
        SOURCE.admin().suspend(suspended.name());
        JsonNode second = backUp();
        assertThat(second.required("copied-objects").asLong()).isEqualTo(1);
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(SOURCE.admin().cluster().nodes())
                        .anyMatch(node -> node.figures().getOrDefault("tallyhouse.backup.age", 1e9) < 60));

        startTarget(1, 8);
        JsonNode restored = restore("--resume", "--backup", first).json();
        assertThat(restored.get("access-as-of")).isEqualTo(second.required("moment"));
        assertThat(Clicks.readIds(target.client().tenant(successor).table(name("clicks"))))
                .containsExactly(1L);
        for (TenantCredentials refused : List.of(revoked, rotated, deleted, suspended)) {
            assertThatThrownBy(() -> target.client().tenant(refused).token())
                    .isInstanceOfSatisfying(
                            RequestException.class,
                            refusal -> assertThat(refusal.failure()).isIn(Failure.UNAUTHENTICATED, Failure.FORBIDDEN));
        }
        assertThat(target.admin().tenants().filter(found -> !found.state().equals("deleting")))
                .containsExactlyInAnyOrder(
                        new Admin.TenantStatus(tenant.name(), "active"),
                        new Admin.TenantStatus(suspended.name(), "suspended"));
        assertSound(target);
        restore().failsWith(1, "this cluster has tenants");
        CommandRun.of("backup --to", backups, "--dir", target.directory()).failsWith(1, "backups of another cluster");
    }

    @Test
    void aBackupAndARestoreThatAreKilledGoOnWhenRunAgain() throws Exception {
        Table table = Clicks.create(tenant, "clicks");
        IntStream.range(0, 6).forEach(_ -> table.append(noise(4_200)));
        Table churned = forgetful(tenant, "churned");
        churned.append(Clicks.rows(1));
        try (CommandProcess backup = startBackup("--rate", 2, "--hold-seconds", 4)) {
            backup.awaitProgress("Copying: [2-9]");
        }
        awaitCollectionAfterOverwriting(churned);
        JsonNode unfinished = CommandRun.of("backup list --from", backups).json();
        startTarget(3, 5);
        restore()
                .failsWith(
                        1,
                        "backup %s is unfinished"
                                .formatted(unfinished.required("backup").asText()));

        // The dead backup's lock outlasts its short hold, which has lapsed by now.
        CommandRun.of("backup prune --keep 1 --from", backups).failsWith(4, "a backup is using");
        Files.delete(filesUnder(backups.resolve("locks")).getFirst());

        JsonNode made = backUp();
        assertThat(made.required("copied-bytes").asLong())
                .isLessThan(made.required("bytes").asLong() - 4_200_000);

        try (CommandProcess restore =
                new CommandProcess(scratch, "restore", "--from", backups, "--dir", target.directory(), "--rate", 4)) {
            restore.awaitProgress("Restoring: ");
            CommandRun.of("backup prune --keep 1 --from", backups).failsWith(4, "a restore is using");
        }
        assertThat(RawHttp.send(
                                "POST",
                                target.nodes().getLast().url().resolve("/admin/v1/tenants"),
                                target.adminToken(),
                                "{\"name\": \"early\"}")
                        .body())
                .contains("is being restored");
        target.nodes().getFirst().kill();
        restore("--resume").json();
        target.restartAndSettle();
        assertThat(Clicks.readIds(target.client().tenant(credentials).table(name("clicks"))))
                .hasSize(6 * 4_200);
        assertSound(target);
    }

    @Test
    void aBackupWhoseHoldHasLapsedTakesNewCheckpoints() throws Exception {
        Table table = forgetful(tenant, "clicks");
        IntStream.range(0, 3).forEach(_ -> table.append(noise(4_200)));
        try (CommandProcess backup = startBackup("--rate", 2, "--hold-seconds", 4)) {
            backup.awaitProgress("Copying");
            backup.signal("STOP");
            awaitCollectionAfterOverwriting(table);
            backup.signal("CONT");
            CommandRun run = backup.finish();
            assertThat(run.err()).containsPattern("Taking new checkpoints, since \\d+ of the objects");
            assertThat(run.json().required("lost-objects")).isEmpty();
        }
        assertThat(CommandRun.of("backup verify --from", backups).lines())
                .singleElement()
                .asString()
                .contains("verified");
    }

    @Test
    void damageToAnyFileIsRefusedByNameBeforeTheClusterChanges() throws Exception {
        Table table = Clicks.create(tenant, "clicks");
        Clicks.uploadAndCommit(table, Clicks.rows(1));
        String name = backUp().required("backup").asText();
        startTarget(1, 2);
        List<Path> files = Stream.concat(
                        filesUnder(backups.resolve("backups")).stream(), filesUnder(backups.resolve("packs")).stream())
                .toList();
        assertThat(files).hasSizeGreaterThan(8);
        for (Path file : files) {
            byte[] sound = Files.readAllBytes(file);
            byte[] flipped = sound.clone();
            flipped[flipped.length / 2] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, sound.length / 2), new byte[0])) {
                Files.write(file, damaged);
                CommandRun refused = restore();
                refused.failsWith(1, "backup " + name + " is damaged");
                assertThat(refused.err()).contains(backups.relativize(file).toString());
            }
            Files.delete(file);
            restore().failsWith(1, "backup " + name + " is ");
            assertThat(CommandRun.of("backup verify --from", backups).exitCode())
                    .isEqualTo(1);
            Files.write(file, sound);
        }
        assertThat(target.admin().tenants()).isEmpty();
        restore("--backup", "../x").failsWith(1, "there is no backup ../x");
        CommandRun.of("backup list --from", scratch).failsWith(1, "there are no backups in");

        target.admin().deleteTenant(target.admin().createTenant("earlier").name());
        await().atMost(PATIENCE).until(() -> target.admin().tenant("earlier").isEmpty());
        restore().failsWith(1, "this cluster has tenants, or has had some");
    }

    @Test
    void pruningLeavesNoByteThatOnlyThePrunedBackupsHad() throws Exception {
        Table table = forgetful(tenant, "clicks");
        Clicks.uploadAndCommit(table, noise(3));
        ListedFile erased = table.files().iterator().next();
        String erasedBytes =
                new String(table.storage().read(erased.file().location(), 1000, 100), StandardCharsets.ISO_8859_1);
        long head = Clicks.uploadAndCommit(table, Clicks.rows(7));
        String first = backUp().required("backup").asText();
        table.commit(Commit.delete(List.of(), List.of(erased.file().location())).onBase(head));
        awaitCollection(table, List.of(erased.file().location()));
        assertThat(backUp().required("copied-objects").asLong()).isZero();
        Path foreign = Files.writeString(
                Files.createDirectory(backups.resolve("backups/mine")).resolve("notes"), "x");
        assertThat(contents()).contains(erasedBytes);

        Path index =
                filesUnder(backups.resolve("packs/" + table.head().shard())).getLast();
        Path aside = Files.move(index, scratch.resolve("aside"));
        CommandRun.of("backup prune --keep 1 --from", backups).failsWith(1, "is damaged");
        Files.move(aside, index);
        assertThat(CommandRun.of("backup prune --keep 1 --keep-days 1 --from", backups)
                        .json()
                        .required("removed"))
                .isEmpty();
        JsonNode pruned = CommandRun.of("backup prune --keep 1 --from", backups).json();

        assertThat(pruned.required("removed")).extracting(JsonNode::asText).containsExactly(first);
        assertThat(contents()).doesNotContain(erasedBytes);
        assertThat(foreign).exists();
        startTarget(1, 2);
        restore("--resume").json();
        assertThat(Clicks.readIds(target.client().tenant(credentials).table(name("clicks"))))
                .containsExactly(7L);
    }

    private String contents() throws IOException {
        StringBuilder all = new StringBuilder();
        for (Path file : filesUnder(backups)) {
            all.append(Files.readString(file, StandardCharsets.ISO_8859_1));
        }
        return all.toString();
    }

    private static void awaitCollectionAfterOverwriting(Table table) {
        List<String> replaced = table.files().paths();
        overwrite(table, Clicks.rows(0));
        awaitCollection(table, replaced);
    }

    private static void awaitCollection(Table table, List<String> paths) {
        for (String path : paths) {
            await().atMost(PATIENCE)
                    .untilAsserted(() -> assertThatThrownBy(
                                    () -> table.storage().sizeBytes(path))
                            .isInstanceOfSatisfying(
                                    RequestException.class,
                                    refusal -> assertThat(refusal.failure()).isEqualTo(Failure.NOT_FOUND)));
        }
    }

    private JsonNode backUp() {
        return CommandRun.of("backup --to", backups, "--dir", SOURCE.directory())
                .json();
    }

    private CommandProcess startBackup(Object... options) throws IOException {
        return new CommandProcess(
                scratch,
                ObjectArrays.concat(
                        new Object[] {"backup", "--to", backups, "--dir", SOURCE.directory()}, options, Object.class));
    }

    private void startTarget(int nodes, int shards) throws IOException, InterruptedException {
        target = BackupCase.cluster(nodes, shards);
        target.start("BackupIT-target");
    }

    private CommandRun restore(Object... options) {
        return CommandRun.of(
                "restore --from",
                ObjectArrays.concat(new Object[] {backups, "--dir", target.directory()}, options, Object.class));
    }
}
