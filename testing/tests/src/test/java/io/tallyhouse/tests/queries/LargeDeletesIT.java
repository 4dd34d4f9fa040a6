package io.tallyhouse.tests.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.scale.CatalogPeer;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.KnownUpload;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.Receipt;
import io.tallyhouse.model.store.UploadReceipts;
import io.tallyhouse.tests.client.CommandRun;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The files are imaginary, so a statement that must read one fails. */
class LargeDeletesIT {
    /** One more than a statement can list. */
    private static final int FILES_A_DAY = 100_001;

    private static final int FIRST_DAY = 10;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1).with("sql.threads", 1);

    @Test
    void onlyWholePartitionsAreRemovedUnreadHoweverManyFilesTheyHave() throws IOException {
        Tenant tenant = CLUSTER.client().tenant(CLUSTER.newTenant());
        Schema schema = EventFile.schema(2);
        Table table = tenant.createTable(
                TableIdentifier.of(Clicks.NAMESPACE, "events"),
                schema,
                EventFile.spec(schema),
                Map.of("compaction.enabled", "false"));
        seedTwoDays(table);
        String delete = "DELETE FROM " + table.name();
        String firstDay = " WHERE event_time >= '1970-01-11' AND event_time < '1970-01-12'";

        assertThatThrownBy(() -> tenant.queries().run(delete + firstDay + " AND event_id % 2 = 0"))
                .isInstanceOf(RequestException.class)
                .hasMessageContaining("imagined-");
        assertThat(table.head().totalDataFiles()).isEqualTo(2 * FILES_A_DAY);

        assertThat(tenant.queries().submit(delete + firstDay).await().rowsChanged())
                .isEqualTo(FILES_A_DAY);
        assertThat(table.head().totalRecords()).isEqualTo(2 * FILES_A_DAY);

        misfileARow(table);
        assertThatThrownBy(() -> tenant.queries().run(delete + " WHERE event_time < '1970-02-01' OR event_id % 2 = 0"))
                .hasMessageContaining("'event_time' is not in the file's partition");

        assertThat(tenant.queries().submit("TRUNCATE " + table.name()).await().rowsChanged())
                .isEqualTo(2 * FILES_A_DAY + 1);
        assertThat(table.head().totalDataFiles()).isZero();
    }

    @Test
    void theBenchmarkOfTheLargestTableRunsOnAGivenCluster() {
        String largest = "bench largest --factor 0.0002 --rate 20 --seconds 1 --warm-up 0 --dir";
        String config = CLUSTER.local().nodes().getFirst().dir() + ".properties";

        assertThat(CommandRun.of(largest, CLUSTER.directory(), "--node-config", config)
                        .lines())
                .anyMatch(line -> line.contains("2,000 of its 2,000 files listed"));
    }

    /** Under the second day, as an earlier release would have let it. */
    private static void misfileARow(Table table) throws IOException {
        byte[] content = new EventFile(1, TimeUnit.DAYS.toMicros(99), 2, 1).parquet();
        String path = "data/misfiled.parquet";
        String location = table.location() + "/" + path;
        table.storage().put(location, content);
        Receipt receipt =
                UploadReceipts.statementOf(table.storage().takeReceipt(location).orElseThrow());
        Commit.Builder commit = Commit.newBuilder();
        commit.addKnownUploadsBuilder()
                .setPath(path)
                .setWriteId(receipt.getWriteId())
                .setWrittenAtMs(receipt.getWrittenAtMs());
        commit.addSnapshotsBuilder()
                .setOperation(Operation.APPEND)
                .addAddBuilder()
                .setPath(path)
                .setPartition(ByteString.copyFrom(Partitions.encodeLeading(FIRST_DAY + 1)))
                .setRecordCount(1)
                .setSizeBytes(content.length);
        try (CatalogPeer peer =
                new CatalogPeer(CLUSTER.local(), CLUSTER.admin().cluster().shards())) {
            peer.catalog()
                    .commits()
                    .commit(TableRef.byId(TableId.fromUuid(table.uuid()).orElseThrow()), commit.build());
        }
    }

    /** The first day's files have one row each, and the second's two. */
    private static void seedTwoDays(Table table) throws IOException {
        TableRef ref = TableRef.byId(TableId.fromUuid(table.uuid()).orElseThrow());
        List<Integer> serials = IntStream.range(0, 2 * FILES_A_DAY).boxed().toList();
        try (CatalogPeer peer =
                new CatalogPeer(CLUSTER.local(), CLUSTER.admin().cluster().shards())) {
            for (List<Integer> batch : Lists.partition(serials, 1000)) {
                SnapshotDraft.Builder append = SnapshotDraft.newBuilder().setOperation(Operation.APPEND);
                Commit.Builder commit = Commit.newBuilder();
                for (int serial : batch) {
                    int day = serial / FILES_A_DAY;
                    String path = "data/imagined-" + serial + ".parquet";
                    append.addAdd(FileEntry.newBuilder()
                            .setPath(path)
                            .setPartition(ByteString.copyFrom(Partitions.encodeLeading(FIRST_DAY + day)))
                            .setRecordCount(1 + day)
                            .setSizeBytes(1000));
                    commit.addKnownUploads(KnownUpload.newBuilder()
                            .setPath(path)
                            .setWriteId(1)
                            .setWrittenAtMs(System.currentTimeMillis()));
                }
                peer.catalog().commits().commit(ref, commit.addSnapshots(append).build());
            }
        }
    }
}
