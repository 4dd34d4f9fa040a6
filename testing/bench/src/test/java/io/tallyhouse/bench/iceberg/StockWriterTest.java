package io.tallyhouse.bench.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.bench.data.EventFile;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotChanges;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.junit.jupiter.api.Test;

class StockWriterTest {
    @Test
    void theCheckNoticesARepeatedALostAndAStrayFile() throws Exception {
        try (InMemoryCatalog catalog = new InMemoryCatalog()) {
            catalog.initialize("test", Map.of());
            catalog.createNamespace(Namespace.of("a"));
            Schema schema = EventFile.schema(Contest.COLUMNS);
            Table table = catalog.createTable(TableIdentifier.of("a", "t"), schema, EventFile.spec(schema));
            StockWriter writer = new StockWriter(table);
            writer.fillHistory(150);
            writer.prepare().run();
            assertThat(table.snapshots()).hasSize(151);
            assertThat(writer.problems(table)).isEmpty();
            DataFile last = SnapshotChanges.builderFor(table)
                    .build()
                    .addedDataFiles()
                    .iterator()
                    .next();

            table.newAppend().appendFile(last).commit();
            assertThat(writer.problems(table)).singleElement().asString().contains("2 times");

            table.newDelete().deleteFile(last.location()).commit();
            assertThat(writer.problems(table)).singleElement().asString().contains("is missing");

            DataFile stray = new EventFile(99, 0, Contest.COLUMNS, 1).dataFile(table.location(), 1, table.spec());
            table.newAppend().appendFile(last).appendFile(stray).commit();
            assertThat(writer.problems(table)).singleElement().asString().contains("was not acknowledged");
        }
    }
}
