package io.tallyhouse.backup;

import com.google.protobuf.ByteString;
import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.backup.wire.SavedShard;
import io.tallyhouse.backup.wire.SavedShardOrBuilder;
import io.tallyhouse.backup.wire.StepReply;
import io.tallyhouse.backup.wire.StepRequest;
import io.tallyhouse.catalog.protocol.home.TenantAccess;
import io.tallyhouse.replication.wire.ExportedRow;
import io.tallyhouse.replication.wire.ExportedRows;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Writes what the shards' checkpoints hold to a backup's own files. */
record CheckpointCopy(ClusterSteps cluster, long id, Backup backup, CopyProgress progress) {
    private static final int SHARDS_AT_ONCE = 4;
    private static final int ROW_FILE_BYTES = 4 << 20;
    private static final int OBJECTS_PER_FILE = 20_000;

    List<TenantAccess> saveAccess(List<SavedShard> shards, Instant moment) {
        List<TenantAccess> tenants = shards.stream()
                .gather(Gatherers.mapConcurrent(SHARDS_AT_ONCE, this::access))
                .flatMap(List::stream)
                .toList();
        backup.writeAccess(tenants, moment);
        return tenants;
    }

    /** Returns the shards as the manifest must list them. */
    List<SavedShard> saveShards(List<SavedShard> shards) {
        return shards.stream()
                .gather(Gatherers.mapConcurrent(SHARDS_AT_ONCE, shard -> {
                    SavedShard.Builder saved = shard.toBuilder();
                    saveRows(saved);
                    saveObjectLists(saved);
                    progress.finished(1);
                    return saved.build();
                }))
                .toList();
    }

    private List<TenantAccess> access(SavedShard shard) {
        IntFunction<List<TenantAccess>> after = tenant ->
                cluster.take(about(shard).setAccessAfterTenant(tenant)).getTenantsList();
        return Stream.iterate(
                        after.apply(0),
                        page -> !page.isEmpty(),
                        page -> after.apply(page.getLast().getTenant()))
                .flatMap(List::stream)
                .toList();
    }

    private void saveRows(SavedShard.Builder shard) {
        List<ExportedRow> rows = new ArrayList<>();
        int bytes = 0;
        ExportedRows page = ExportedRows.getDefaultInstance();
        do {
            page = cluster.take(about(shard).setRowsFrom(page.getNext())).getRows();
            progress.awaitTurn(page.getSerializedSize());
            rows.addAll(page.getRowsList());
            bytes += page.getSerializedSize();
            if (page.hasNext() ? bytes >= ROW_FILE_BYTES && page.getNext().getOffset() == 0 : !rows.isEmpty()) {
                backup.writeRows(shard.getNumber(), shard.getRowFileStartsCount(), rows);
                // A copy, since the key shares its whole page's bytes.
                shard.addRowFileStarts(
                        ByteString.copyFrom(rows.getFirst().getKey().toByteArray()));
                rows.clear();
                bytes = 0;
            }
        } while (page.hasNext());
    }

    private void saveObjectLists(SavedShard.Builder shard) {
        List<SavedObject> objects = new ArrayList<>();
        String after = "";
        do {
            StepReply page = cluster.take(about(shard).setObjectsAfter(after));
            objects.addAll(page.getObjectsList());
            after = page.getResumeAfter();
            if (after.isEmpty() ? !objects.isEmpty() : objects.size() >= OBJECTS_PER_FILE) {
                backup.writeObjects(shard.getNumber(), shard.getObjectFiles(), objects);
                shard.setObjectFiles(shard.getObjectFiles() + 1).setObjects(shard.getObjects() + objects.size());
                objects.clear();
            }
        } while (!after.isEmpty());
    }

    private StepRequest.Builder about(SavedShardOrBuilder shard) {
        return StepRequest.newBuilder().setId(id).setShard(shard.getNumber()).setCheckpoint(shard.getCheckpoint());
    }
}
