package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.upgrade.Level;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.iceberg.AddedRowsScanTask;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.ChangelogScanTask;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.DeletedDataFileScanTask;
import org.apache.iceberg.ExpireSnapshots.CleanupLevel;
import org.apache.iceberg.IncrementalChangelogScan;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.Transactions;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Engines resume and list changes by walking parents, so these must not mislead them. */
class ShownHistoryTest {
    private static final String EPOCH = "spark.sql.streaming.epochId";
    private static final String QUERY = "spark.sql.streaming.queryId";

    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of("history.expire.max-snapshots-to-keep", "5"));

    @Test
    void aWindowOfTimeKeepsItsChangesAfterARestoreOverADelete() {
        DataFile file = lake.append(table, 0);
        lake.append(table, 1);
        long second = lake.engine(table).currentSnapshot().timestampMillis();
        deleteFrom(file);
        restore(1);

        assertThat(SnapshotUtil.oldestAncestorAfter(lake.engine(table), second).snapshotId())
                .isEqualTo(2);
    }

    @Test
    void anEngineExpiresOldSnapshotsAfterARestoreOverADelete() {
        deleteFrom(lake.append(table, 0));
        restore(1);
        Table engine = lake.engine(table);
        engine.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .retainLast(2)
                .cleanupLevel(CleanupLevel.NONE)
                .commit();

        assertThat(SnapshotUtil.currentAncestorIds(engine)).containsExactly(3L, 2L);
    }

    @Test
    void removingAFileWithItsDeletesKeepsTheHistoryWhole() {
        DataFile file = lake.append(table, 0);
        lake.append(table, 1);
        DeleteFile deletes = deleteFrom(file);
        lake.commit(table, Operation.OVERWRITE, List.of(lake.dataFile(table, 0)), List.of(file, deletes));

        assertThat(SnapshotUtil.currentAncestorIds(lake.engine(table))).containsExactly(4L, 3L, 2L, 1L);
    }

    @Test
    void aDeleteOfAFileWithItsDeletesIsShownAsADelete() {
        DataFile file = lake.append(table, 0);
        lake.append(table, 1);
        DeleteFile deletes = deleteFrom(file);
        lake.commit(table, Operation.DELETE, List.of(), List.of(file, deletes));

        assertThat(lake.engine(table).currentSnapshot().operation()).isEqualTo("delete");
    }

    @Test
    void butNotIfItAlsoBringsBackRowsOfAnotherFile() {
        DataFile file = lake.append(table, 0);
        DataFile other = lake.append(table, 0);
        lake.commit(table, Operation.DELETE, List.of(), List.of(file, deleteFrom(file), deleteFrom(other)));

        assertThat(lake.engine(table).currentSnapshot().operation()).isEqualTo("overwrite");
    }

    @Test
    void aDeleteOfAPartitionWithADeleteFileThatNamesNoFileIsShownAsADelete() {
        DataFile file = lake.append(table, 0);
        lake.append(table, 1);
        DeleteFile deletes = lake.deleteFile(table, file).ofPositionDeletes().build();
        lake.commit(table, Operation.DELETE, List.of(deletes), List.of());
        lake.commit(table, Operation.DELETE, List.of(), List.of(file, deletes));

        assertThat(lake.engine(table).currentSnapshot().operation()).isEqualTo("delete");
    }

    @Test
    void butNotIfAFileOfThatPartitionStays() {
        DataFile file = lake.append(table, 0);
        lake.append(table, 0);
        DeleteFile deletes = lake.deleteFile(table, file).ofPositionDeletes().build();
        lake.commit(table, Operation.DELETE, List.of(deletes), List.of());
        lake.commit(table, Operation.DELETE, List.of(), List.of(file, deletes));

        assertThat(lake.engine(table).currentSnapshot().operation()).isEqualTo("overwrite");
    }

    @Test
    void aRestoreOfTheEmptyTableUndoesEveryWritersCommits() {
        writeEpoch("job", 0);
        restore(0);

        assertThat(lastEpoch("job")).isEmpty();
    }

    @Test
    void aCommitThatARestoreBroughtBackIsRememberedPastExpiry() {
        lake.append(table, 0);
        writeEpoch("job", 1);
        restore(1);
        restore(2);
        expireAll();

        assertThat(lastEpoch("job")).contains("1");
    }

    @Test
    void aRestoreOfDataFilesAloneIsAnOrdinaryChange() throws IOException {
        lake.append(table, 0);
        lake.append(table, 1);
        restore(1);

        assertThat(changes(lake.engine(table).newIncrementalChangelogScan().fromSnapshotExclusive(2)))
                .singleElement()
                .isInstanceOf(DeletedDataFileScanTask.class);
    }

    @Test
    void soIsOneThatRevivesAFileIfNoDeletesHaveChanged() throws IOException {
        DataFile file = lake.append(table, 0);
        lake.commit(table, Operation.DELETE, List.of(), List.of(file));
        restore(1);

        assertThat(changes(lake.engine(table).newIncrementalChangelogScan().fromSnapshotExclusive(2)))
                .singleElement()
                .isInstanceOf(AddedRowsScanTask.class);
    }

    @Test
    void aStreamingWriterFindsItsLastCommitThatNoRestoreUndid() {
        writeEpoch("job", 0);
        writeEpoch("job", 1);
        restore(1);
        assertThat(lastEpoch("job")).contains("0");

        restore(2);
        assertThat(lastEpoch("job")).contains("1");
    }

    @Test
    void alsoIfThatCommitHasExpired() {
        writeEpoch("job", 0);
        expireAll();
        long first = tagHead("first");
        writeEpoch("job", 1);
        writeEpoch("late", 0);
        writeEpoch("job", 2);
        expireAll();
        long second = tagHead("second");
        writeEpoch("job", 3);
        expireAll();

        restore(first);
        assertThat(lastEpoch("job")).contains("0");
        long undone = tagHead("undone");
        writeEpoch("job", 1);
        expireAll();
        restore(second);
        assertThat(lastEpoch("job")).contains("2");
        assertThat(lastEpoch("late")).contains("0");
        restore(undone);
        assertThat(lastEpoch("job")).contains("0");
        assertThat(lastEpoch("late")).isEmpty();
    }

    @Test
    void aWriterIsRememberedHoweverLongItRests() {
        writeEpoch("job", 0);
        lake.memory.advance(Duration.ofDays(91));
        writeEpoch("other", 0);
        expireAll();

        assertThat(lastEpoch("job")).contains("0");
    }

    @Test
    void oneThatAHundredOthersHaveDisplacedStillWritesNoBatchTwice() {
        lake.append(table, 0);
        long before = tagHead("before");
        writeEpoch("job", 7);
        IntStream.range(0, 100).forEach(other -> writeEpoch("other-" + other, 0));
        long after = tagHead("after");
        expireAll();
        assertThat(lastEpoch("job")).isEmpty();

        assertThat(filesAddedBy("job", 6)).isZero();
        assertThat(filesAddedBy("job", 7)).isZero();
        assertThat(filesAddedBy("job", 8)).isOne();
        restore(before);
        assertThat(filesAddedBy("job", 7)).isOne();
        restore(after);
        assertThat(filesAddedBy("job", 7)).isZero();
    }

    @Test
    void aReplacementThatReadItsTableKeepsTheHistoryWhole() throws IOException {
        DataFile before = lake.append(table, 0);
        TableOperations operations = EngineOperations.of(lake.engine(table));
        TableMetadata base = operations.current();
        Transaction replacement = Transactions.replaceTableTransaction(
                "t",
                operations,
                base.buildReplacement(base.schema(), base.spec(), base.sortOrder(), base.location(), Map.of()));
        replacement.newAppend().appendFile(lake.dataFile(table, 0)).commit();

        replacement.commitTransaction();

        Table engine = lake.engine(table);
        assertThat(SnapshotUtil.oldestAncestorAfter(engine, 0).snapshotId()).isEqualTo(1);
        assertThat(Iterables.filter(changes(engine.newIncrementalChangelogScan()), DeletedDataFileScanTask.class))
                .map(task -> task.file().location())
                .containsExactly(before.location());
    }

    @Test
    void anUndoneCommitGetsNoStandIn() {
        writeEpoch("kept", 4);
        writeEpoch("undone", 0);
        restore(1);
        expireAll();

        assertThat(lastEpoch("kept")).contains("4");
        assertThat(lastEpoch("undone")).isEmpty();
    }

    @Test
    void aStreamingWriterFindsItsLastCommitBelowAReplacementWhereAChangelogStillBegins() throws IOException {
        writeEpoch("job", 7);
        lake.memory.advance(Duration.ofSeconds(1));
        DataFile file = lake.dataFile(table, 1);
        EngineOperations operations = EngineOperations.of(lake.engine(table));
        TableMetadata base = operations.current();
        Transaction replacement = Transactions.replaceTableTransaction(
                "t",
                operations,
                base.buildReplacement(base.schema(), base.spec(), base.sortOrder(), base.location(), Map.of()));
        replacement.newAppend().appendFile(file).commit();
        List<MetadataUpdate> updates =
                ((BaseTransaction) replacement).currentMetadata().changes();
        operations.send(UpdateRequirements.forReplaceTable(base, updates), updates);

        assertThat(lastEpoch("job")).contains("7");
        Table engine = lake.engine(table);
        assertThat(changes(engine.newIncrementalChangelogScan()))
                .singleElement()
                .isInstanceOfSatisfying(
                        AddedRowsScanTask.class,
                        task -> assertThat(task.file().location()).isEqualTo(file.location()));
        assertThat(SnapshotUtil.oldestAncestor(engine).parentId()).isNull();
        engine.newRewrite().deleteFile(file).addFile(lake.dataFile(table, 1)).commit();
        engine.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanupLevel(CleanupLevel.NONE)
                .commit();
        assertThat(lastEpoch("job")).contains("7");
    }

    @Test
    void aStandInDoesNotMakeExpiredHistoryLookWhole() {
        writeEpoch("job", 0);
        long since = lake.engine(table).currentSnapshot().timestampMillis() + 1;
        lake.memory.advance(Duration.ofSeconds(1));
        expireAll();

        assertThatThrownBy(() -> SnapshotUtil.oldestAncestorAfter(lake.engine(table), since))
                .hasMessageContaining("Cannot find snapshot older than");
    }

    @Test
    void noChangelogPassesOverRemovalsThatExpiredWithTheirParent() {
        DataFile file = lake.append(table, 0);
        lake.commit(table, Operation.OVERWRITE, List.of(lake.dataFile(table, 3)), List.of(file));
        IntStream.range(0, 4).forEach(id -> lake.append(table, id));
        lake.collectAfter(Duration.ofHours(1), table);
        Table engine = lake.engine(table);

        assertThatThrownBy(() -> changes(engine.newIncrementalChangelogScan().fromSnapshotExclusive(1)))
                .hasMessageContaining("not a parent ancestor");
        for (var filter : List.of(Expressions.alwaysTrue(), Expressions.equal("day", 0))) {
            assertThatThrownBy(
                            () -> changes(engine.newIncrementalChangelogScan().filter(filter)))
                    .hasMessageContaining("not supported in changelog scans");
        }
        assertThat(MemoryLake.paths(engine.newScan().useSnapshot(2))).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneOfAPartitionThatGotNoNewFile(boolean loadsBeforeTheExpiry) throws IOException {
        DataFile file = lake.append(table, 0);
        lake.commit(table, Operation.DELETE, List.of(), List.of(file));
        IntStream.range(0, 3).forEach(id -> lake.append(table, id));
        Table early = lake.engine(table);
        lake.append(table, 3);
        lake.collectAfter(Duration.ofHours(1), table);
        IncrementalChangelogScan changelog = loadsBeforeTheExpiry
                ? early.newIncrementalChangelogScan().fromSnapshotExclusive(1)
                : lake.engine(table).newIncrementalChangelogScan();

        assertThatThrownBy(() -> changes(changelog.filter(Expressions.equal("day", 0))))
                .hasMessageContaining("not supported in changelog scans");
        assertThat(MemoryLake.paths(early.newScan().useSnapshot(2))).isEmpty();
        assertThat(changes(early.newIncrementalChangelogScan().fromSnapshotExclusive(2)))
                .hasSize(3);
    }

    @Test
    void beforeTheUpgradeIsFinalItFailsOnAFileThatStandsInForThem() throws IOException {
        MemoryLake old = new MemoryLake();
        old.memory.groups().setLevel(Level.FIVE);
        TableRef events = old.create(Map.of("history.expire.max-snapshots-to-keep", "5"));
        DataFile file = old.append(events, 0);
        old.commit(events, Operation.OVERWRITE, List.of(old.dataFile(events, 3)), List.of(file));
        IntStream.range(0, 4).forEach(id -> old.append(events, id));
        old.collectAfter(Duration.ofHours(1), events);
        Table engine = old.engine(events);

        for (var filter : List.of(Expressions.alwaysTrue(), Expressions.equal("day", 0))) {
            assertThat(Iterables.filter(
                            changes(engine.newIncrementalChangelogScan().filter(filter)),
                            DeletedDataFileScanTask.class))
                    .isNotEmpty()
                    .allSatisfy(removal -> assertThatThrownBy(() -> engine.io()
                                    .newInputFile(removal.file().location())
                                    .newStream())
                            .isInstanceOf(NotFoundException.class));
        }
    }

    @Test
    void aTimeNeverLeadsToTheMiddleOfACommit() {
        DataFile file = lake.append(table, 0);
        lake.memory.advance(Duration.ofSeconds(1));
        Table engine = lake.engine(table);
        Transaction overwrite = engine.newTransaction();
        overwrite.newDelete().deleteFile(file).commit();
        overwrite.newAppend().appendFile(lake.dataFile(table, 1)).commit();
        overwrite.commitTransaction();

        long now = engine.currentSnapshot().timestampMillis();
        assertThat(MemoryLake.paths(engine.newScan().asOfTime(now))).hasSize(1);
        assertThat(MemoryLake.paths(engine.newScan().asOfTime(now - 1))).containsExactly(file.location());
    }

    private DeleteFile deleteFrom(DataFile file) {
        DeleteFile deletes = lake.deleteFile(table, file)
                .ofPositionDeletes()
                .withReferencedDataFile(file.location())
                .build();
        lake.commit(table, Operation.DELETE, List.of(deletes), List.of());
        return deletes;
    }

    private void restore(long snapshotId) {
        lake.catalog.commits().restore(table, snapshotId, List.of());
    }

    private long tagHead(String name) {
        Table engine = lake.engine(table);
        engine.manageSnapshots()
                .createTag(name, engine.currentSnapshot().snapshotId())
                .commit();
        return lake.head(table);
    }

    private void expireAll() {
        IntStream.range(0, 6).forEach(id -> lake.append(table, id));
        lake.collectAfter(Duration.ofDays(2), table);
    }

    private void writeEpoch(String query, int epoch) {
        lake.engine(table)
                .newAppend()
                .appendFile(lake.dataFile(table, epoch))
                .set(QUERY, query)
                .set(EPOCH, Integer.toString(epoch))
                .commit();
    }

    private int filesAddedBy(String query, int epoch) {
        int before = MemoryLake.paths(lake.engine(table).newScan()).size();
        writeEpoch(query, epoch);
        return MemoryLake.paths(lake.engine(table).newScan()).size() - before;
    }

    private Optional<String> lastEpoch(String query) {
        return Streams.stream(SnapshotUtil.currentAncestors(lake.engine(table)))
                .filter(snapshot -> Objects.equals(query, snapshot.summary().get(QUERY)))
                .map(snapshot -> snapshot.summary().get(EPOCH))
                .findFirst();
    }

    private static List<ChangelogScanTask> changes(IncrementalChangelogScan scan) throws IOException {
        try (CloseableIterable<ChangelogScanTask> tasks = scan.planFiles()) {
            return ImmutableList.copyOf(tasks);
        }
    }
}
