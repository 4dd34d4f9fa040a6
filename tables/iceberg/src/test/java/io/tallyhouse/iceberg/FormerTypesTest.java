package io.tallyhouse.iceberg;

import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.Types.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.data.columns.Footers;
import io.tallyhouse.data.columns.Numbering;
import io.tallyhouse.data.columns.StoredColumn;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.KnownUpload;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.Receipt;
import io.tallyhouse.model.store.StoredObject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.InternalData;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.Transactions;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.Util;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that was written for columns which the table no longer has must not land. */
class FormerTypesTest {
    private static final Schema NUMBER = of(Types.IntegerType.get());
    private static final Schema TEXT = of(Types.StringType.get());
    private static final NestedField INNER = NestedField.optional(2, "a", Types.IntegerType.get());

    private static final String ORC_INT = "03";
    private static final String ORC_STRING = "07";

    private final MemoryLake lake = new MemoryLake();
    private TableRef table;

    static Stream<Arguments> replacements() {
        Schema struct = of(Types.StructType.of(INNER));
        return Stream.of(
                Arguments.of(NUMBER, TEXT),
                Arguments.of(of(Types.LongType.get()), NUMBER),
                Arguments.of(of(Types.TimestampType.withoutZone()), of(Types.TimestampType.withZone())),
                Arguments.of(of(Types.DecimalType.of(9, 2)), of(Types.DecimalType.of(9, 3))),
                Arguments.of(of(Types.BinaryType.get()), TEXT),
                Arguments.of(TEXT, of(Types.BinaryType.get())),
                Arguments.of(of(Types.UUIDType.get()), of(Types.FixedType.ofLength(16))),
                Arguments.of(NUMBER, struct),
                Arguments.of(
                        of(Types.ListType.ofOptional(2, Types.DateType.get())),
                        of(Types.ListType.ofOptional(2, Types.IntegerType.get()))),
                Arguments.of(
                        struct, of(Types.StructType.of(INNER, NestedField.required(3, "b", Types.IntegerType.get())))));
    }

    @ParameterizedTest
    @MethodSource("replacements")
    void anEnginesAppendThatAReplacementOvertookIsRefused(Schema before, Schema after) throws IOException {
        create(before);
        append(file(before)).commit();
        AppendFiles overtaken = append(file(before));
        replaceWith(after);

        assertThatThrownBy(overtaken::commit).hasMessageContaining("does not fit the table");
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).hasSize(1);
    }

    /** The objects are deleted before their commits, so a commit that reads one fails. */
    @Test
    void aKnownUploadIsReadUnlessOneLikeItHasPassed() throws IOException {
        create(NUMBER);
        append(file(NUMBER)).commit();
        replaceWith(TEXT);
        Commit ofFormerType = known(file(NUMBER));
        Commit alike = known(file(TEXT));
        Commit late = known(file(TEXT));
        for (Commit commit : List.of(ofFormerType, alike, late)) {
            String key = TablePaths.key(table.id(), commit.getKnownUploads(0).getPath());
            lake.store.deleteAll(List.of(lake.store.stat(key).orElseThrow().version()));
        }
        assertThatThrownBy(() -> commitNow(alike)).hasMessageContaining("is missing");

        commitKnown(file(TEXT));

        commitNow(alike);
        assertThatThrownBy(() -> commitNow(ofFormerType)).hasMessageContaining("is missing");
        replaceWith(NUMBER);
        assertThatThrownBy(() -> commitNow(late)).hasMessageContaining("is missing");
    }

    @Test
    void soIsOneOnATableThatWasEmpty() throws IOException {
        create(NUMBER);
        AppendFiles overtaken = append(file(NUMBER));
        replaceEmptyWith(TEXT);

        assertThatThrownBy(overtaken::commit).hasMessageContaining("code does not read as string");
    }

    @Test
    void ofUploadsThatLackSomeColumnsOneIsReadForAllThatHaveItsSchema() throws IOException {
        create(NUMBER);
        withText("note");
        Commit misnumbered = ofOtherColumns(file(withId(2)), file(withId(2)));
        Commit alike = ofOtherColumns(file(NUMBER), file(NUMBER));
        String key =
                TablePaths.key(table.id(), alike.getUploadsOfOtherColumns(1).getPath());
        lake.store.deleteAll(List.of(lake.store.stat(key).orElseThrow().version()));

        lake.catalog
                .tables()
                .layout(table.id(), lake.catalog.tables().head(table).getDefinitionVersion());
        commitNow(alike);

        assertThatThrownBy(() -> commitNow(misnumbered)).hasMessageContaining("in the table that name is field 1");
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).hasSize(2);
    }

    @ParameterizedTest
    @MethodSource("replacements")
    void soIsAnAvroFile(Schema before, Schema after) throws IOException {
        create(before);
        append(file(before)).commit();
        AppendFiles overtaken = append(avroFile(before));
        replaceWith(after);

        assertThatThrownBy(overtaken::commit).hasMessageContaining("does not fit the table");
        append(avroFile(lake.engine(table).schema())).commit();
    }

    @Test
    void soIsAnOrcFile() throws IOException {
        create(NUMBER);
        append(file(NUMBER)).commit();
        AppendFiles overtaken = append(orcFile(ORC_INT));
        replaceWith(TEXT);

        assertThatThrownBy(overtaken::commit).hasMessageContaining("code does not read as string");
        append(orcFile(ORC_STRING)).commit();
    }

    @ParameterizedTest
    @ValueSource(strings = {".avro", ".orc"})
    void soIsOneWhoseTypesCannotBeRead(String suffix) {
        create(NUMBER);
        replaceEmptyWith(TEXT);

        assertThatThrownBy(append(upload(new byte[] {1, 2, 3}, suffix))::commit).hasMessageContaining("it is not");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneWithNullsInARequiredFieldUnlessTheyMayBeItsStructs(boolean isStructOptional) throws IOException {
        NestedField struct = NestedField.required(1, "code", Types.StructType.of(INNER.asRequired()));
        create(NUMBER);
        append(file(NUMBER)).commit();
        replaceWith(new Schema(isStructOptional ? struct.asOptional() : struct));
        AppendFiles withNull = append(withNulls(file(of(Types.StructType.of(INNER))), INNER.fieldId(), 1));

        if (isStructOptional) {
            withNull.commit();
        } else {
            assertThatThrownBy(withNull::commit).hasMessageContaining("the required column a has nulls");
        }
    }

    @Test
    void soIsOneWithANullThatNoCountShows(@TempDir Path folder) throws IOException {
        create(TEXT);
        append(file(TEXT)).commit();
        replaceWith(new Schema(NestedField.required(1, "code", Types.IntegerType.get())));
        MessageType optional = ParquetSchemaUtil.convert(NUMBER, "t");
        Path file = folder.resolve("null.parquet");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(optional)
                .build()) {
            writer.write(new SimpleGroup(optional));
        }
        AppendFiles uncounted = append(upload(Files.readAllBytes(file), ".parquet"));

        assertThatThrownBy(uncounted::commit).hasMessageContaining("the required column code has nulls");
    }

    @ParameterizedTest
    @EnumSource
    void soIsOneWithANullAmongAbsentStructsAndLists(WriterVersion version, @TempDir Path folder) throws IOException {
        create(NUMBER);
        replaceEmptyWith(of(Types.ListType.ofOptional(3, Types.StructType.of(INNER.asRequired()))));
        MessageType optional =
                ParquetSchemaUtil.convert(of(Types.ListType.ofOptional(3, Types.StructType.of(INNER))), "t");
        for (int nullRow : List.of(-1, 0, 333, 999)) {
            Path file = folder.resolve(nullRow + ".parquet");
            try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                    .withType(optional)
                    .withWriterVersion(version)
                    .withCompressionCodec(CompressionCodecName.ZSTD)
                    .withPageRowCountLimit(300)
                    .build()) {
                for (int row = 0; row < 1000; row++) {
                    // The first half has short runs of levels, and the second long ones.
                    writer.write(nested(optional, row == nullRow ? 3 : (row < 500 ? row : row / 50) % 3, row));
                }
            }
            AppendFiles append = append(upload(Files.readAllBytes(file), ".parquet"));

            if (nullRow < 0) {
                append.commit();
            } else {
                assertThatThrownBy(append::commit).hasMessageContaining("the required column a has nulls");
            }
        }
    }

    @Test
    void soIsAnAvroOrOrcFileThatMayHaveANull() throws IOException {
        create(TEXT);
        replaceEmptyWith(new Schema(NestedField.required(1, "code", Types.IntegerType.get())));

        for (DataFile optional : List.of(avroFile(NUMBER), orcFile(ORC_INT))) {
            assertThatThrownBy(append(optional)::commit).hasMessageContaining("column code as optional");
        }
        append(avroFile(lake.engine(table).schema())).commit();
        append(withNulls(orcFile(ORC_INT), 1, 0)).commit();
    }

    @Test
    void butNotIfItsColumnsStillRead() throws IOException {
        create(NUMBER);
        append(file(NUMBER)).commit();
        AppendFiles overtaken = append(file(NUMBER));
        replaceWith(of(Types.LongType.get()));

        overtaken.commit();
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).hasSize(2);
    }

    @Test
    void aNodeThatMissedAReplacementAndItsUndoingStillLooksAtAKnownUpload() throws IOException {
        create(NUMBER);
        lake.catalog.tables().layout(table.id(), 0);
        replaceEmptyWith(TEXT);
        replaceEmptyWith(NUMBER);
        assertThat(lake.catalog
                        .tables()
                        .cachedLayout(table.id())
                        .orElseThrow()
                        .definition()
                        .getVersion())
                .isOne();

        assertThatThrownBy(() -> commitKnown(file(TEXT))).hasMessageContaining("code does not read as int");
        commitKnown(file(NUMBER));
    }

    @Test
    void aRestoreThatRetypesAColumnRefusesItsOtherFilesAndHasManifestsRenderedAnew() throws IOException {
        create(NUMBER);
        append(file(NUMBER)).commit();
        replaceWith(TEXT);
        AppendFiles overtaken = append(file(TEXT));
        int edition = edition();
        lake.catalog.commits().restore(table, 1, List.of());

        assertThatThrownBy(overtaken::commit).hasMessageContaining("code does not read as int");
        assertThat(edition()).isGreaterThan(edition);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileOfAnyFormatIsRefusedIfAReplacementOrItsUndoingEndedItsColumn(boolean isUndone) throws IOException {
        Schema renamed = new Schema(NestedField.optional(1, "kind", Types.IntegerType.get()));
        create(isUndone ? renamed : NUMBER);
        append(file(lake.engine(table).schema())).commit();
        replaceWith(NUMBER);
        Schema ended = lake.engine(table).schema();
        DataFile withoutIds = file(new MessageType("t", optional(INT32).named("code")));
        if (isUndone) {
            lake.catalog.commits().restore(table, 1, List.of());
        } else {
            replaceWith(renamed);
        }

        for (DataFile late : List.of(file(ended), withoutIds, avroFile(ended), orcFile(ORC_INT))) {
            assertThatThrownBy(append(late)::commit).hasMessageContaining("'code', which went");
        }
        append(file(new MessageType("t", optional(INT32).named("kind")))).commit();
        replaceWith(NUMBER);
        append(avroFile(lake.engine(table).schema())).commit();
        assertThatThrownBy(append(orcFile(ORC_INT))::commit).hasMessageContaining("no field id for 'code'");
    }

    @Test
    void aColumnThatARebuildForgotDoesNotComeBackAsAnother() throws IOException {
        create(NUMBER);
        Runnable rebuild = lake.memory.groups().saveForRebuild(1);
        DataFile lost = file(withText("email"));
        rebuild.run();

        assertThatThrownBy(append(lost)::commit).hasMessageContaining("'email' as field 2");
        DataFile country = file(withText("country"));
        assertThatThrownBy(append(lost)::commit).hasMessageContaining("'email' as field 2");
        append(country).commit();
    }

    /** PyIceberg escapes an emoji as one character, and Iceberg's Java library as two. */
    @Test
    void aNameAsPyIcebergEscapesItStillLandsAfterARebuild() throws IOException {
        create(new Schema(NestedField.optional(1, "👍", Types.IntegerType.get())));
        MessageType escaped = new MessageType("t", optional(INT32).id(1).named("_x1F44D"));
        append(file(escaped)).commit();
        lake.memory.groups().saveForRebuild(1).run();

        assertThatCode(append(file(escaped))::commit).doesNotThrowAnyException();
    }

    /** SQL's edits copy rows with their numbers, and a restore from a backup counts as a rebuild. */
    @Test
    void aFileThatStoresItsRowsNumbersStillLandsAfterARebuild() throws IOException {
        create(NUMBER);
        append(file(NUMBER)).commit();
        lake.memory.groups().saveForRebuild(1).run();

        assertThatCode(append(file(RowNumbers.appendedTo(NUMBER)))::commit).doesNotThrowAnyException();
    }

    @Test
    void aStoredFileWithIdsOnSomeColumnsIsStillReadByName() {
        StoredColumn inner = new StoredColumn("a", null, "INT32", List.of(), 2);
        StoredColumn outer = new StoredColumn("code", 1, StoredColumn.STRUCT, List.of(inner), 1);
        StoredColumn root = new StoredColumn("", null, StoredColumn.STRUCT, List.of(outer), 0);

        StoredColumn read = TableColumns.of(of(Types.StructType.of(INNER))).identify(root, "file");
        assertThat(read.children().getFirst().children().getFirst().id()).isEqualTo(2);
    }

    private static Schema of(Type type) {
        return new Schema(NestedField.optional(1, "code", type));
    }

    /** A row with no list, an empty one, one with a null and a struct, or one with a struct whose field is null. */
    private static Group nested(MessageType type, int kind, int value) {
        Group row = new SimpleGroup(type);
        if (kind > 0) {
            Group list = row.addGroup(0);
            if (kind == 2) {
                list.addGroup(0);
                list.addGroup(0).addGroup(0).add(0, value);
            } else if (kind == 3) {
                list.addGroup(0).addGroup(0);
            }
        }
        return row;
    }

    private static DataFile withNulls(DataFile file, int fieldId, long nulls) {
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .copy(file)
                .withMetrics(new Metrics(1L, null, Map.of(fieldId, 1L), Map.of(fieldId, nulls), null))
                .build();
    }

    private void create(Schema schema) {
        table = lake.memory.createTable(schema, PartitionSpec.unpartitioned(), Map.of());
    }

    private int edition() {
        return Definitions.edition(lake.catalog.tables().describe(table).getDefinition());
    }

    private Schema withText(String column) {
        lake.engine(table)
                .updateSchema()
                .addColumn(column, Types.StringType.get())
                .commit();
        return lake.engine(table).schema();
    }

    private AppendFiles append(DataFile file) {
        return lake.engine(table).newAppend().appendFile(file);
    }

    private void commitKnown(DataFile file) {
        commitNow(known(file));
    }

    private void commitNow(Commit commit) {
        Head head = lake.catalog.tables().head(table);
        lake.catalog
                .commits()
                .commit(
                        table,
                        commit.toBuilder()
                                .setSchemaId(head.getSchemaId())
                                .setLayoutVersion(head.getDefinitionVersion())
                                .build());
    }

    private static Schema withId(int id) {
        return new Schema(NestedField.optional(id, "code", Types.IntegerType.get()));
    }

    private Commit ofOtherColumns(DataFile... files) {
        Commit.Builder commit = Commit.newBuilder();
        SnapshotDraft.Builder append = commit.addSnapshotsBuilder();
        for (DataFile file : files) {
            Commit alone = known(file);
            append.addAdd(alone.getSnapshots(0).getAdd(0));
            commit.addUploadsOfOtherColumns(alone.getKnownUploads(0));
        }
        return commit.build();
    }

    private Commit known(DataFile file) {
        String path = TablePaths.committable(table.id(), file.location());
        StoredObject object = lake.store.stat(TablePaths.key(table.id(), path)).orElseThrow();
        Receipt.Builder receipt = Receipt.newBuilder();
        Numbering.describe(Footers.read(lake.store, object, 0, (int) object.size()), receipt);
        return Commit.newBuilder()
                .addSnapshots(SnapshotDraft.newBuilder()
                        .addAdd(FileEntry.newBuilder().setPath(path).setSizeBytes(object.size())))
                .addKnownUploads(KnownUpload.newBuilder()
                        .setPath(path)
                        .setWriteId(object.writeId())
                        .setWrittenAtMs(object.writtenAtMs())
                        .setSchemaDigest(receipt.getSchemaDigest()))
                .build();
    }

    private void replaceWith(Schema schema) throws IOException {
        TableOperations operations = EngineOperations.of(lake.engine(table));
        TableMetadata base = operations.current();
        Transaction replacement = Transactions.replaceTableTransaction(
                "t",
                operations,
                base.buildReplacement(
                        schema, PartitionSpec.unpartitioned(), SortOrder.unsorted(), base.location(), Map.of()));
        replacement.newAppend().appendFile(file(replacement.table().schema())).commit();
        replacement.commitTransaction();
    }

    private void replaceEmptyWith(Schema schema) {
        EngineOperations.of(lake.engine(table))
                .send(
                        List.of(),
                        List.of(
                                new MetadataUpdate.AddSchema(schema),
                                new MetadataUpdate.SetCurrentSchema(schema.sameSchema(NUMBER) ? 0 : -1),
                                new MetadataUpdate.SetDefaultPartitionSpec(0),
                                new MetadataUpdate.SetDefaultSortOrder(0)));
    }

    private DataFile file(Schema schema) throws IOException {
        return file(ParquetSchemaUtil.convert(schema, "t"));
    }

    /** It is only a footer. */
    private DataFile file(MessageType schema) throws IOException {
        FileMetaData columns = new FileMetaData(schema, Map.of(), "test");
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Util.writeFileMetaData(
                new ParquetMetadataConverter().toParquetMetadata(1, new ParquetMetadata(columns, List.of())), bytes);
        bytes.write(ByteBuffer.allocate(Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(bytes.size())
                .array());
        bytes.write(ParquetFileWriter.MAGIC);
        return upload(bytes.toByteArray(), ".parquet");
    }

    private DataFile avroFile(Schema schema) throws IOException {
        InMemoryOutputFile file = new InMemoryOutputFile();
        InternalData.write(FileFormat.AVRO, file).schema(schema).build().close();
        return upload(file.toByteArray(), ".avro");
    }

    /** A footer with a struct whose one field, "code", is of this kind, and a postscript with the footer's length. */
    private DataFile orcFile(String kind) {
        return upload(HexFormat.of().parseHex("220b080c1201011a04636f6465" + "220208" + kind + "0811" + "02"), ".orc");
    }

    private DataFile upload(byte[] bytes, String suffix) {
        String path = "data/" + UUID.randomUUID() + suffix;
        lake.store.put(TablePaths.key(table.id(), path), bytes);
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(TablePaths.uri(table.id(), path))
                .withFileSizeInBytes(bytes.length)
                .withRecordCount(1)
                .build();
    }
}
