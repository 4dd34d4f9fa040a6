package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.tallyhouse.iceberg.compat.SparkGuards;
import io.tallyhouse.iceberg.metadata.ListedSnapshot;
import io.tallyhouse.iceberg.metadata.MetadataText;
import io.tallyhouse.iceberg.metadata.SnapshotIds;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.iceberg.metadata.TableVersion;
import io.tallyhouse.iceberg.metadata.WriterKeys;
import io.tallyhouse.iceberg.metadata.WrittenBlocks;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.Summaries;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.apache.iceberg.AddedRowsScanTask;
import org.apache.iceberg.ChangelogScanTask;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.DeletedDataFileScanTask;
import org.apache.iceberg.ExpireSnapshots.CleanupLevel;
import org.apache.iceberg.IncrementalChangelogScan;
import org.apache.iceberg.ManageSnapshots;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.Transactions;
import org.apache.iceberg.exceptions.NotFoundException;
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
        TableOperations operations = EngineOperations.of(lake.engine(table));
        TableMetadata base = operations.current();
        Transaction replacement = Transactions.replaceTableTransaction(
                "t",
                operations,
                base.buildReplacement(base.schema(), base.spec(), base.sortOrder(), base.location(), Map.of()));
        replacement.newAppend().appendFile(file).commit();
        replacement.commitTransaction();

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
    void noChangelogPassesOverRemovalsThatExpiredWithTheirParent() throws IOException {
        DataFile file = lake.append(table, 0);
        lake.commit(table, Operation.OVERWRITE, List.of(lake.dataFile(table, 3)), List.of(file));
        IntStream.range(0, 4).forEach(id -> lake.append(table, id));
        lake.collectAfter(Duration.ofHours(1), table);
        Table engine = lake.engine(table);

        assertThatThrownBy(() -> changes(engine.newIncrementalChangelogScan().fromSnapshotExclusive(1)))
                .hasMessageContaining("not a parent ancestor");
        DeletedDataFileScanTask removal = Iterables.getOnlyElement(
                Iterables.filter(changes(engine.newIncrementalChangelogScan()), DeletedDataFileScanTask.class));
        assertThatThrownBy(() ->
                        engine.io().newInputFile(removal.file().location()).newStream())
                .isInstanceOf(NotFoundException.class);
        assertThat(MemoryLake.paths(engine.newScan().useSnapshot(2))).hasSize(1);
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

    @ParameterizedTest
    @ValueSource(ints = {50, 100, 200, 300})
    void cachedHistoryIsTheSameAsFromTheCatalogsSnapshots(int retained) throws IOException {
        Random random = new Random(retained);
        TableRef busy = lake.create(Map.of("history.expire.max-snapshots-to-keep", Integer.toString(retained)));
        List<IcebergService> nodes = List.of(lake.node, lake.node, lake.newNode());
        commitRandomly(busy, random);
        int compressed = 0;
        for (int step = 0; step < 150; step++) {
            changeRandomly(busy, random);
            TableListing listing =
                    pick(nodes, random).loader().load(busy).with(pick(List.of(SparkGuards.values()), random));
            TableListing expected = readAfresh(busy, listing);
            MetadataText all = written(listing::writeMetadata);

            assertThat(listing.metadataJson())
                    .isEqualTo(expected.metadataJson())
                    .isEqualTo(unpacked(all));
            assertThat(unpacked(written(listing::writeReferencedMetadata)))
                    .isEqualTo(unpacked(written(expected::writeReferencedMetadata)));
            assertShowsTheCatalogsSnapshots(busy, listing);
            compressed += all.isGzip() ? 1 : 0;
        }
        assertThat(compressed).isGreaterThan(30);
    }

    @Test
    void aLongHistoryIsSentInAFractionOfItsSizeEvenAfterAnOlderVersionWasRead() {
        TableRef busy = lake.create(Map.of());
        for (int id = 1; id <= 1000; id++) {
            lake.append(busy, id);
            lake.node.loader().load(busy);
            if (id % 16 == 0) {
                readMetadataFile(busy, new TableVersion(id - 5, 1, 1));
            }
        }
        TableListing listing = lake.node.loader().load(busy);

        assertThat(written(listing::writeMetadata).finish().size())
                .isLessThan(listing.metadataJson().length() / 6);
    }

    private void changeRandomly(TableRef busy, Random random) {
        TableListing now = lake.node.loader().load(busy);
        ListedSnapshot any = pick(now.line(), random);
        String tag = "tag" + random.nextInt(6);
        switch (random.nextInt(10)) {
            case 0 -> lake.catalog.commits().restore(busy, any.id(), List.of());
            case 1 -> lake.collectAfter(Duration.ofHours(1), busy);
            case 2 -> {
                ManageSnapshots refs = lake.engine(busy).manageSnapshots();
                (now.ref(tag).isPresent() ? refs.removeTag(tag) : refs.createTag(tag, any.shownId())).commit();
            }
            case 3 ->
                readMetadataFile(
                        busy,
                        new TableVersion(
                                any.id(),
                                now.definition().getVersion(),
                                now.version().floor()));
            default -> IntStream.range(0, random.nextInt(20)).forEach(_ -> commitRandomly(busy, random));
        }
    }

    private void commitRandomly(TableRef busy, Random random) {
        Commit.Builder commit = Commit.newBuilder().setBaseSnapshotId(lake.head(busy));
        do {
            SnapshotDraft.Builder draft = commit.addSnapshotsBuilder()
                    .setAlias(random.nextBoolean() ? 0 : random.nextLong(SnapshotIds.MIN_ALIAS, Long.MAX_VALUE))
                    .putSummary(
                            "note",
                            pick(List.of("", "é表😀", ".avro\"},\n"), random)
                                    .repeat(random.nextInt(40) == 0 ? 4000 : 1));
            if (random.nextInt(30) == 0) {
                draft.putSummary(QUERY, "job" + random.nextInt(3));
                draft.setWriterId(WriterKeys.writerId(draft.getSummaryMap()));
            }
        } while (random.nextInt(4) == 0);
        lake.memory.advance(Duration.ofMillis(random.nextInt(4)));
        lake.catalog.commits().commit(busy, commit.build());
    }

    private void readMetadataFile(TableRef busy, TableVersion version) {
        new EngineFileIO(lake.node.renderedObjects(), lake.store, busy.id(), "")
                .newInputFile(TablePaths.uri(busy.id(), version.path()))
                .getLength();
    }

    private TableListing readAfresh(TableRef busy, TableListing listing) {
        UnaryOperator<ListedSnapshot> afresh =
                snapshot -> ListedSnapshot.of(lake.catalog.tables().snapshot(busy, snapshot.id()));
        return new TableListing(
                busy.id(),
                listing.definition(),
                listing.line().stream().map(afresh).toList(),
                listing.tagged().stream().map(afresh).toList(),
                new WrittenBlocks(),
                listing.writerMarkers(),
                listing.schemas(),
                listing.specs(),
                listing.sortOrders(),
                listing.nameMapping(),
                listing.guards());
    }

    private static MetadataText written(Consumer<MetadataText> writer) {
        MetadataText text = new MetadataText(true);
        writer.accept(text);
        return text;
    }

    private static String unpacked(MetadataText text) throws IOException {
        InputStream sent = text.finish().newInput();
        return new String((text.isGzip() ? new GZIPInputStream(sent) : sent).readAllBytes(), StandardCharsets.UTF_8);
    }

    /** Iceberg's parser reads the one side, and generated code the other. A restore may hide a writer's key. */
    private void assertShowsTheCatalogsSnapshots(TableRef busy, TableListing listing) {
        TableMetadata metadata = TableMetadataParser.fromJson(listing.metadataJson());
        for (var stored : lake.catalog.tables().snapshots(busy, 0, 0)) {
            var shown = metadata.snapshot(SnapshotIds.shown(stored));
            assertThat(shown.sequenceNumber()).isEqualTo(stored.getId());
            assertThat(shown.timestampMillis()).isEqualTo(stored.getTimestampMs());
            assertThat(shown.operation()).isEqualTo(Summaries.operation(stored));
            assertThat(Maps.filterKeys(shown.summary(), key -> !key.equals(QUERY)))
                    .isEqualTo(Maps.filterKeys(Summaries.of(stored), key -> !key.equals(QUERY)));
        }
    }

    private static <T> T pick(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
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
