package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.tallyhouse.iceberg.commit.CommitRequest;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EngineCommitTest {
    private final MemoryLake lake = new MemoryLake();
    private final TableRef table =
            lake.create(Map.of("commit.retry.num-retries", "1", "commit.retry.min-wait-ms", "1"));
    private final DataFile first = lake.append(table, 0);
    private final Table engine = lake.engine(table);

    @Test
    void severalSnapshotsLandTogetherUnderTheEnginesIds() {
        DataFile passing = lake.dataFile(table, 1);
        DeleteFile deletes = lake.deleteFile(table, first)
                .ofPositionDeletes()
                .withReferencedDataFile(first.location())
                .build();
        Transaction transaction = engine.newTransaction();
        transaction.updateSchema().addColumn("extra", Types.StringType.get()).commit();
        transaction.newFastAppend().appendFile(passing).commit();
        transaction.newRowDelta().addDeletes(deletes).commit();
        transaction.newDelete().deleteFile(passing).commit();
        long lastId = transaction.table().currentSnapshot().snapshotId();
        transaction
                .manageSnapshots()
                .createTag("done", lastId)
                .setMinSnapshotsToKeep("main", 5)
                .commit();
        transaction.commitTransaction();

        assertThat(lake.head(table)).isEqualTo(4);
        assertThat(engine.refs().get("done"))
                .isEqualTo(SnapshotRef.tagBuilder(lastId).build());
        assertThat(engine.refs().get("main").minSnapshotsToKeep()).isEqualTo(5);
        assertThat(engine.currentSnapshot().schemaId()).isEqualTo(1);
        assertThat(MemoryLake.tasks(engine.newScan()))
                .singleElement()
                .satisfies(task -> assertThat(task.deletes())
                        .extracting(DeleteFile::location)
                        .containsExactly(deletes.location()));
        assertThat(MemoryLake.paths(engine.newIncrementalAppendScan().fromSnapshotExclusive(1)))
                .containsExactly(passing.location());
    }

    @Test
    void aPartitionOfAFixedIsImportedAndRenderedAsValidAvro() throws IOException {
        Schema schema = new Schema(Types.NestedField.optional(1, "code", Types.FixedType.ofLength(2)));
        PartitionSpec spec = PartitionSpec.builderFor(schema).identity("code").build();
        TableRef coded = lake.memory.createTable(schema, spec, Map.of());
        ByteBuffer code = ByteBuffer.wrap(new byte[] {0x7f, 0});
        PartitionData partition = new PartitionData(spec.partitionType());
        partition.set(0, code.duplicate());
        lake.engine(coded)
                .newAppend()
                .appendFile(DataFiles.builder(spec)
                        .withPath(lake.upload(coded, "data/coded.parquet"))
                        .withPartition(partition)
                        .withFileSizeInBytes(1)
                        .withRecordCount(1)
                        .build())
                .commit();

        Table loaded = lake.engine(coded);
        assertThat(MemoryLake.tasks(loaded.newScan()).getFirst().partition().get(0, ByteBuffer.class))
                .isEqualTo(code);
        String manifest =
                loaded.currentSnapshot().dataManifests(loaded.io()).getFirst().path();
        try (var plain = new DataFileStream<GenericRecord>(
                loaded.io().newInputFile(manifest).newStream(), new GenericDatumReader<>())) {
            GenericRecord file = (GenericRecord) plain.next().get("data_file");
            assertThat(((GenericRecord) file.get("partition")).get(0)).isEqualTo(code);
        }
    }

    @Test
    void oneBadFileKeepsTheWholeRequestOut() {
        Transaction transaction = engine.newTransaction();
        transaction.updateProperties().set("owner", "sales").commit();
        transaction.newAppend().appendFile(lake.dataFile(table, 1)).commit();
        transaction
                .newAppend()
                .appendFile(copyOfFirst()
                        .withPath(table.id().location() + "/data/absent.parquet")
                        .build())
                .commit();

        assertThatThrownBy(transaction::commitTransaction).hasMessageContaining("absent.parquet");
        assertThat(lake.head(table)).isEqualTo(1);
        assertThat(lake.engine(table).properties()).doesNotContainKey("owner");
    }

    @Test
    void filesGetTheChecksOfANativeCommit() {
        String elsewhere = lake.upload(lake.create(Map.of()), "data/theirs.parquet");
        assertRefused(copyOfFirst().withPath(elsewhere).build(), "outside the table's location");
        assertRefused(
                copyOfFirst()
                        .withPath(table.id().location() + "/data/./0.parquet")
                        .build(),
                "not plain");
        assertRefused(
                copyOfFirst()
                        .withPath(lake.upload(table, "data/small.parquet"))
                        .withFileSizeInBytes(9)
                        .build(),
                "small.parquet");
        assertRefused(first, "already");
    }

    @Test
    void aManifestListMustBeTheTablesOwnAndWhole() {
        Table other = lake.engine(lake.create(Map.of()));
        assertRefused(
                snapshot(2, 1L, other.location() + "/metadata/list.avro"),
                Failure.INVALID,
                "outside the table's location");
        assertRefused(snapshot(2, 1L, engine.location() + "/metadata/absent.avro"), Failure.INVALID, "does not exist");
        assertRefused(snapshot(2, 1L, lake.upload(table, "metadata/junk.avro")), Failure.INVALID, "not Avro");
    }

    @Test
    void aStaleSnapshotIsAConflictEvenWithoutAParentOrARequirement() {
        String list =
                engine.newAppend().appendFile(lake.dataFile(table, 1)).apply().manifestListLocation();
        lake.append(table, 2);

        assertRefused(snapshot(2, 1L, list), Failure.CONFLICT, "main has changed");
        assertRefused(snapshot(2, null, list), Failure.CONFLICT, "main has changed");
        assertRefused(snapshot(3, 1L, list), Failure.CONFLICT, "main has changed");
    }

    @Test
    void anOverwriteSeesANativeAppendThatWasNeverRendered() {
        OverwriteFiles overwrite = engine.newOverwrite()
                .overwriteByRowFilter(Expressions.equal("day", 0))
                .addFile(lake.dataFile(table, 3))
                .validateFromSnapshot(1)
                .validateNoConflictingData();
        DataFile conflicting = lake.append(table, 6);
        lake.append(table, 1);

        assertThatThrownBy(overwrite::commit)
                .isInstanceOf(ValidationException.class)
                .hasMessageContaining(conflicting.location());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLongRewriteLandsOnlyIfItsHistoryIsKept(boolean kept) {
        engine.updateProperties()
                .set("history.expire.max-snapshots-to-keep", kept ? "100" : "10")
                .commit();
        RewriteFiles rewrite =
                engine.newRewrite().validateFromSnapshot(1).deleteFile(first).addFile(lake.dataFile(table, 0));
        IntStream.range(0, 50).forEach(id -> lake.append(table, id));
        lake.collectAfter(Duration.ofHours(12), table);

        if (kept) {
            rewrite.commit();
        } else {
            assertThatThrownBy(rewrite::commit)
                    .isInstanceOf(ValidationException.class)
                    .hasMessageContaining("Cannot determine history");
        }
        List<String> paths = MemoryLake.paths(lake.engine(table).newScan());
        assertThat(paths).hasSize(51);
        assertThat(paths.contains(first.location())).isNotEqualTo(kept);
    }

    @Test
    void aResendIsRecognisedByItsSnapshotAfterItsFilesAreGone() {
        DataFile file = lake.dataFile(table, 1);
        engine.newAppend().appendFile(file).commit();
        CommitRequest request = EngineOperations.of(engine).lastRequest();
        lake.commit(table, Operation.REPLACE, List.of(lake.dataFile(table, 1)), List.of(file));
        lake.store.deleteAll(
                Lists.transform(lake.store.list(table.id().keyPrefix() + "metadata/", "", 10), StoredObject::version));

        lake.newNode().committer().commit(table, request);

        assertThat(lake.head(table)).isEqualTo(3);
        assertThat(MemoryLake.paths(lake.engine(table)
                        .newScan()
                        .useSnapshot(engine.currentSnapshot().snapshotId())))
                .contains(file.location());
    }

    @Test
    void mergedAndRewrittenManifestsChangeOnlyWhatDiffers() {
        engine.updateProperties().set("commit.manifest.min-count-to-merge", "2").commit();
        lake.append(table, 1);
        engine.newAppend().appendFile(lake.dataFile(table, 2)).commit();
        assertThat(engine.currentSnapshot().summary())
                .containsEntry("added-data-files", "1")
                .containsEntry("total-data-files", "3");

        engine.rewriteManifests().clusterBy(file -> "all").commit();
        assertThat(engine.currentSnapshot().summary()).doesNotContainKeys("added-data-files", "deleted-data-files");
        assertThat(MemoryLake.paths(engine.newScan())).hasSize(3);
    }

    @Test
    void branchesRollbacksAndOtherFormatsAreRefusedByName() {
        lake.append(table, 1);
        engine.refresh();
        Supplier<AppendFiles> append = () -> engine.newAppend().appendFile(lake.dataFile(table, 2));

        assertThatThrownBy(() -> append.get().toBranch("audit").commit())
                .hasMessageContaining("branches are not supported");
        assertThatThrownBy(() -> append.get().stageOnly().commit())
                .hasMessageContaining("staged snapshots are not supported");
        assertThatThrownBy(() -> engine.manageSnapshots().rollbackTo(1).commit())
                .hasMessageContaining("restore");
        assertThatThrownBy(() ->
                        engine.updateProperties().set("format-version", "3").commit())
                .hasMessageContaining("format version 3");
        assertThatThrownBy(
                        () -> engine.updateLocation().setLocation("s3://mine/t").commit())
                .hasMessageContaining("chosen location");
        assertThatThrownBy(() -> engine.updateProperties()
                        .set("write.data.path", "s3://mine")
                        .commit())
                .hasMessageContaining("chosen location");
        assertThat(lake.head(table)).isEqualTo(2);
    }

    private DataFiles.Builder copyOfFirst() {
        return DataFiles.builder(engine.spec()).copy(first);
    }

    private void assertRefused(DataFile file, String cause) {
        assertThatThrownBy(() -> engine.newFastAppend().appendFile(file).commit())
                .hasMessageContaining(cause);
        assertThat(lake.head(table)).isEqualTo(1);
    }

    private void assertRefused(Snapshot snapshot, Failure failure, String cause) {
        List<MetadataUpdate> updates = TableMetadata.buildFrom(
                        EngineOperations.of(engine).current())
                .setBranchSnapshot(snapshot, SnapshotRef.MAIN_BRANCH)
                .build()
                .changes();
        assertThatThrownBy(() -> EngineOperations.of(engine).send(List.of(), updates))
                .hasMessageContaining(cause)
                .extracting("failure")
                .isEqualTo(failure);
    }

    private Snapshot snapshot(long sequenceNumber, Long parentId, String list) {
        return SnapshotParser.fromJson("""
                {"snapshot-id": 7777777777777, "sequence-number": %d, %s "timestamp-ms": %d,
                 "summary": {"operation": "append"}, "manifest-list": "%s"}""".formatted(
                        sequenceNumber,
                        parentId == null ? "" : "\"parent-snapshot-id\": " + parentId + ",",
                        engine.currentSnapshot().timestampMillis(),
                        list));
    }
}
