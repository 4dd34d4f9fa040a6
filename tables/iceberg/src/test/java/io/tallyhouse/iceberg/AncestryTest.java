package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An engine's job checks for conflicts by walking parents. It must not land on a data file whose deletes have changed. */
class AncestryTest {
    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of("history.expire.max-snapshots-to-keep", "5"));

    @ParameterizedTest
    @ValueSource(strings = {"restore", "restore of a tag", "commit"})
    void aRewriteThatAppliedADeleteCannotLandAfterItWasTakenBack(String how) {
        DataFile file = lake.append(table, 0);
        lake.engine(table).manageSnapshots().createTag("before", 1).commit();
        DeleteFile deletes = deleteFrom(file);
        if (how.endsWith("tag")) {
            expireAll();
        }
        RewriteFiles rewrite = rewriteOf(file);
        if (how.equals("commit")) {
            lake.commit(table, Operation.DELETE, List.of(), List.of(deletes));
        } else {
            restore(1);
        }

        assertThatThrownBy(rewrite::commit).hasMessageContaining("found new position delete");
        rewriteOf(file).commit();
    }

    @Test
    void aRewriteThatSawNoDeleteCannotLandAfterOneCameBack() {
        DataFile file = lake.append(table, 0);
        deleteFrom(file);
        restore(1);
        RewriteFiles rewrite = rewriteOf(file);
        restore(2);

        assertThatThrownBy(rewrite::commit).hasMessageContaining("found new position delete");
    }

    @Test
    void aRewriteThatAppliedADeleteCannotLandOnItsFileOnceThatIsRestored() {
        DataFile file = lake.append(table, 0);
        DeleteFile deletes = deleteFrom(file);
        RewriteFiles rewrite = rewriteOf(file);
        lake.commit(table, Operation.REPLACE, List.of(lake.dataFile(table, 0)), List.of(file, deletes));
        restore(1);

        assertThatThrownBy(rewrite::commit).hasMessageContaining("found new position delete");
        rewriteOf(file).commit();
    }

    @ParameterizedTest
    @ValueSource(strings = {"file", "partition", "keys", "table"})
    void aJobThatDropsADanglingDeleteCannotLandOnceItsDataFileIsRestored(String scope) {
        DataFile file = lake.append(table, 0);
        DeleteFile deletes = deleteFrom(file, scope);
        lake.commit(table, Operation.DELETE, List.of(), List.of(file));
        RewriteFiles tidying = lake.engine(table).newRewrite().deleteFile(deletes);
        restore(2);

        assertThatThrownBy(tidying::commit).hasMessageContaining("drops deletes");
        restore(3);
        lake.engine(table).newRewrite().deleteFile(deletes).commit();
    }

    @ParameterizedTest
    @ValueSource(strings = {"file", "partition", "keys"})
    void norOnceThatRestoreHasExpired(String scope) {
        DataFile file = lake.dataFile(table, 0);
        lake.engine(table).newAppend().appendFile(file).commit();
        DeleteFile deletes = deleteFrom(file, scope);
        lake.commit(table, Operation.DELETE, List.of(), List.of(file));
        RewriteFiles tidying = lake.engine(table).newRewrite().deleteFile(deletes);
        restore(2);
        expireAll();

        assertThatThrownBy(tidying::commit).hasMessageContaining("drops deletes");
    }

    @Test
    void aPartitionsDeleteFileCanBeDroppedLongAfterAnEngineAppliedIt() {
        DataFile file = lake.append(table, 0);
        DeleteFile deletes = deleteFrom(file, "partition");
        rewriteOf(file).commit();
        expireAll();

        lake.engine(table).newRewrite().deleteFile(deletes).commit();
        assertThat(lake.catalog.tables().head(table).getTotals().getDeleteFiles())
                .isZero();
    }

    @Test
    void aRewriteThatWritesNoFileCannotLandOnARestoredOne() {
        DataFile file = lake.append(table, 0);
        DeleteFile deletes = deleteFrom(file);
        RewriteFiles rewrite =
                lake.engine(table).newRewrite().validateFromSnapshot(2).deleteFile(file);
        lake.commit(table, Operation.REPLACE, List.of(), List.of(file, deletes));
        restore(1);

        assertThatThrownBy(rewrite::commit).hasMessageContaining("found new delete");
    }

    @Test
    void anUpdateUnderSnapshotIsolationCannotLandOnAFileThatWasCompactedAndThenRestored() {
        DataFile file = lake.append(table, 0);
        DeleteFile deletes = deleteFrom(file);
        OverwriteFiles update = updateOf(file);
        lake.commit(table, Operation.REPLACE, List.of(lake.dataFile(table, 0)), List.of(file, deletes));
        restore(1);

        assertThatThrownBy(update::commit).hasMessageContaining("found new delete");
    }

    @Test
    void aJobThatRewritesDeleteFilesMustKeepThoseOfARestoredFile() {
        DataFile file = lake.append(table, 0);
        DataFile other = lake.append(table, 3);
        DeleteFile ofBoth = lake.deleteFile(table, file)
                .ofPositionDeletes()
                .withRecordCount(3)
                .build();
        lake.commit(table, Operation.DELETE, List.of(ofBoth), List.of());
        lake.commit(table, Operation.DELETE, List.of(), List.of(file));
        RewriteFiles stale =
                lake.engine(table).newRewrite().deleteFile(ofBoth).addFile(deletesOf(other, "partition"), 3);
        restore(3);

        assertThatThrownBy(stale::commit).hasMessageContaining("drops deletes");
        lake.engine(table)
                .newRewrite()
                .deleteFile(ofBoth)
                .addFile(deletesOf(file, "file"), 3)
                .addFile(deletesOf(other, "file"), 3)
                .commit();
    }

    @ParameterizedTest
    @ValueSource(strings = {"file", "partition", "keys", "table"})
    void anOverwriteThatAppliedADeleteCannotLandAfterACommitTookItBack(String scope) {
        DataFile file = lake.append(table, 0);
        DeleteFile deletes = deleteFrom(file, scope);
        OverwriteFiles update = updateOf(file);
        lake.commit(table, Operation.DELETE, List.of(), List.of(deletes));
        lake.append(table, 1);

        assertThatThrownBy(update::commit).hasMessageContaining("found new delete");
        updateOf(file).commit();
    }

    @Test
    void aRewriteThatOutlivedItsHoldCannotUndoARestoreEither() {
        DataFile file = lake.append(table, 0);
        lake.engine(table).manageSnapshots().createTag("before", 1).commit();
        DeleteFile deletes = deleteFrom(file);
        RewriteFiles rewrite = rewriteOf(file);
        lake.commit(table, Operation.REPLACE, List.of(lake.dataFile(table, 0)), List.of(file, deletes));
        IntStream.range(0, 4).forEach(_ -> lake.append(table, 1));
        lake.collectAfter(Duration.ofDays(2), table);
        lake.engine(table)
                .updateProperties()
                .remove("history.expire.max-snapshots-to-keep")
                .commit();
        restore(1);

        assertThatThrownBy(rewrite::commit).hasMessageContaining("found new position delete");
    }

    @Test
    void anEqualityDeleteThatAMoveToAnotherSpecOvertookIsRefused() {
        DataFile file = lake.append(table, 0);
        lake.engine(table).updateSpec().removeField("day").commit();
        RowDelta unchecked = lake.engine(table).newRowDelta().addDeletes(deletesOf(file, "keys"));
        RowDelta checked = lake.engine(table)
                .newRowDelta()
                .addDeletes(deletesOf(file, "keys"))
                .validateFromSnapshot(1)
                .validateDataFilesExist(List.of(file.location()));
        lake.commit(table, Operation.OVERWRITE, List.of(lake.dataFile(table, 0)), List.of(file));

        assertThatThrownBy(checked::commit).hasMessageContaining("missing data files");
        assertThatThrownBy(unchecked::commit).hasMessageContaining("moved");
    }

    /** These files have no rows to search. */
    @Test
    void aWriterThatReadBeforeTheMoveAndWroteAfterItIsRefusedThereToo() {
        DataFile file = lake.append(table, 0);
        lake.append(table, 0);
        lake.engine(table).updateSpec().removeField("day").commit();
        RowDelta delete = lake.engine(table).newRowDelta();
        lake.commit(table, Operation.OVERWRITE, List.of(lake.dataFile(table, 0)), List.of(file));
        lake.memory.advance(Duration.ofSeconds(1));
        delete.addDeletes(deletesOf(file, "keys"));

        assertThatThrownBy(delete::commit).hasMessageContaining("moved").hasMessageContaining("unreadable");
    }

    @Test
    void soIsOneWhoseCommitAlsoReachesThoseFilesForItMayHaveOtherKeys() {
        DataFile file = lake.append(table, 0);
        lake.engine(table).updateSpec().removeField("day").commit();
        DataFile moved = lake.dataFile(table, 0);
        RowDelta both = lake.engine(table)
                .newRowDelta()
                .addDeletes(deletesOf(file, "keys"))
                .addDeletes(deletesOf(moved, "keys"));
        lake.commit(table, Operation.OVERWRITE, List.of(moved), List.of(file));

        assertThatThrownBy(both::commit).hasMessageContaining("write the delete for an unpartitioned spec");
        lake.engine(table).newRowDelta().addDeletes(deletesOf(moved, "keys")).commit();

        assertThat(MemoryLake.tasks(lake.engine(table).newScan()))
                .singleElement()
                .satisfies(task -> assertThat(task.deletes()).hasSize(1));
    }

    @Test
    void aDeleteNeedsNoSearchOfAppendedFilesOrOnceAllHaveBeenRewritten() {
        DataFile moved = lake.append(table, 0);
        DataFile staying = lake.append(table, 0);
        lake.engine(table).updateSpec().addField(Expressions.bucket("id", 1)).commit();
        DataFile copy = lake.dataFile(table, 0);
        lake.commit(table, Operation.OVERWRITE, List.of(copy), List.of(moved));
        lake.engine(table).newRowDelta().addDeletes(deletesOf(copy, "keys")).commit();

        expireAll();
        RowDelta inDoubt = lake.engine(table).newRowDelta().addDeletes(deletesOf(copy, "keys"));
        assertThatThrownBy(inDoubt::commit).hasMessageContaining("moved to partition spec 0");

        lake.commit(table, Operation.OVERWRITE, List.of(lake.dataFile(table, 0)), List.of(staying));
        lake.engine(table).newRowDelta().addDeletes(deletesOf(copy, "keys")).commit();
    }

    /** PyIceberg overwrites with a delete and an append. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true"})
    void anAppendHoldsMovedRowsIfItsCommitAlsoRemovedSome(boolean deletesFirst, boolean hasTheDeleteExpired) {
        DataFile file = lake.append(table, 0);
        lake.engine(table).updateSpec().removeField("day").commit();
        lake.memory.advance(Duration.ofSeconds(1));
        Transaction overwrite = lake.engine(table).newTransaction();
        List<Runnable> steps = List.of(
                () -> overwrite.newDelete().deleteFile(file).commit(),
                () -> overwrite.newAppend().appendFile(lake.dataFile(table, 0)).commit());
        (deletesFirst ? steps : steps.reversed()).forEach(Runnable::run);
        overwrite.commitTransaction();
        if (hasTheDeleteExpired) {
            IntStream.range(0, 4).forEach(id -> lake.append(table, id));
            lake.collectAfter(Duration.ofDays(2), table);
            assertThat(SnapshotUtil.oldestAncestor(lake.engine(table)).sequenceNumber())
                    .isEqualTo(3);
        }

        RowDelta delete = lake.engine(table).newRowDelta().addDeletes(deletesOf(file, "keys"));
        assertThatThrownBy(delete::commit).hasMessageContaining("moved");
    }

    @Test
    void soDoesAnOverwriteThatHasAStreamingWritersKeys() {
        DataFile file = lake.append(table, 0);
        lake.engine(table).updateSpec().removeField("day").commit();
        lake.engine(table)
                .newReplacePartitions()
                .addFile(lake.dataFile(table, 0))
                .set("flink.job-id", "job")
                .set("flink.operator-id", "sink")
                .set("flink.max-committed-checkpoint-id", "1")
                .commit();

        RowDelta delete = lake.engine(table).newRowDelta().addDeletes(deletesOf(file, "keys"));
        assertThatThrownBy(delete::commit).hasMessageContaining("moved");
    }

    @Test
    void aRowMovesTooIfItIsDeletedByKeyAndWrittenInAnotherSpec() {
        DataFile file = lake.append(table, 0);
        lake.engine(table).updateSpec().removeField("day").commit();
        lake.commit(table, Operation.OVERWRITE, List.of(deletesOf(file, "keys"), lake.dataFile(table, 0)), List.of());

        RowDelta delete = lake.engine(table).newRowDelta().addDeletes(deletesOf(file, "keys"));
        assertThatThrownBy(delete::commit).hasMessageContaining("moved");
    }

    @Test
    void theSearchListsNoFileOfTheDeletesOwnSpec() {
        DataFile first = lake.append(table, 0);
        deleteFrom(first);
        lake.engine(table).updateSpec().addField(Expressions.bucket("id", 1)).commit();
        DataFile second = lake.append(table, 0);
        lake.engine(table)
                .updateSpec()
                .removeField("day")
                .removeField("id_bucket_1")
                .commit();
        DataFile unpartitioned = lake.append(table, 0);

        assertThat(specsOutside(first.specId())).containsExactlyInAnyOrder(second.specId(), unpartitioned.specId());
        assertThat(specsOutside(second.specId())).containsExactlyInAnyOrder(first.specId(), unpartitioned.specId());
    }

    @Test
    void norOnceTheRecordOfThatRemovalHasExpired() {
        DataFile file = lake.append(table, 0);
        DeleteFile deletes = deleteFrom(file);
        OverwriteFiles update = updateOf(file);
        lake.commit(table, Operation.DELETE, List.of(), List.of(deletes));
        IntStream.range(0, 4).forEach(_ -> lake.append(table, 1));
        lake.collectAfter(Duration.ofDays(2), table);

        assertThatThrownBy(update::commit).hasMessageContaining("Cannot determine history");
    }

    /** Spark's DELETE copies a file's earlier deletes into its own, and looks only for removed data files. */
    @Test
    void aDeleteThatCopiedAnEarlierOneCannotLandAfterThatWasTakenBack() {
        DataFile file = lake.append(table, 0);
        DeleteFile earlier = deleteFrom(file);
        RowDelta delete = deleteThatCopies(earlier, file);
        restore(1);

        assertThatThrownBy(delete::commit).hasMessageContaining("missing data files");
    }

    @Test
    void norAfterACommitThatIsCalledADeleteTookItBack() {
        DataFile file = lake.append(table, 0);
        DeleteFile earlier = deleteFrom(file);
        RowDelta delete = deleteThatCopies(earlier, file);
        lake.commit(table, Operation.DELETE, List.of(), List.of(earlier));

        assertThatThrownBy(delete::commit).hasMessageContaining("missing data files");
    }

    @Test
    void norAfterAnEngineTookItBack() {
        DataFile file = lake.append(table, 0);
        DeleteFile earlier = deleteFrom(file);
        RowDelta delete = deleteThatCopies(earlier, file);
        lake.engine(table).newRowDelta().removeDeletes(earlier).commit();

        assertThatThrownBy(delete::commit).hasMessageContaining("missing data files");
    }

    @Test
    void norAfterItsFileWasDeletedWholeAndRestored() {
        DataFile file = lake.append(table, 0);
        DeleteFile earlier = deleteFrom(file);
        RowDelta delete = deleteThatCopies(earlier, file);
        lake.commit(table, Operation.DELETE, List.of(), List.of(file));
        restore(1);

        assertThatThrownBy(delete::commit).hasMessageContaining("missing data files");
    }

    @ParameterizedTest
    @CsvSource({"file,false", "partition,false", "keys,false", "table,false", "file,true"})
    void aTransactionWhoseRewriteDoesNotSayWhatItReadLandsOnlyIfItBeganAfterTheRestore(String scope, boolean isOfTag) {
        DataFile file = lake.append(table, 0);
        lake.engine(table).manageSnapshots().createTag("before", 1).commit();
        DeleteFile deletes = deleteFrom(file, scope);
        if (isOfTag) {
            expireAll();
        }
        Transaction stale = appendAndRewrite(file);
        lake.commit(table, Operation.REPLACE, List.of(), List.of(file, deletes));
        restore(1);

        assertThatThrownBy(stale::commitTransaction).hasMessageContaining("found new delete");
        appendAndRewrite(file).commitTransaction();
    }

    @Test
    void anUpdateThatSawNoDeleteCannotLandOnceItsFileHasComeBackWithOne() {
        DataFile file = lake.append(table, 0);
        DeleteFile deletes = deleteFrom(file);
        restore(1);
        OverwriteFiles update = updateOf(file);
        lake.commit(table, Operation.DELETE, List.of(), List.of(file));
        restore(2);

        assertThatThrownBy(update::commit).hasMessageContaining("found new delete");
        assertThat(Iterables.getOnlyElement(MemoryLake.tasks(lake.engine(table).newScan()))
                        .deletes())
                .extracting(DeleteFile::location)
                .contains(deletes.location());
    }

    @Test
    void aRewriteLandsOnARestoredFileThatNeverHadDeletes() {
        DataFile file = lake.append(table, 0);
        RewriteFiles rewrite = rewriteOf(file);
        lake.commit(table, Operation.DELETE, List.of(), List.of(file));
        restore(1);

        rewrite.commit();
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).hasSize(1).doesNotContain(file.location());
    }

    @Test
    void aJobInAnotherPartitionLandsAcrossARestoreOverADelete() {
        DataFile other = lake.append(table, 1);
        deleteFrom(lake.append(table, 0));
        OverwriteFiles update = updateOf(other);
        restore(2);

        update.commit();
        Table engine = lake.engine(table);
        assertThat(engine.currentSnapshot().deleteManifests(engine.io())).isEmpty();
    }

    @Test
    void anEngineThatTidiesAConflictMarkAwayChangesNothing() {
        DataFile file = lake.append(table, 0);
        deleteFrom(file);
        restore(1);
        Table engine = lake.engine(table);
        DeleteFile mark = Iterables.getOnlyElement(
                Iterables.getOnlyElement(MemoryLake.tasks(engine.newScan())).deletes());
        assertThat(engine.io().newInputFile(mark.location()).getLength()).isEqualTo(mark.fileSizeInBytes());

        engine.newRewrite().deleteFile(mark).commit();
        assertThat(MemoryLake.tasks(engine.newScan()))
                .singleElement()
                .satisfies(task -> assertThat(task.deletes()).isEmpty());
    }

    private List<Integer> specsOutside(int specId) {
        FileScan scan = FileScan.newBuilder().setDataOutsideSpec(specId).build();
        return lake.catalog.tables().files(table, scan).getFilesList().stream()
                .map(FileEntry::getSpecId)
                .toList();
    }

    private DeleteFile deleteFrom(DataFile file) {
        return deleteFrom(file, "file");
    }

    private DeleteFile deleteFrom(DataFile file, String scope) {
        DeleteFile deletes = deletesOf(file, scope);
        lake.commit(table, Operation.DELETE, List.of(deletes), List.of());
        return deletes;
    }

    private DeleteFile deletesOf(DataFile file, String scope) {
        if (scope.equals("table")) {
            lake.engine(table).updateSpec().removeField("day").commit();
        }
        FileMetadata.Builder deletes = lake.deleteFile(table, scope.equals("table") ? lake.dataFile(table, 0) : file);
        return (switch (scope) {
                    case "file" -> deletes.ofPositionDeletes().withReferencedDataFile(file.location());
                    case "partition" -> deletes.ofPositionDeletes();
                    default -> deletes.ofEqualityDeletes(1);
                })
                .build();
    }

    private RowDelta deleteThatCopies(DeleteFile earlier, DataFile file) {
        return lake.engine(table)
                .newRowDelta()
                .validateFromSnapshot(2)
                .conflictDetectionFilter(Expressions.equal("id", 0))
                .validateDataFilesExist(List.of(file.location()))
                .removeDeletes(earlier)
                .addDeletes(deletesOf(file, "file"));
    }

    private OverwriteFiles updateOf(DataFile file) {
        Table engine = lake.engine(table);
        return engine.newOverwrite()
                .validateFromSnapshot(engine.currentSnapshot().snapshotId())
                .conflictDetectionFilter(Expressions.isNull("name"))
                .validateNoConflictingDeletes()
                .deleteFile(file)
                .addFile(lake.dataFile(table, 0));
    }

    private RewriteFiles rewriteOf(DataFile file) {
        Table engine = lake.engine(table);
        return engine.newRewrite()
                .validateFromSnapshot(engine.currentSnapshot().snapshotId())
                .dataSequenceNumber(engine.currentSnapshot().sequenceNumber())
                .deleteFile(file)
                .addFile(lake.dataFile(table, 0));
    }

    private Transaction appendAndRewrite(DataFile file) {
        Table engine = lake.engine(table);
        Transaction both = engine.newTransaction();
        both.newFastAppend().appendFile(lake.dataFile(table, 1)).commit();
        both.newRewrite()
                .validateFromSnapshot(engine.currentSnapshot().snapshotId())
                .deleteFile(file)
                .addFile(lake.dataFile(table, 0))
                .commit();
        return both;
    }

    private void restore(long snapshotId) {
        lake.catalog.commits().restore(table, snapshotId, List.of());
    }

    private void expireAll() {
        IntStream.range(0, 6).forEach(id -> lake.append(table, id));
        lake.collectAfter(Duration.ofDays(2), table);
    }
}
