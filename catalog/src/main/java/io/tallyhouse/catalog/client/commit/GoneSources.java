package io.tallyhouse.catalog.client.commit;

import io.tallyhouse.catalog.client.shard.ShardClient;
import io.tallyhouse.catalog.client.shard.ShardLifecycle;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Offsets;
import io.tallyhouse.model.catalog.SnapshotDraft;

/** Makes room among a table's {@link Offsets}. A dropped source never comes back, so nobody can ask for its offset. */
record GoneSources(ShardClient shards, TableId target) {
    Commit leftOutOf(Commit commit) {
        Commit.Builder fitted = commit.toBuilder();
        SnapshotDraft.Builder draft = fitted.getSnapshotsBuilder(0);
        draft.putSummary(Offsets.SET, Offsets.fitted(draft.getSummaryOrThrow(Offsets.SET), this::isGone));
        return fitted.build();
    }

    private boolean isGone(String source) {
        return TableId.parse(source)
                .filter(table -> table.tenant() == target.tenant())
                .filter(table -> new ShardLifecycle(shards).naming(table).name().isEmpty())
                .isPresent();
    }
}
