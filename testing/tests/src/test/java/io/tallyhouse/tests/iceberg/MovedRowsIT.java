package io.tallyhouse.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import java.io.IOException;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.io.OutputFileFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An engine deletes by key under a spec whose rows have all moved to another. */
class MovedRowsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1);

    @Test
    void onlyAKeyThatHasMovedIsRefusedHoweverOftenItsFileIsRewritten() throws IOException {
        var credentials = CLUSTER.newTenant();
        var sql = CLUSTER.client().tenant(credentials).queries().in("app");
        try (var catalog = StockClient.connect(CLUSTER.nodes().getFirst().url(), credentials, Map.of())) {
            Table before = catalog.createTable(
                    StockClient.name("t"),
                    Clicks.SCHEMA,
                    PartitionSpec.builderFor(Clicks.SCHEMA).truncate("id", 100).build());
            sql.run("INSERT INTO t VALUES (10, 'a'), (30, 'a')");
            catalog.loadTable(StockClient.name("t"))
                    .updateSpec()
                    .addField("name")
                    .commit();
            sql.run("UPDATE t SET name = 'moved'");
            sql.run("UPDATE t SET name = 'rewritten'");

            delete(before, 20);
            assertThatThrownBy(() -> delete(before, 30)).hasMessageContaining("may have moved");
        }
    }

    private static void delete(Table table, long id) throws IOException {
        PartitionSpec first = table.specs().get(0);
        var partition = GenericRecord.create(first.partitionType());
        partition.set(0, 0L);
        var writer = new GenericFileWriterFactory.Builder(table)
                .equalityFieldIds(new int[] {1})
                .equalityDeleteRowSchema(table.schema())
                .build()
                .newEqualityDeleteWriter(
                        OutputFileFactory.builderFor(table, 0, id).build().newOutputFile(), first, partition);
        try (writer) {
            writer.write(Clicks.rows(id));
        }
        table.newRowDelta().addDeletes(writer.toDeleteFile()).commit();
    }
}
