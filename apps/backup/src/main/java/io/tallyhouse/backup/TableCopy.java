package io.tallyhouse.backup;

import com.google.protobuf.ByteString;
import io.tallyhouse.backup.repository.ShardPacks;
import io.tallyhouse.backup.wire.NewTableStep;
import io.tallyhouse.backup.wire.StepReply;
import io.tallyhouse.backup.wire.StepRequest;
import io.tallyhouse.catalog.client.copy.CopyTarget;
import io.tallyhouse.catalog.client.copy.TableCopier;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.upgrade.Level;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.util.UUIDUtil;

/**
 * Makes new tables and views in a serving cluster from those of a saved tenant: see {@link TableCopier}.
 *
 * @param owner names the tenant that gets them
 * @param leftOut is told the key of each file that a copy lacks
 */
record TableCopy(
        ClusterSteps cluster, SavedTenant saved, NewTableStep owner, CopyProgress progress, Consumer<String> leftOut) {
    private static final Duration TIME_PER_BATCH = Duration.ofSeconds(1);

    void createNamespace(List<String> levels, Map<String, String> properties) {
        take(owner.toBuilder()
                .setName(TableName.newBuilder().addAllNamespace(levels))
                .setCreateNamespace(NewTableStep.Properties.newBuilder().putAllProperties(properties)));
    }

    /** @param packs those of the source's shard */
    TableId copy(SavedTenant.Named source, TableName name, ShardPacks packs) {
        SavedFiles contents = new SavedFiles(saved.catalog().attached().apply(source.id()), packs);
        SavedTable table =
                new SavedTable(saved, source.id(), packs, contents, new ObjectReturn(cluster, progress), leftOut);
        NewTableStep step = owner.toBuilder().setName(name).build();
        TableCopier copier = new TableCopier(
                table, new Steps(this, step, Level.ofRules(cluster.describe().getRules())));
        if (source.head().getIsView()) {
            return made(take(step.toBuilder().setCreateView(copier.firstDefinition())));
        }
        TableId copy = copier.copy();
        take(step.toBuilder().setTableUuid(copy.toString()).setPublish(true));
        return copy;
    }

    static ObjectVersion version(TableId table, FileEntry file) {
        return new ObjectVersion(TablePaths.key(table, file.getPath()), file.getWriteId());
    }

    private record Steps(TableCopy copies, NewTableStep named, Level level) implements CopyTarget {
        @Override
        public TableId stage(DefinitionChange definition) {
            return made(copies.take(named.toBuilder().setStage(definition)));
        }

        @Override
        public void put(String key, ByteString content) {
            new ObjectReturn(copies.cluster, copies.progress).sendNew(key, content);
        }

        @Override
        public void commit(TableId copy, Commit commit, List<String> batches) {
            copies.take(named.toBuilder()
                    .setTableUuid(copy.toString())
                    .setCommit(commit)
                    .addAllBatches(batches));
        }
    }

    private StepReply take(NewTableStep.Builder step) {
        step.setKey(RequestKey.newBuilder().setKey(UUIDUtil.generateUuidV7().toString()));
        return cluster.takeAllowing(
                StepRequest.newBuilder().setNewTable(step), TIME_PER_BATCH.multipliedBy(step.getBatchesCount()));
    }

    private static TableId made(StepReply reply) {
        return TableId.parse(reply.getTableUuid()).orElseThrow();
    }
}
