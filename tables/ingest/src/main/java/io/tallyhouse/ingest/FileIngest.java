package io.tallyhouse.ingest;

import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.KnownUpload;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.events.FileSink;
import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.model.store.ObjectStore;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * Stores and commits posted Parquet files. For a busy table that is one write to the store and one command, and no read:
 * the layout comes from a cache, and the shard refuses a commit that was made with an old one. What is stored and then
 * not committed, as for a resend, is left to the sweep for orphans.
 */
public final class FileIngest implements FileSink, AutoCloseable {
    private static final Duration LONGEST_WRITING_TIME = Duration.ofHours(1);
    private static final int MAX_LAYOUT_CHANGES = 8;
    private static final int UPLOADS_AT_ONCE = 16;

    /** Files in the store, and the layout that they were made for. */
    private record Stored(TableLayout layout, List<FileEntry> files, List<KnownUpload> uploads) {
        boolean suits(TableLayout other) {
            return layout.schema().sameSchema(other.schema())
                    && layout.defaultSpec().equals(other.defaultSpec());
        }
    }

    private final Catalog catalog;
    private final ObjectStore store;
    private final PostedFiles posted;
    private final WritableTables writable;

    public FileIngest(Catalog catalog, ObjectStore store, MeterRegistry metrics) {
        this.catalog = catalog;
        this.store = store;
        this.posted = new PostedFiles(store::homeGroups, metrics);
        // It keeps a dropped table's tombstone, and should not keep it longer than a load does.
        Duration writingTime =
                Collections.min(List.of(LONGEST_WRITING_TIME, catalog.pins().holdDuration()));
        this.writable = new WritableTables(catalog, writingTime, "files");
    }

    @Override
    public Receipt append(TableRef table, byte[] parquet, boolean trustFooter, Optional<RequestKey> key) {
        List<RequestKey> keys = key.map(List::of).orElse(List.of());
        try {
            return land(table, parquet, trustFooter, keys);
        } catch (RequestException refusal) {
            if (refusal.failure() == Failure.UNAVAILABLE || refusal.failure() == Failure.UNKNOWN) {
                throw refusal;
            }
            writable.forget(table);
            // A post that has landed gets its first answer, whatever would be wrong with it now.
            CommitResult first = catalog.commits().firstAnswerOrRefuse(table, keys, refusal);
            return new Receipt(first.getSnapshotId(), posted.rows(table.id(), parquet));
        }
    }

    @Override
    public void close() {
        posted.close();
    }

    private Receipt land(TableRef table, byte[] parquet, boolean trustFooter, List<RequestKey> keys) {
        long version =
                writable.rememberedVersion(table).orElseGet(() -> beforeCommit(() -> writable.allowWrites(table)));
        Stored stored = null;
        for (int attempt = 0; attempt < MAX_LAYOUT_CHANGES; attempt++) {
            TableLayout layout = catalog.tables().layout(table.id(), version);
            try {
                if (stored == null || !stored.suits(layout)) {
                    stored = store(table.id(), layout, posted.prepare(table.id(), layout, parquet, trustFooter));
                }
                return commit(table, layout, stored, keys);
            } catch (RequestException refusal) {
                if (refusal.failure() != Failure.INVALID
                        && refusal.failure() != Failure.CONFLICT
                        && refusal.failure() != Failure.TOO_LARGE) {
                    throw refusal;
                }
                version = catalog.tables().head(table).getDefinitionVersion();
                if (version <= layout.definition().getVersion()) {
                    throw refusal;
                }
            }
        }
        throw Failure.UNAVAILABLE.because("the table's definition keeps changing");
    }

    private Stored store(TableId table, TableLayout layout, List<NewObject> files) {
        List<KnownUpload> uploads = beforeCommit(() -> files.size() == 1
                ? List.of(files.getFirst().store(store, table))
                : files.stream()
                        .gather(Gatherers.mapConcurrent(UPLOADS_AT_ONCE, file -> file.store(store, table)))
                        .toList());
        return new Stored(layout, files.stream().map(NewObject::entry).toList(), uploads);
    }

    private Receipt commit(TableRef table, TableLayout layout, Stored stored, List<RequestKey> keys) {
        Commit commit = Commit.newBuilder()
                .addSnapshots(SnapshotDraft.newBuilder().addAllAdd(stored.files()))
                .addAllKnownUploads(stored.uploads())
                .setDefinitionVersion(layout.definition().getVersion())
                .addAllKeys(keys)
                .build();
        long rows = stored.files().stream().mapToLong(FileEntry::getRecordCount).sum();
        try {
            return new Receipt(catalog.commits().commit(table, commit).getSnapshotId(), rows);
        } catch (RequestException refusal) {
            if (refusal.failure() != Failure.INVALID && refusal.failure() != Failure.EXPIRED) {
                throw refusal;
            }
            // Unless the key is at fault, our own file is. A final refusal would be false of a twin on another node.
            return catalog.commits()
                    .firstAnswer(table.id(), keys)
                    .map(first -> new Receipt(first.getSnapshotId(), rows))
                    .orElseThrow(() -> Failure.UNAVAILABLE.because(
                            "the file was not committed: " + refusal.getMessage(), refusal));
        }
    }

    /** Whatever became of such a step, no row has been added. */
    private static <T> T beforeCommit(Supplier<T> step) {
        try {
            return step.get();
        } catch (RequestException failed) {
            throw failed.failure() == Failure.UNKNOWN
                    ? Failure.UNAVAILABLE.because("the file could not be stored", failed)
                    : failed;
        }
    }
}
