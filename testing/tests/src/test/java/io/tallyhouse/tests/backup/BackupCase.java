package io.tallyhouse.tests.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.tests.client.CommandRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;

/** What the tests of backups share. */
final class BackupCase {
    private BackupCase() {}

    /** Its collector deletes a replaced file within seconds. */
    static TestCluster cluster(int nodes, int shards) {
        return new TestCluster(nodes)
                .with("cluster.shards", shards)
                .with("maintenance.lease-seconds", 3)
                .with("maintenance.poll-ms", 200);
    }

    /** A table that keeps only its head. */
    static Table forgetful(Tenant tenant, String name) {
        return tenant.createTable(
                name(name),
                Clicks.SCHEMA,
                PartitionSpec.unpartitioned(),
                Map.of("history.expire.max-snapshots-to-keep", "1"));
    }

    static Table uncompacted(Tenant tenant, String name) {
        return tenant.createTable(
                name(name), Clicks.SCHEMA, PartitionSpec.unpartitioned(), Map.of("compaction.enabled", "false"));
    }

    static TableIdentifier name(String table) {
        return TableIdentifier.of(Clicks.NAMESPACE, table);
    }

    static long overwrite(Table table, List<Record> rows) {
        return table.commit(Commit.overwrite(table.write(rows), table.files().paths())
                .onBase(table.head().snapshotId()));
    }

    /** Rows that make a file of a little over this size. */
    static List<Record> noise(int kibibytes) {
        Random random = new Random(kibibytes);
        return LongStream.range(0, kibibytes)
                .mapToObj(id -> {
                    byte[] bytes = new byte[1024];
                    random.nextBytes(bytes);
                    return GenericRecord.create(Clicks.SCHEMA)
                            .copy("id", id, "name", Base64.getEncoder().encodeToString(bytes));
                })
                .toList();
    }

    static List<String> sql(Tenant tenant, String statement) {
        return tenant.queries()
                .in("app")
                .submit(statement)
                .rows()
                .rows()
                .map(Object::toString)
                .toList();
    }

    static List<Path> filesUnder(Path directory) throws IOException {
        try (Stream<Path> all = Files.walk(directory)) {
            return all.filter(Files::isRegularFile).sorted().toList();
        }
    }

    static void assertSound(TestCluster cluster) {
        assertThat(CommandRun.of("check --rows --dir", cluster.directory())
                        .json()
                        .required("problem-count")
                        .asLong())
                .isZero();
    }
}
