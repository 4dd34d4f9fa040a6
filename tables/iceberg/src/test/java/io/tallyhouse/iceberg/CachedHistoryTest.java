package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import io.tallyhouse.iceberg.compat.SparkGuards;
import io.tallyhouse.iceberg.metadata.ListedSnapshot;
import io.tallyhouse.iceberg.metadata.MetadataText;
import io.tallyhouse.iceberg.metadata.SnapshotIds;
import io.tallyhouse.iceberg.metadata.SnapshotLine;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.iceberg.metadata.TableVersion;
import io.tallyhouse.iceberg.metadata.WriterKeys;
import io.tallyhouse.iceberg.metadata.WrittenBlocks;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.Summaries;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.ObjectVersion;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPInputStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ExpireSnapshots.CleanupLevel;
import org.apache.iceberg.ManageSnapshots;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node keeps the text of a history, and must send what it would write afresh, also after a rebuild. */
class CachedHistoryTest {
    private static final String QUERY = "spark.sql.streaming.queryId";

    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of());

    @Test
    void anEngineCommitsAndWalksHistoryAcrossTheGap() {
        DataFile first = lake.append(table, 1);
        DataFile second = lake.append(table, 2);
        Runnable rebuild = lake.memory.groups().saveForRebuild(1);
        String locationBefore = lake.node.loader().load(table).metadataLocation();
        lake.append(table, 3);
        lake.engine(table)
                .updateSchema()
                .addColumn("lost", Types.LongType.get())
                .commit();
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).hasSize(3);
        rebuild.run();

        assertThat(lake.node.loader().load(table).metadataLocation()).isNotEqualTo(locationBefore);
        Table engine = lake.engine(table);
        DataFile third = lake.dataFile(table, 4);
        engine.newAppend().appendFile(third).commit();
        engine.updateSchema().addColumn("kept", Types.StringType.get()).commit();
        List<String> later = LongStream.range(5, 45)
                .mapToObj(id -> lake.append(table, id).location())
                .toList();
        engine.refresh();

        assertThat(engine.schema().findField("kept")).isNotNull();
        assertThat(SnapshotUtil.currentAncestors(engine)).hasSize(43);
        assertThat(MemoryLake.paths(engine.newScan().useSnapshot(1))).containsExactly(first.location());
        assertThat(MemoryLake.paths(engine.newScan().useSnapshot(lake.head(table) - 2)))
                .hasSize(41);
        assertThat(MemoryLake.paths(engine.newIncrementalAppendScan().fromSnapshotExclusive(1)))
                .hasSize(42)
                .containsAll(later)
                .contains(second.location(), third.location());

        engine.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .retainLast(41)
                .cleanupLevel(CleanupLevel.NONE)
                .commit();
        assertThat(lake.engine(table).snapshots()).hasSize(41);
    }

    @Test
    void renderedFilesThatTheStoreHasLostAreMadeAgain() {
        DataFile first = lake.append(table, 1);
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).hasSize(1);
        lake.store.deleteAll(lake.rendered(table).stream()
                .map(object -> new ObjectVersion(object.key(), object.writeId()))
                .toList());

        lake.memory.beginEra(1);

        assertThat(MemoryLake.paths(lake.engine(table).newScan())).containsExactly(first.location());
        DataFile second = lake.append(table, 2);
        assertThat(MemoryLake.paths(lake.engine(table).newScan()))
                .containsExactlyInAnyOrder(first.location(), second.location());
    }

    @Test
    void theFirstSnapshotOfATableThatWasEmptyHasNoParent() {
        Runnable rebuild = lake.memory.groups().saveForRebuild(1);
        lake.append(table, 1);
        rebuild.run();

        DataFile file = lake.dataFile(table, 2);
        lake.engine(table).newAppend().appendFile(file).commit();
        lake.append(table, 3);

        List<Snapshot> snapshots = ImmutableList.copyOf(lake.engine(table).snapshots());
        assertThat(snapshots).hasSize(2);
        assertThat(snapshots.getFirst().parentId()).isNull();
        assertThat(snapshots.getFirst().sequenceNumber()).isGreaterThan(1);
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).hasSize(2).contains(file.location());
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
                SnapshotLine.unpacked(listing.line().stream().map(afresh).toList()),
                listing.tagged().stream().map(afresh).toList(),
                new WrittenBlocks(0),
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
}
