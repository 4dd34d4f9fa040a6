package io.tallyhouse.ingest;

import com.google.common.collect.Lists;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Steps;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.CommitOutcome;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.KnownUpload;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableAppend;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.events.FileSink;
import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Stores and commits posted Parquet files. For a small file in a busy table that is one command, and no read:
 * the layout comes from a cache, and the shard refuses a commit that was made with an old one. What is stored and then
 * not committed, as for a resend, is left to the sweep for orphans.
 */
public final class FileIngest implements FileSink, AutoCloseable {
    private static final Duration LONGEST_WRITING_TIME = Duration.ofHours(1);

    private static final int UPLOADS_AT_ONCE = 16;

    /** An append whose files are attached or in the store, and the layout that they were made for. */
    private record Stored(TableLayout layout, Commit append) {
        boolean suits(TableLayout other) {
            return layout.schema().sameSchema(other.schema())
                    && layout.defaultSpec().equals(other.defaultSpec());
        }
    }

    private final HeldLayouts layouts = new HeldLayouts();
    private final Catalog catalog;
    private final ObjectStore store;
    private final PostedFiles posted;
    private final WritableTables writable;

    public FileIngest(
            Catalog catalog, ObjectStore store, Scheduler scheduler, FileDecoders decoders, MeterRegistry metrics) {
        this.catalog = catalog;
        this.store = store;
        this.posted = new PostedFiles(store::homeGroups, scheduler, decoders, metrics);
        // It keeps a dropped table's tombstone, and should not keep it longer than a load does.
        Duration writingTime =
                Collections.min(List.of(LONGEST_WRITING_TIME, catalog.pins().holdDuration()));
        this.writable = new WritableTables(catalog, writingTime, "files");
    }

    @Override
    public CompletableFuture<Receipt> append(
            TableRef table, byte[] parquet, boolean trustFooter, Optional<RequestKey> key, Steps steps) {
        Post post = new Post(table, parquet, trustFooter, key.map(List::of).orElse(List.of()), steps);
        TableAppend append = new TableAppend(catalog.tables(), table, steps);
        return writable.rememberedVersion(table)
                .map(version -> append.land(post, version))
                .orElseGet(() -> steps.begin(() -> allowAndLand(append, post)))
                .thenApply(outcome -> new Receipt(outcome.orThrow().getSnapshotId(), post.rows));
    }

    @Override
    public void close() {
        posted.close();
    }

    private CompletableFuture<CommitOutcome> allowAndLand(TableAppend append, Post post) {
        try {
            return append.land(post, writable.allowWrites(append.table()));
        } catch (RequestException failed) {
            return CompletableFuture.completedFuture(new CommitOutcome.Landed(post.settle(beforeCommit(failed))));
        }
    }

    /** Whatever became of a step before the commit, no row has been added. */
    private static RequestException beforeCommit(Throwable problem) {
        RequestException failed = Steps.refusal(problem);
        return failed.failure() == Failure.UNKNOWN
                ? Failure.UNAVAILABLE.because("the file could not be stored", failed)
                : failed;
    }

    /** One thread at a time uses it. */
    private final class Post implements TableAppend.Write {
        private final TableRef table;
        private final byte[] parquet;
        private final boolean trustFooter;
        private final List<RequestKey> keys;
        private final Steps steps;
        private @Nullable Stored stored;
        private long rows;

        Post(TableRef table, byte[] parquet, boolean trustFooter, List<RequestKey> keys, Steps steps) {
            this.table = table;
            this.parquet = parquet;
            this.trustFooter = trustFooter;
            this.keys = keys;
            this.steps = steps;
        }

        @Override
        public CompletableFuture<CommitResult> attempt(TableLayout layout) {
            if (stored != null && stored.suits(layout)) {
                return commit(layout, stored);
            }
            Optional<NewObject> tiny = posted.prepareIfTiny(table.id(), layout, parquet, trustFooter);
            if (tiny.isPresent()) {
                return store(layout, List.of(tiny.get())).thenCompose(files -> commit(layout, files));
            }
            return steps.begin(() -> store(layout, prepare(layout)))
                    .thenComposeAsync(files -> commit(layout, files), steps.resuming());
        }

        /** A post that has landed gets its first answer, whatever would be wrong with it now. */
        @Override
        public CommitResult settle(RequestException refusal) {
            writable.forget(table);
            CommitResult first = catalog.commits().firstAnswerOrRefuse(table, keys, refusal);
            rows = posted.rows(table.id(), parquet);
            return first;
        }

        private List<NewObject> prepare(TableLayout layout) {
            return layouts.holding(
                    table.id().tenant(), layout, () -> posted.prepare(table.id(), layout, parquet, trustFooter));
        }

        private CompletableFuture<Stored> store(TableLayout layout, List<NewObject> files) {
            Commit.Builder append = Commit.newBuilder()
                    .addSnapshots(SnapshotDraft.newBuilder().addAllAdd(Lists.transform(files, NewObject::entry)));
            List<NewObject> large =
                    files.stream().filter(file -> !file.attachTo(append)).toList();
            return Steps.now(() -> upload(large)).handle((uploads, problem) -> {
                if (problem != null) {
                    throw beforeCommit(problem);
                }
                return new Stored(layout, append.addAllKnownUploads(uploads).build());
            });
        }

        /** It blocks if there are several. */
        private CompletableFuture<List<KnownUpload>> upload(List<NewObject> files) {
            if (files.isEmpty()) {
                return CompletableFuture.completedFuture(List.of());
            }
            if (files.size() == 1) {
                return files.getFirst().store(store, table.id()).thenApply(List::of);
            }
            return CompletableFuture.completedFuture(files.stream()
                    .gather(Gatherers.mapConcurrent(
                            UPLOADS_AT_ONCE, file -> Futures.await(file.store(store, table.id()))))
                    .toList());
        }

        private CompletableFuture<CommitResult> commit(TableLayout layout, Stored files) {
            stored = files;
            rows = files.append().getSnapshots(0).getAddList().stream()
                    .mapToLong(FileEntry::getRecordCount)
                    .sum();
            Commit commit = files.append().toBuilder()
                    .setDefinitionVersion(layout.definition().getVersion())
                    .addAllKeys(keys)
                    .build();
            return catalog.commits()
                    .commit(table, commit, steps)
                    .exceptionallyCompose(problem -> steps.run(true, () -> blame(Steps.refusal(problem))));
        }

        /** Unless the key is at fault, our own file is. A final refusal would be false of a twin on another node. */
        private CommitResult blame(RequestException refusal) {
            if (refusal.failure() != Failure.INVALID && refusal.failure() != Failure.EXPIRED) {
                throw refusal;
            }
            return catalog.commits()
                    .firstAnswer(table.id(), keys)
                    .orElseThrow(() -> Failure.UNAVAILABLE.because(
                            "the file was not committed: " + refusal.getMessage(), refusal));
        }
    }
}
