package io.tallyhouse.catalog.client.commit;

import com.google.common.collect.Comparators;
import io.tallyhouse.catalog.client.shard.ShardClient;
import io.tallyhouse.catalog.protocol.tables.CommitHeader;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Offsets;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Pin;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.SnapshotView;
import io.tallyhouse.model.catalog.Summaries;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.catalog.WriterPause;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.slf4j.LoggerFactory;

/** Commits the difference between the head and an earlier snapshot. If writers keep overtaking it, it pauses them. */
final class Restore {
    private static final int MAX_ATTEMPTS = 10;
    private static final Duration LEASE = Duration.ofMinutes(30);

    private final ShardClient shards;
    private final Tables tables;
    private final Pins pins;
    private final RandomGenerator random;
    private final BooleanSupplier othersCommit;

    Restore(ShardClient shards, Tables tables, Pins pins, RandomGenerator random, BooleanSupplier othersCommit) {
        this.shards = shards;
        this.tables = tables;
        this.pins = pins;
        this.random = random;
        this.othersCommit = othersCommit;
    }

    CommitResult run(TableRef table, long snapshotId, OptionalLong overId, List<RequestKey> keys, WriterPause pause) {
        Pin pinned = pins.pin(table, OptionalLong.of(snapshotId), Comparators.min(LEASE, pins.longestLife()));
        try (pause) {
            for (int attempt = 1; ; attempt++) {
                Head now = pause.beforeAttempt().orElseGet(() -> tables.head(table));
                if (overId.orElse(now.getSnapshotId()) != now.getSnapshotId()) {
                    throw Failure.CONFLICT.because("the restore is based on snapshot %d, but the table is at %d"
                            .formatted(overId.getAsLong(), now.getSnapshotId()));
                }
                try {
                    return attempt(table, pinned, now, keys);
                } catch (RequestException refused) {
                    if (refused.failure() != Failure.CONFLICT) {
                        throw refused;
                    }
                    if (attempt == MAX_ATTEMPTS) {
                        // Not a conflict, which would be final: a copy of this request elsewhere may still land.
                        throw Failure.UNAVAILABLE.because("other commits kept overtaking the restore", refused);
                    }
                }
            }
        } finally {
            release(table, pinned);
        }
    }

    /** Each works the difference out afresh: what happened since an earlier head may have been forgotten with it. */
    private CommitResult attempt(TableRef table, Pin pinned, Head now, List<RequestKey> keys) {
        RestoredFiles files = new RestoredFiles(tables, table.id(), pinned.getSnapshot(), now);
        StagedCommit stage = new StagedCommit(shards, TableRef.byId(table.id()), random);
        CommitParts parts = new CommitParts(
                othersCommit.getAsBoolean() ? files.smallPartChanges() : CommitParts.CHANGES, stage::add);
        boolean addsUp = files.addTo(parts);
        // Without the pin, files of the snapshot might have gone unnoticed.
        pins.find(table.id(), pinned.getNumber());
        if (!addsUp) {
            throw Failure.CONFLICT.because("the table's files changed while the restore listed them");
        }
        CommitHeader.Builder header = new CommitPlan(commit(table, keys, pinned.getSnapshot(), now, files))
                .header(0).toBuilder().setRestore(true).addAllAddedSpecs(files.specIds());
        TableCommand.Land land = stage.finish(TableCommand.Land.newBuilder().setHeader(header), parts.last());
        return shards.execute(ShardClient.command(ShardClient.target(table)).setLand(land))
                .getResult();
    }

    /** Without its files. */
    private Commit commit(TableRef table, List<RequestKey> keys, Snapshot restored, Head now, RestoredFiles files) {
        Commit.Builder commit = Commit.newBuilder().setSchemaId(now.getSchemaId());
        if (restored.getSchemaId() != now.getSchemaId()) {
            TableLayout layout = tables.layout(table.id(), now.getDefinitionVersion());
            commit.setDefinitionVersion(now.getDefinitionVersion());
            new RestoredColumns(tables, table.id(), layout, restored)
                    .change(now.getSnapshotId(), files)
                    .ifPresent(commit::setDefinitionChange);
        }
        SnapshotDraft.Builder draft = SnapshotDraft.newBuilder();
        if (!restored.getOffsets().equals(now.getOffsets())) {
            draft.putSummary(Offsets.SET, restored.getOffsets());
        }
        return commit.setBaseSnapshotId(now.getSnapshotId())
                .addAllKeys(keys)
                .addSnapshots(draft.setOperation(Operation.OVERWRITE)
                        .setView(SnapshotView.newBuilder().setRevivesWithOtherDeletes(files.revivesWithOtherDeletes()))
                        .putSummary(Summaries.RESTORED_ID, Long.toString(restored.getId())))
                .build();
    }

    private void release(TableRef table, Pin pinned) {
        try {
            pins.release(table.id(), pinned.getNumber());
        } catch (RequestException failed) {
            // The lease ends by itself, and this must not hide the commit's outcome.
            LoggerFactory.getLogger(Restore.class).debug("could not end a restore's pin", failed);
        }
    }
}
