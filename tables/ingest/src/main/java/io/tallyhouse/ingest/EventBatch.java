package io.tallyhouse.ingest;

import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.data.partition.Partition;
import io.tallyhouse.ingest.rows.Columns;
import io.tallyhouse.ingest.rows.EventRows;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.AttachedFiles;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoreOutputFile;
import io.tallyhouse.model.store.TableFileIO;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.io.FileAppender;

/**
 * Posts that have been written as Parquet together, and the commit that would make them visible.
 *
 * @param receipts of each post that is in the files, given its snapshot
 * @param refusals of each post that cannot be
 */
record EventBatch(
        Commit commit, Map<WaitingPost, LongFunction<Receipt>> receipts, Map<WaitingPost, RequestException> refusals) {
    private static final int FULL_PARTITIONS = 100;
    private static final int FULL_REPLY_BYTES = 128 << 10;

    /** Takes posts in order until it is full. Of two with one key, the second waits for the next batch. */
    static EventBatch write(
            ObjectStore store,
            TableId table,
            TableLayout layout,
            Columns present,
            List<WaitingPost> posts,
            Encoders.Allowance memory,
            Duplicates duplicates) {
        Map<WaitingPost, LongFunction<Receipt>> receipts = new LinkedHashMap<>();
        Map<WaitingPost, RequestException> refusals = new LinkedHashMap<>();
        Map<WaitingPost, Map<Partition, List<StructLike>>> lots = new LinkedHashMap<>();
        Set<Partition> partitions = new HashSet<>();
        Set<String> keys = new HashSet<>();
        Commit.Builder commit = Commit.newBuilder()
                .addSnapshots(SnapshotDraft.getDefaultInstance())
                .setSchemaId(layout.definition().getCurrentSchemaId());
        int replyBytes = 0;
        Columns columns = present;
        long events = 0;
        Map.Entry<WaitingPost, EventRows> inLots = null;
        for (WaitingPost post : posts) {
            if (inLots != null
                    || memory.isSpent()
                    || duplicates.isFullWith(events)
                    || partitions.size() >= FULL_PARTITIONS
                    || replyBytes >= FULL_REPLY_BYTES) {
                break;
            }
            if (!keys.add(post.key.getKey())) {
                continue;
            }
            try {
                memory.beginPost();
                EventRows rows = EventRows.read(
                        post.post, columns, layout.defaultSpec(), memory::useInTurns, duplicates.appliesTo(post));
                RequestKey key = KeptReceipts.keyToCommit(post, rows.receipt());
                KeptReceipts.requireShort(key);
                duplicates.requireRoomFor(post, rows.count());
                events += rows.count();
                replyBytes += key.getReply().size() + key.getLastingReply().size();
                columns = rows.columns();
                receipts.put(post, rows.receipt());
                if (rows.isOneLot()) {
                    rows.forEachLot(lot -> {
                        lots.put(post, lot);
                        partitions.addAll(lot.keySet());
                    });
                } else {
                    inLots = Map.entry(post, rows);
                }
            } catch (RequestException refusal) {
                refusals.put(post, refusal);
            }
        }
        Schema schema = columns.schema();
        TableLayout next =
                new TableLayout(layout.definition(), schema, layout.specs(), TableLayout.measuredColumns(schema));
        Consumer<Map<WaitingPost, Map<Partition, List<StructLike>>>> write = some -> {
            duplicates.removeFrom(some);
            joined(some.values()).forEach((partition, rows) -> {
                memory.giveWayIfOverdue();
                writeFile(store, table, next, partition, rows, commit);
            });
        };
        write.accept(lots);
        if (inLots != null) {
            WaitingPost large = inLots.getKey();
            inLots.getValue().forEachLot(lot -> write.accept(Map.of(large, lot)));
        }
        duplicates.addIdsTo(commit);
        receipts.replaceAll(duplicates::counted);
        addKeys(commit, receipts);
        addNewColumns(commit, layout, schema);
        return new EventBatch(commit.build(), receipts, refusals);
    }

    /** The same batch, which lands only under that version of the table's definition. */
    EventBatch requiring(long definitionVersion) {
        return new EventBatch(
                commit.toBuilder().setDefinitionVersion(definitionVersion).build(), receipts, refusals);
    }

    private static void addKeys(Commit.Builder commit, Map<WaitingPost, LongFunction<Receipt>> receipts) {
        receipts.forEach((post, receipt) -> commit.addKeys(KeptReceipts.keyToCommit(post, receipt)));
        if (commit.getSnapshots(0).getAddCount() == 0) {
            // The keys are still committed, or a late copy could land an event that was said to be left out.
            commit.clearSnapshots();
        }
    }

    private static void addNewColumns(Commit.Builder commit, TableLayout layout, Schema schema) {
        if (schema.columns().size() > layout.schema().columns().size()) {
            commit.setDefinitionVersion(layout.definition().getVersion())
                    .setDefinitionChange(EventDefinitions.widened(layout, schema));
        }
    }

    private static Map<Partition, List<StructLike>> joined(Collection<Map<Partition, List<StructLike>>> lots) {
        Map<Partition, List<StructLike>> partitions = new LinkedHashMap<>();
        lots.forEach(lot -> lot.forEach((partition, rows) ->
                partitions.computeIfAbsent(partition, _ -> new ArrayList<>()).addAll(rows)));
        partitions.values().removeIf(List::isEmpty);
        return partitions;
    }

    private static void writeFile(
            ObjectStore store,
            TableId table,
            TableLayout layout,
            Partition partition,
            List<StructLike> rows,
            Commit.Builder commit) {
        String path = "data/events-" + UUID.randomUUID() + ".parquet";
        StoreOutputFile file = new TableFileIO(store, table).newOutputFile(TablePaths.uri(table, path));
        file.offerTo(content -> AttachedFiles.offer(commit, path, content));
        RowWriter writer = new RowWriter(
                file, layout.schema(), RowWriter.statistics(layout.definition(), layout.schema()), rows.size());
        rows.forEach(writer::add);
        FileAppender<?> written = writer.finish();
        DataFiles.Builder entry = DataFiles.builder(layout.defaultSpec())
                .withPath(file.location())
                .withFileSizeInBytes(written.length())
                .withMetrics(written.metrics())
                .withSplitOffsets(written.splitOffsets());
        if (layout.defaultSpec().isPartitioned()) {
            entry.withPartition(partition);
        }
        FileEntry added = FileEntries.of(table, layout, entry.build());
        commit.getSnapshotsBuilder(0).addAdd(added);
        if (!file.isTaken()) {
            commit.addKnownUploads(NewObject.known(added, file.object()));
        }
    }
}
