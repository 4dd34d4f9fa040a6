package io.tallyhouse.tests.backup;

import static io.tallyhouse.tests.backup.BackupCase.assertSound;
import static io.tallyhouse.tests.backup.BackupCase.forgetful;
import static io.tallyhouse.tests.backup.BackupCase.name;
import static io.tallyhouse.tests.backup.BackupCase.noise;
import static io.tallyhouse.tests.backup.BackupCase.overwrite;
import static io.tallyhouse.tests.backup.BackupCase.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.store.bucket.LoopbackBucket;
import io.tallyhouse.tests.client.CommandRun;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Tables whose files are in the bucket. The store's own tests cover faults during a move. */
class BucketTierIT {
    private static final String PLACE = "s3://bucket/backups";

    @AutoClose
    private static final LoopbackBucket BUCKET = new LoopbackBucket();

    @RegisterExtension
    static final TestCluster SOURCE = cluster();

    @RegisterExtension
    static final TestCluster TARGET = cluster();

    @Test
    void pinsSqlBackupsCollectionAndCheckReachThem(@TempDir Path backups) throws Exception {
        TenantCredentials credentials = SOURCE.newTenant();
        Tenant tenant = SOURCE.client().tenant(credentials);
        Table table = forgetful(tenant, "clicks");
        table.append(noise(9_000));
        String pinned = awaitOnlyCopy(SOURCE, List.of());
        assertThat(sql(tenant, "SELECT count(DISTINCT name) FROM clicks")).containsExactly("[9000]");

        String live;
        try (Pin pin = table.pin(Duration.ofMinutes(5))) {
            overwrite(table, noise(10_000));
            live = awaitOnlyCopy(SOURCE, List.of(pinned));
            CommandRun.of("backup --to", backups, "--dir", SOURCE.directory()).json();
            assertThatABackupInTheBucketPassesTheCommandBy(tenant);
            assertSound(SOURCE);
            assertThat(pin.rows()).hasSize(9_000);
        }
        await().atMost(TestCluster.PATIENCE).until(BUCKET::copies, List.of(live)::equals);

        assertThatABackupNamesDamageThatNoReadHasMet(live);

        BUCKET.stop();
        CommandRun heldUp = CommandRun.of("check --wait-seconds 1 --dir", SOURCE.directory());
        assertThatWaitingReadsLetAWritePass(tenant, Collections.nCopies(30, "clicks"));
        BUCKET.start();
        heldUp.failsWith(4, "the check could not finish: the bucket");
        assertThat(heldUp.err()).containsOnlyOnce("The check is waiting: the bucket");
        assertThat(heldUp.out()).isEmpty();

        BUCKET.delete(live);
        assertThat(CommandRun.of("check --dir", SOURCE.directory()).toString())
                .containsIgnoringCase("missing")
                .contains(".parquet");

        CommandRun.of("restore --resume --from", backups, "--dir", TARGET.directory())
                .json();
        awaitEmptyBacklog(TARGET);
        assertThat(BUCKET.copies())
                .isNotEmpty()
                .noneMatch(copy -> copy.contains(Path.of(live).getName(1).toString()));
        assertThat(Clicks.readIds(TARGET.client().tenant(credentials).table(name("clicks"))))
                .hasSize(10_000);
        assertSound(TARGET);
        assertThatItRestoresAndShowsDamage(credentials);

        assertThatReadsOfManyFilesLetAWritePass(TARGET.client().tenant(credentials));
    }

    private static void assertThatABackupInTheBucketPassesTheCommandBy(Tenant tenant) {
        Clicks.uploadAndCommit(forgetful(tenant, "small"), Clicks.rows(7));

        CommandRun run = withBucket("backup --to " + PLACE + " --dir", SOURCE.directory());

        JsonNode made = run.json();
        long byBucket = made.required("bytes-by-bucket").asLong();
        assertThat(byBucket).as("%s", run).isGreaterThan(19_000 << 10);
        assertThat(made.required("bytes-by-nodes").asLong())
                .isPositive()
                .isEqualTo(made.required("copied-bytes").asLong() - byBucket);
    }

    private static void assertThatABackupNamesDamageThatNoReadHasMet(String live) throws IOException {
        LoopbackBucket.Blob sound = BUCKET.get(live);
        damage(live);
        CommandRun incomplete = withBucket("backup --to s3://bucket/others --dir", SOURCE.directory());
        assertThat(incomplete.exitCode()).as("%s", incomplete).isOne();
        assertThat(incomplete.out()).containsPattern("lost-objects\":\\[\"[^\"]+\\.parquet\"]");
        BUCKET.put(live, sound);
        assertSound(SOURCE);
    }

    private static void assertThatItRestoresAndShowsDamage(TenantCredentials credentials) throws Exception {
        withBucket("backup prune --keep 1 --from", PLACE).json();
        Tenant tenant = TARGET.client().tenant(credentials);
        for (String table : List.of("clicks", "small")) {
            withBucket(
                            "restore --from %s --tenant %s --table app.%s --as app.%s2 --dir"
                                    .formatted(PLACE, credentials.name(), table, table),
                            TARGET.directory())
                    .json();
        }
        assertThat(Clicks.readIds(tenant.table(name("clicks2")))).hasSize(10_000);
        assertThat(Clicks.readIds(tenant.table(name("small2")))).containsExactly(7L);
        withBucket("backup verify --from", PLACE).json();

        for (String key : BUCKET.keys()) {
            if (key.startsWith("backups/") && BUCKET.get(key).content().size() > 9_000 << 10) {
                damage(key);
            }
        }
        assertThat(withBucket("backup verify --from", PLACE).toString()).contains("does not match its checksum");

        TestCluster spare = BackupCase.cluster(1, 2);
        try {
            spare.start("BucketTierIT-spare");
            CommandRun partial = withBucket("restore --resume --from " + PLACE + " --dir", spare.directory());
            assertThat(partial.err()).contains(".parquet is left out", "does not match its checksum");
            assertThat(Clicks.readIds(spare.client().tenant(credentials).table(name("small"))))
                    .containsExactly(7L);
        } finally {
            spare.close(false);
        }
    }

    private static void damage(String key) throws IOException {
        LoopbackBucket.Blob blob = BUCKET.get(key);
        byte[] damaged = blob.content().toByteArray();
        damaged[damaged.length - 100] ^= 1;
        BUCKET.put(key, new LoopbackBucket.Blob(ByteString.copyFrom(damaged), blob.metadata()));
    }

    private static CommandRun withBucket(String words, Object last) {
        return CommandRun.of(words, last, "--endpoint", BUCKET.endpoint(), "--region", "us-east-1");
    }

    private static void assertThatReadsOfManyFilesLetAWritePass(Tenant tenant) {
        List<String> tables =
                IntStream.range(0, 40).mapToObj(number -> "cold" + number).toList();
        tables.forEach(table -> forgetful(tenant, table).append(noise(9_000)));
        awaitEmptyBacklog(TARGET);

        BUCKET.stop();
        assertThatWaitingReadsLetAWritePass(tenant, tables);
    }

    private static void assertThatWaitingReadsLetAWritePass(Tenant tenant, List<String> tables) {
        Queries queries = tenant.queries().in(name("clicks").namespace().toString());
        List<Query> reads = tables.stream()
                .map(table -> queries.submit("SELECT max(name) FROM " + table))
                .toList();

        Query write = queries.submit("CREATE VIEW one AS SELECT 1 AS n");

        await().atMost(Duration.ofMinutes(2)).until(() -> write.status().state(), "finished"::equals);
        assertThat(reads).noneMatch(read -> read.status().hasEnded());
        reads.forEach(Query::cancel);
    }

    private static String awaitOnlyCopy(TestCluster cluster, List<String> besides) {
        awaitEmptyBacklog(cluster);
        return await().atMost(TestCluster.PATIENCE)
                .until(
                        () -> BUCKET.copies().stream()
                                .filter(copy -> !besides.contains(copy))
                                .toList(),
                        copies -> copies.size() == 1)
                .getFirst();
    }

    private static void awaitEmptyBacklog(TestCluster cluster) {
        await().atMost(TestCluster.PATIENCE)
                .until(() -> cluster.counter("store_bucket_backlog_bytes") == 0
                        && cluster.counter("store_bucket_bytes") > 0);
    }

    private static TestCluster cluster() {
        return BackupCase.cluster(1, 2)
                .with("store.bucket.url", "s3://bucket/cold")
                .with("store.bucket.endpoint", BUCKET.endpoint())
                .with("store.bucket.after-seconds", 0)
                .withJvmOptions(LoopbackBucket.SDK_SETTINGS.entrySet().stream()
                        .map(setting -> "-D" + setting.getKey() + "=" + setting.getValue())
                        .toArray(String[]::new));
    }
}
