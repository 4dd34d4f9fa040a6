package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;

/** Deletes of whole files by which an engine would lose rows that do not match. */
class RefusedDropsTest {
    private static final Schema SCHEMA = new Schema(
            NestedField.optional(1, "message", Types.StringType.get()),
            NestedField.optional(2, "v", Types.DoubleType.get()));

    private final MemoryLake lake = new MemoryLake();

    @Test
    void byBoundsOfAnEarlierReleaseThatLeaveOutARowGroup() throws IOException {
        TableRef table = lake.memory.createTable(SCHEMA, PartitionSpec.unpartitioned(), Map.of());
        addStatedToBeOk(table, "sound", "OK");
        Runnable delete = () -> lake.engine(table)
                .newDelete()
                .deleteFromRowFilter(Expressions.equal("message", "OK"))
                .commit();
        delete.run();
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).isEmpty();

        addStatedToBeOk(table, "untrue", "x".repeat(5000));

        assertThatThrownBy(delete::run).hasMessageContaining("may leave out some of its rows");
    }

    @Test
    void trinosOfAPartitionOfNan() {
        PartitionSpec spec = PartitionSpec.builderFor(SCHEMA).identity("v").build();
        TableRef table = lake.memory.createTable(SCHEMA, spec, Map.of());
        for (String value : List.of("1.0", "NaN")) {
            lake.engine(table)
                    .newFastAppend()
                    .appendFile(DataFiles.builder(spec)
                            .withPath(lake.upload(table, "data/" + value + ".parquet"))
                            .withPartitionPath("v=" + value)
                            .withFileSizeInBytes(1)
                            .withRecordCount(1)
                            .build())
                    .commit();
        }
        Consumer<Expression> delete = filter -> lake.engine(table)
                .newDelete()
                .set("trino_query_id", "q")
                .deleteFromRowFilter(filter)
                .commit();

        assertThatThrownBy(() -> delete.accept(Expressions.greaterThanOrEqual("v", 0.0)))
                .hasMessageContaining("partition of NaN");

        delete.accept(Expressions.equal("v", 1.0));
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).hasSize(1);
    }

    /** As a backup brings it back. Each of its two rows is a row group. */
    private void addStatedToBeOk(TableRef table, String name, String second) throws IOException {
        InMemoryOutputFile content = new InMemoryOutputFile();
        FileAppender<Record> writer = Parquet.write(content)
                .schema(SCHEMA)
                .set(TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES, "1")
                .set(TableProperties.PARQUET_ROW_GROUP_CHECK_MIN_RECORD_COUNT, "1")
                .set(TableProperties.PARQUET_ROW_GROUP_CHECK_MAX_RECORD_COUNT, "1")
                .createWriterFunc(GenericParquetWriter::create)
                .build();
        try (writer) {
            List.of("OK", second)
                    .forEach(text -> writer.add(GenericRecord.create(SCHEMA).copy("message", text)));
        }
        FileEntry.Builder file = FileEntry.newBuilder()
                .setPath("data/" + name + ".parquet")
                .setRecordCount(2)
                .setSizeBytes(writer.length())
                .addAllSplitOffsets(writer.splitOffsets());
        file.addColumnsBuilder()
                .setFieldId(1)
                .setOrder(BoundOrder.UNSIGNED_BYTES)
                .setValueCount(2)
                .setNullCount(0)
                .setLower(ByteString.copyFromUtf8("OK"))
                .setUpper(ByteString.copyFromUtf8("OK"));
        lake.memory.store().put(TablePaths.key(table.id(), file.getPath()), content.toByteArray());
        Commit append = Commit.newBuilder()
                .addSnapshots(SnapshotDraft.newBuilder().setOperation(Operation.APPEND))
                .build();
        lake.memory.catalog().commits().commitFromBackup(table.id(), append, List.of(List.of(file.build())));
    }
}
