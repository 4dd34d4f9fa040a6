package io.tallyhouse.tests.backup;

import static io.tallyhouse.harness.TestCluster.PATIENCE;
import static io.tallyhouse.tests.backup.BackupCase.assertSound;
import static io.tallyhouse.tests.backup.BackupCase.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.collect.ObjectArrays;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.DirectoryStorage;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.backup.repository.ShardPacks;
import io.tallyhouse.backup.wire.BackupManifest;
import io.tallyhouse.backup.wire.SavedShard;
import io.tallyhouse.client.MeteredUsage;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.tests.client.CommandRun;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** One shard becomes three under writers, and all that an operator does afterwards still finds every table. */
class SplitShardsIT {
    private static final int TABLES = 24;

    @RegisterExtension
    final TestCluster cluster = BackupCase.cluster(3, 1).with("metering.report-seconds", 1);

    @TempDir
    Path backups;

    @Test
    void tablesKeepEveryWriteThroughSplitsBackupsAndRestores() throws Exception {
        TenantCredentials credentials = cluster.newTenant();
        Tenant tenant = cluster.client().tenant(credentials);
        List<Table> tables = IntStream.range(0, TABLES)
                .mapToObj(number -> BackupCase.uncompacted(tenant, "t" + number))
                .toList();
        tables.forEach(table -> Clicks.uploadAndCommit(table, Clicks.rows(0)));
        run("backup --to", backups);

        Stopwatch buffering = Stopwatch.createStarted();
        List<Long> rows = writeWhile(tables, () -> {
            assertThat(run("shards split 1").required("new-shard").asInt()).isEqualTo(2);
            assertThat(cluster.admin().splitShard(2)).isEqualTo(3);
            cluster.node(cluster.admin().cluster().root().leader()).kill();
        });
        cluster.restartAndSettle();
        await().atMost(PATIENCE)
                .until(() -> cluster.admin().cluster().shards().stream()
                                .filter(shard -> !shard.filling())
                                .count()
                        == 3);

        assertThat(tables.stream().map(table -> table.head().shard()))
                .contains(1)
                .containsAnyOf(2, 3);
        assertHolds(tenant, rows);
        assertSound(cluster);
        assertBilled(tenant, rows);
        CommandRun.of("shards split 4 --dir", cluster.directory()).failsWith(1, "no shard 4");
        // If the splits were slow, the appends have filled packs, which are new objects.
        JsonNode second = run("backup --to", backups);
        assertThat(second.required("objects").asLong()
                        - second.required("copied-objects").asLong())
                .as("files that the first backup has are not copied again")
                .isEqualTo(TABLES);
        if (Collections.max(rows) < 128 && buffering.elapsed().toSeconds() < 290) {
            assertThat(second.required("copied-objects").asLong())
                    .as("no pack was due, so the splits have made no object")
                    .isZero();
        }
        assertRestores(credentials, rows);

        cluster.admin().deleteTenant(tenant.name());
        await().atMost(PATIENCE).until(() -> cluster.counter("tallyhouse_catalog_tables") == 0);
    }

    /** Each row came in a commit of its own. */
    private static void assertBilled(Tenant tenant, List<Long> rows) {
        long total = rows.stream().mapToLong(Long::longValue).sum();
        long bytes = tenant.tables(Clicks.NAMESPACE)
                .flatMap(name -> tenant.table(name).files().stream())
                .mapToLong(listed -> listed.file().fileSizeInBytes())
                .sum();
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(tenant.metering(new MeteredUsage.Period("2020-01", null, "period")))
                        .extracting(MeteredUsage::events, MeteredUsage::commits, MeteredUsage::storedBytes)
                        .containsExactly(tuple(total, total, bytes)));
    }

    /** Returns how many rows each table then has. The small appends travel in their commits. */
    private static List<Long> writeWhile(List<Table> tables, Runnable work) {
        AtomicBoolean stop = new AtomicBoolean();
        List<CompletableFuture<Long>> writers = tables.stream()
                .map(table -> CompletableFuture.supplyAsync(
                        () -> {
                            long rows = 1;
                            while (!stop.get()) {
                                table.append(Clicks.rows(rows++));
                                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
                            }
                            return rows;
                        },
                        Thread::startVirtualThread))
                .toList();
        try {
            work.run();
        } finally {
            stop.set(true);
        }
        return writers.stream().map(CompletableFuture::join).toList();
    }

    private void assertRestores(TenantCredentials credentials, List<Long> rows) throws Exception {
        run("backup prune --keep 1 --from", backups);
        run("restore --tenant " + credentials.name() + " --as copy --from", backups);
        TestCluster target = BackupCase.cluster(1, 2)
                .with("cluster.auto-split", true)
                .with("cluster.split-entries", 10)
                .with("cluster.split-check-seconds", 1);
        try {
            target.start("SplitShardsIT-target");
            CommandRun.of("restore --from", backups, "--dir", target.directory())
                    .json();
            target.admin().resume(credentials.name());
            Tenant revived = target.client().tenant(credentials);
            assertHolds(revived, rows);
            assertBilled(revived, rows);
            IntStream.range(0, 8)
                    .forEach(number -> Clicks.create(revived, "new" + number).append(Clicks.rows(1)));
            // Its shards count as large.
            await().atMost(PATIENCE)
                    .until(() -> target.admin().cluster().shards().stream()
                            .anyMatch(shard -> shard.id() > 3 && !shard.filling()));
            assertHolds(revived, rows);
            assertSound(target);
        } finally {
            target.close(false);
        }
        cluster.admin().deleteTenant("copy");
        assertRestoresWithoutBeingToldOfSplits(credentials, rows);
    }

    /** So does the command of release 0.5.0, which also looks for each shard's objects under that shard's number. */
    private void assertRestoresWithoutBeingToldOfSplits(TenantCredentials credentials, List<Long> rows)
            throws Exception {
        Repository repository = Repository.open(new DirectoryStorage(backups));
        Backup backup = repository.choose(Optional.empty());
        BackupManifest.Builder manifest = backup.manifest().toBuilder();
        manifest.getShardsBuilderList().forEach(SavedShard.Builder::clearOrigin);
        backup.finish(manifest.build());
        for (ShardPacks own : List.of(repository.packs(2), repository.packs(3))) {
            repository.packs(1).all().forEach(pack -> own.write(pack.objects(), pack::part));
        }
        TestCluster target = BackupCase.cluster(1, 1);
        try {
            target.start("SplitShardsIT-untold");
            CommandRun.of("restore --resume --from", backups, "--dir", target.directory())
                    .json();
            Tenant revived = target.client().tenant(credentials);
            assertHolds(revived, rows);
            IntStream.range(0, 12)
                    .forEach(number -> Clicks.create(revived, "new" + number).append(Clicks.rows(1)));
        } finally {
            target.close(false);
        }
    }

    private static void assertHolds(Tenant tenant, List<Long> rows) {
        for (int number = 0; number < TABLES; number++) {
            assertThat(Clicks.readIds(tenant.table(name("t" + number))))
                    .containsExactlyInAnyOrderElementsOf(
                            LongStream.range(0, rows.get(number)).boxed().toList());
        }
    }

    private JsonNode run(String words, Object... more) {
        return CommandRun.of(
                        words, ObjectArrays.concat(more, new Object[] {"--dir", cluster.directory()}, Object.class))
                .json();
    }
}
