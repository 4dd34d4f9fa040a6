package io.tallyhouse.ingest;

import com.google.common.base.Suppliers;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.ingest.rows.Columns;
import io.tallyhouse.ingest.rows.EventRows;
import io.tallyhouse.ingest.rows.FirstColumns;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.events.EventPost;
import io.tallyhouse.model.events.EventSink;
import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Payer;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;

/** Lands each table's posts in batches. A post is answered only by a commit that holds its key, or by a refusal. */
public final class Ingest implements EventSink, AutoCloseable {
    private static final Duration WRITING_TIME = Duration.ofMinutes(20);
    private static final int MAX_CONFLICTS = 10;

    private record PostId(TableRef table, RequestKey key) {}

    /** A copy shares the answer of a post that still waits. In the lane, each copy would spoil a batch of its own. */
    private final Map<PostId, WaitingPost> unanswered = new ConcurrentHashMap<>();

    private final HeldLayouts layouts = new HeldLayouts();
    private final Catalog catalog;
    private final ObjectStore store;
    private final WritableTables writable;
    private final Encoders encoders;
    private final Lanes lanes;
    private final Counter committedEvents;
    private final Counter committedBatches;
    private final Counter rejectedEvents;

    public Ingest(Catalog catalog, ObjectStore store, Scheduler scheduler, Settings settings, MeterRegistry metrics) {
        this.catalog = catalog;
        this.store = store;
        writable = new WritableTables(catalog, WRITING_TIME, "events");
        encoders = new Encoders(settings.get(IngestSettings.THREADS), scheduler);
        committedEvents = metrics.counter("tallyhouse.ingest.events");
        committedBatches = metrics.counter("tallyhouse.ingest.batches");
        rejectedEvents = metrics.counter("tallyhouse.ingest.rejected.events");
        lanes = new Lanes(
                settings.get(IngestSettings.BATCH_INTERVAL),
                (table, posts) -> new Payer(table.id().tenant(), false).run(() -> land(table, posts)));
    }

    @Override
    public Receipt append(TableRef table, EventPost post) {
        WaitingPost waiting = new WaitingPost(post);
        try {
            Receipt receipt = await(table, waiting);
            rejectedEvents.increment(receipt.rejected().size());
            return receipt;
        } catch (RequestException refusal) {
            // A post that has landed gets its first answer, whatever would be wrong with it now.
            CommitResult first = catalog.commits()
                    .firstAnswerOrRefuse(table, post.key().stream().toList(), refusal);
            return KeptReceipts.find(first, waiting.key)
                    .orElseGet(() -> new Receipt(
                            first.getSnapshotId(), encoders.run(table.id().tenant(), _ -> EventRows.count(post))));
        }
    }

    @Override
    public DefinitionChange firstDefinition(int tenant, EventPost post, Optional<String> partitionBy) {
        FirstColumns columns = encoders.run(tenant, memory -> EventRows.guess(post, partitionBy, memory::use));
        DefinitionChange definition = EventDefinitions.first(columns, partitionBy);
        PartitionSpec spec = EventDefinitions.byDay(columns.schema(), partitionBy);
        encoders.run(tenant, memory -> EventRows.rehearse(post, spec, memory::use));
        return definition;
    }

    @Override
    public void close() {
        encoders.close();
    }

    private Receipt await(TableRef table, WaitingPost post) {
        PostId id = new PostId(table, post.key);
        WaitingPost first = unanswered.computeIfAbsent(id, _ -> {
            lanes.add(table, post);
            return post;
        });
        first.patience = post.patience;
        try {
            return Futures.await(first.answer);
        } finally {
            unanswered.remove(id, first);
        }
    }

    /** Answers at least one post. A refusal that its key would keep is given only to a post that has met it alone. */
    private void land(TableRef table, List<WaitingPost> posts) {
        try {
            landTogether(table, posts);
        } catch (RequestException refusal) {
            if (!refusal.failure().isKept()) {
                throw refusal;
            }
            if (posts.size() == 1) {
                posts.getFirst().answer.completeExceptionally(refusal);
            } else {
                land(table, posts.subList(0, posts.size() / 2));
            }
        }
    }

    /** A batch that loses to a change of the table is made again from the posts' text. */
    private void landTogether(TableRef table, List<WaitingPost> posts) {
        for (int conflicts = 0; posts.stream().noneMatch(post -> post.answer.isDone()); conflicts++) {
            if (conflicts == MAX_CONFLICTS) {
                throw Failure.UNAVAILABLE.because(
                        "the table's definition keeps changing, or other posts keep landing the same events");
            }
            Optional<Long> remembered = conflicts == 0 ? writable.rememberedVersion(table) : Optional.empty();
            try {
                attempt(table, posts, remembered);
            } catch (RequestException refusal) {
                writable.forget(table);
                if (remembered.isEmpty() || !refusal.failure().isKept()) {
                    throw refusal;
                }
            }
        }
    }

    /** No post is refused by a remembered definition, unless a commit has shown that it is still the present one. */
    private void attempt(TableRef table, List<WaitingPost> posts, Optional<Long> rememberedVersion) {
        boolean mayBeStale = rememberedVersion.isPresent();
        EventBatch batch = write(table, posts, rememberedVersion);
        if (batch.receipts().isEmpty() ? !mayBeStale : commit(table, batch, mayBeStale)) {
            // Only now, since a post may have been refused for a column that another in the batch would add.
            batch.refusals().forEach((post, refusal) -> post.answer.completeExceptionally(refusal));
        }
        if (batch.commit().hasDefinitionChange()) {
            writable.forget(table);
        }
    }

    private EventBatch write(TableRef table, List<WaitingPost> posts, Optional<Long> rememberedVersion) {
        TableId id = table.id();
        try {
            TableLayout layout =
                    catalog.tables().layout(id, rememberedVersion.orElseGet(() -> writable.allowWrites(table)));
            Definition definition = layout.definition();
            Supplier<Columns> columns = () -> new Columns(
                    layout.schema(),
                    definition.getLastColumnId(),
                    List.copyOf(layout.specs().values()),
                    Suppliers.memoize(() -> EventDefinitions.formerIds(definition)));
            Supplier<EventBatch> encode = () -> encoders.run(
                    id.tenant(),
                    memory -> EventBatch.write(
                            store,
                            id,
                            layout,
                            columns.get(),
                            posts,
                            memory,
                            new Duplicates(catalog, id, layout, memory)));
            EventBatch batch = layouts.holding(
                    id.tenant(), layout, () -> WaitingPost.patienceOfAny(posts).call(encode));
            return rememberedVersion.isPresent() ? batch.requiring(definition.getVersion()) : batch;
        } catch (RequestException failed) {
            // What has expired is the definition that the batch began with.
            throw failed.failure() == Failure.UNKNOWN || failed.failure() == Failure.EXPIRED
                    ? Failure.UNAVAILABLE.because("the events could not be written", failed)
                    : failed;
        }
    }

    /** Whether it landed now. If not, its files are left to the sweep for orphans. */
    private boolean commit(TableRef table, EventBatch batch, boolean mayBeStale) {
        CommitResult result;
        try {
            result = catalog.commits().commit(table, batch.commit());
        } catch (RequestException refusal) {
            boolean mayBeOneKey = refusal.failure().isKept();
            if (refusal.failure() == Failure.CONFLICT
                    || (mayBeOneKey && (refuseBadKeys(table.id(), batch) || mayBeStale))) {
                return false;
            }
            // The files are ours. A final refusal would be false of the post, whose twin may be landing elsewhere.
            throw mayBeOneKey && refusal.failure() != Failure.TOO_LARGE
                    ? Failure.UNAVAILABLE.because(
                            "the events' file was not committed: " + refusal.getMessage(), refusal)
                    : refusal;
        }
        boolean landed = result.getKnownKeysCount() == 0;
        batch.receipts().forEach((post, receiptFor) -> {
            if (landed) {
                Receipt receipt = receiptFor.apply(result.getSnapshotId());
                committedEvents.increment((double) receipt.rows());
                post.answer.complete(receipt);
            } else if (result.containsKnownKeys(post.key.getKey())) {
                post.answer.complete(KeptReceipts.first(result, post.key, receiptFor));
            }
        });
        committedBatches.increment(landed ? 1 : 0);
        return landed;
    }

    /** A key that is too old, was refused or was used for other events must fail only its own post. Returns whether one did. */
    private boolean refuseBadKeys(TableId table, EventBatch batch) {
        boolean any = false;
        for (WaitingPost post : batch.receipts().keySet()) {
            try {
                catalog.commits().firstAnswer(table, List.of(post.key));
            } catch (RequestException refusal) {
                post.answer.completeExceptionally(refusal);
                any = true;
            }
        }
        return any;
    }
}
