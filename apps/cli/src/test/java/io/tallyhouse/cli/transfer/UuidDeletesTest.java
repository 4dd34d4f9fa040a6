package io.tallyhouse.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.UUIDUtil;
import org.junit.jupiter.api.Test;

class UuidDeletesTest {
    @Test
    void aDeleteReachesAFileWhoseKeysLieOnBothSidesOfTheSignBit() throws IOException {
        Metrics keys = new Metrics(
                2L,
                null,
                Map.of(1, 2L),
                Map.of(1, 0L),
                null,
                Map.of(1, UUIDUtil.convertToByteBuffer(new UUID(1, 0))),
                Map.of(1, UUIDUtil.convertToByteBuffer(new UUID(-1, 0))));
        try (InMemoryCatalog catalog = new InMemoryCatalog()) {
            catalog.initialize("lake", Map.of());
            catalog.createNamespace(Namespace.of("app"));
            Table table = catalog.createTable(
                    TableIdentifier.of("app", "users"),
                    new Schema(Types.NestedField.required(1, "id", Types.UUIDType.get())));
            table.newAppend()
                    .appendFile(DataFiles.builder(table.spec())
                            .withPath("rows.parquet")
                            .withFileSizeInBytes(1)
                            .withMetrics(keys)
                            .build())
                    .commit();
            table.newRowDelta()
                    .addDeletes(FileMetadata.deleteFileBuilder(table.spec())
                            .ofEqualityDeletes(1)
                            .withPath("keys.parquet")
                            .withFileSizeInBytes(1)
                            .withMetrics(keys)
                            .build())
                    .commit();
            FileScanTask planned = table.newScan().planFiles().iterator().next();

            assertThat(planned.deletes()).isEmpty();
            assertThat(new UuidDeletes(table).complete(planned).deletes()).hasSize(1);
        }
    }
}
