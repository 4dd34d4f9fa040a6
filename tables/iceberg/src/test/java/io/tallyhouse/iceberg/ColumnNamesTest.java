package io.tallyhouse.iceberg;

import static org.apache.iceberg.TableProperties.DEFAULT_NAME_MAPPING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.Transactions;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a table remembers of its columns' names: through time, from 0.1.0, and across an engine's replacement. */
class ColumnNamesTest {
    private static final Types.StringType TEXT = Types.StringType.get();

    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of("history.expire.max-snapshots-to-keep", "2"));
    private final Table engine = lake.engine(table);
    private DataFile first;

    @BeforeEach
    void appendAFile() {
        first = lake.append(table, 1);
        engine.refresh();
    }

    @Test
    void namesOutlastTheSchemasThatHadThem() {
        useNameAgain();
        outliveSchemas();

        assertThat(lake.catalog.tables().parts(table.id(), DefinitionPart.Kind.SCHEMA, List.of(0)))
                .isEmpty();
        assertThat(idOf("name = 3")).isEqualTo(3);
        assertThat(idOf("name = 4")).isEqualTo(4);
        assertThat(idOf("name")).isEqualTo(3);
        assertThat(mapped("name")).isEqualTo(3);
        assertThatThrownBy(() -> idOf("title = 4")).hasMessageContaining("written for another table");
    }

    @Test
    void soDoTheTypesOfASpecThatHasLostItsColumn() {
        engine.updateSpec().removeField("day").commit();
        engine.updateSchema().deleteColumn("day").commit();
        outliveSchemas();

        Table cold = new BaseTable(new EngineOperations(lake.newNode(), lake.store, table), "cold");
        assertThat(MemoryLake.paths(cold.newScan())).contains(first.location());
    }

    @Test
    void aNodeThatHasNotHeardOfAReusedNameIsSentBack() throws IOException {
        useNameAgain();
        assertThat(lake.catalog
                        .tables()
                        .cachedLayout(table.id())
                        .orElseThrow()
                        .schema()
                        .schemaId())
                .isZero();

        Commit plain = commitOfAFileWith(new SchemaElement("name"));
        assertThatThrownBy(() -> lake.catalog.commits().commit(table, plain))
                .hasMessageContaining("no field id for 'name'");
        lake.catalog.commits().commit(table, commitOfAFileWith(new SchemaElement("name").setField_id(4)));
        assertThat(lake.head(table)).isEqualTo(2);
    }

    @Test
    void theNamesOfAnOlderReleaseComeFromItsSchemas() {
        engine.updateSchema().renameColumn("name", "title").commit();
        asIfFromTheFirstRelease(_ -> {});

        assertThat(idOf("name")).isEqualTo(3);
        assertThat(mapped("name")).isEqualTo(3);
        assertThatThrownBy(() -> idOf("title = 2")).hasMessageContaining("written for another table");
    }

    @Test
    void aNameThatChangedHandsUnderAnOlderReleaseWaitsForAMapping() {
        useNameAgain();
        asIfFromTheFirstRelease(_ -> {});

        assertThat(idOf("name = 3")).isEqualTo(3);
        assertThatThrownBy(() -> idOf("name")).hasMessageContaining("set the table property");
        assertThat(engine.properties()).doesNotContainKey(DEFAULT_NAME_MAPPING);

        engine.updateProperties()
                .set(DEFAULT_NAME_MAPPING, "[{\"field-id\": 4, \"names\": [\"name\"]}]")
                .commit();
        assertThat(idOf("name")).isEqualTo(4);
        assertThat(mapped("name")).isEqualTo(4);
    }

    @Test
    void namesThatAnOlderReleaseForgotAreNoEvidence() {
        useNameAgain();
        outliveSchemas();
        asIfFromTheFirstRelease(
                next -> next.putProperties(DEFAULT_NAME_MAPPING, "[{\"field-id\": 3, \"names\": [\"old\"]}]"));

        assertThat(idOf("name = 3")).isEqualTo(3);
        assertThat(idOf("old")).isEqualTo(3);
        assertThatThrownBy(() -> idOf("name = 999")).hasMessageContaining("written for another table");
    }

    @Test
    void anEngineReadsTheOldColumnsAfterARestoreAcrossItsReplacement() {
        replaceWith(new Schema(NestedField.required(1, "id", TEXT), NestedField.required(2, "code", TEXT)));
        restoreAndExpectTheFirstColumns();
    }

    @Test
    void alsoIfAnOlderReleaseMadeTheReplacement() {
        replaceWith(new Schema(NestedField.required(1, "code", TEXT)));
        asIfFromTheFirstRelease(_ -> {});
        restoreAndExpectTheFirstColumns();
    }

    private void restoreAndExpectTheFirstColumns() {
        lake.catalog.commits().restore(table, 1, List.of());
        engine.refresh();
        assertThat(engine.schema().sameSchema(MemoryLake.SCHEMA)).isTrue();
        assertThat(engine.spec().specId()).isZero();
        assertThat(engine.sortOrder().isUnsorted()).isTrue();
        assertThat(MemoryLake.paths(engine.newScan().filter(Expressions.equal("id", 1L))))
                .containsExactly(first.location());
    }

    private void replaceWith(Schema schema) {
        TableOperations operations = EngineOperations.of(engine);
        Transaction replacement = Transactions.replaceTableTransaction(
                "engine",
                operations,
                operations
                        .current()
                        .buildReplacement(
                                schema,
                                PartitionSpec.unpartitioned(),
                                SortOrder.builderFor(schema).asc("code").build(),
                                engine.location(),
                                Map.of()));
        replacement.commitTransaction();
    }

    private void useNameAgain() {
        engine.updateSchema().renameColumn("name", "title").commit();
        engine.updateSchema().addColumn("name", TEXT).commit();
    }

    private void outliveSchemas() {
        for (int change = 0; change < 25; change++) {
            engine.updateSchema().addColumn("extra" + change, TEXT).commit();
        }
        lake.append(table, 2);
        lake.append(table, 3);
        lake.collectAfter(MemoryLake.AGES, table);
        lake.collectAfter(MemoryLake.AGES, table);
    }

    private void asIfFromTheFirstRelease(Consumer<Definition.Builder> change) {
        Definition.Builder next = lake.catalog.tables().describe(table).getDefinition().toBuilder();
        change.accept(next.clearNames().clearRedefinedAfterSnapshot());
        lake.catalog
                .commits()
                .commit(
                        table,
                        Commit.newBuilder()
                                .setDefinitionVersion(next.getVersion())
                                .setDefinitionChange(
                                        DefinitionChange.newBuilder().setNext(next))
                                .build());
        engine.refresh();
    }

    /** @param column a name, and perhaps {@code = id} */
    private int idOf(String column) {
        long version = lake.catalog.tables().head(table).getDefinitionVersion();
        return TableColumns.of(lake.catalog.tables().layout(table.id(), version))
                .identify(
                        MessageTypeParser.parseMessageType("message m { optional binary %s; }".formatted(column)), "it")
                .getType(0)
                .getId()
                .intValue();
    }

    private int mapped(String name) {
        engine.refresh();
        return NameMappingParser.fromJson(engine.properties().get(DEFAULT_NAME_MAPPING))
                .find(name)
                .id();
    }

    /** The file is only a footer. */
    private Commit commitOfAFileWith(SchemaElement column) throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        Util.writeFileMetaData(
                new FileMetaData(1, List.of(new SchemaElement("m").setNum_children(1), column), 0, List.of()), file);
        file.write(ByteBuffer.allocate(4)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(file.size())
                .array());
        file.write(ParquetFileWriter.MAGIC);
        String path = "data/footer-%d.parquet".formatted(column.getField_id());
        lake.store.put(TablePaths.key(table.id(), path), file.toByteArray());
        FileEntry like = lake.catalog
                .tables()
                .files(table, FileScan.getDefaultInstance())
                .getFiles(0);
        FileEntry entry = FileEntry.newBuilder()
                .setPath(path)
                .setPartition(like.getPartition())
                .setSizeBytes(file.size())
                .build();
        return Commit.newBuilder()
                .addSnapshots(SnapshotDraft.newBuilder()
                        .setOperation(Operation.APPEND)
                        .addAdd(entry))
                .build();
    }
}
