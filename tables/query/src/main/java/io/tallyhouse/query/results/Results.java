package io.tallyhouse.query.results;

import com.google.common.base.Splitter;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.ResultStream;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.FairSlots;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Queries' results in the object store, as {@code results/QUERY.TENANT/RUN/PAGE}. No table has that location, so no
 * storage credential reaches them. A query's id starts with its time, so the oldest are listed first.
 */
public final class Results {
    private static final String ROOT = ObjectStore.QUERY_RESULTS;
    private static final int LISTED = 1000;

    private final ObjectStore store;
    private final long maxBytes;
    private final PageMemory memory = new PageMemory();
    /** Decoding takes a core from commits, and an unusual page takes tens of megabytes, so few do either at once. */
    private final FairSlots decoders = new FairSlots(2);

    public Results(ObjectStore store, long maxBytes) {
        this.store = store;
        this.maxBytes = maxBytes;
    }

    /** Each has its own directory, so that a worker that has lost its query cannot spoil its successor's result. */
    public PageWriter writer(QueryId id, Consumer<ResultStream.Builder> onStored) {
        String run = UUID.randomUUID().toString();
        return new PageWriter(
                run, maxBytes, (page, bytes) -> store.put(key(id, run, page), bytes.newInput()), onStored);
    }

    public <T> T read(Query query, int page, Function<byte[], T> decoder) {
        if (!query.getResult().getInlinePage().isEmpty()) {
            return decoding(
                    query, () -> decoder.apply(query.getResult().getInlinePage().toByteArray()));
        }
        String run = query.hasResult()
                ? query.getResult().getRun()
                : query.getStream().getRun();
        StoredObject object = store.find(key(query.getId(), run, page))
                // A worker that gives a query up erases its pages before the query's record says so.
                .orElseThrow(() -> query.hasResult()
                        ? Failure.EXPIRED.because("the result has expired")
                        : Failure.UNAVAILABLE.because("the query's worker has given it up"));
        return memory.holding(query.getId().getTenant(), object.size(), () -> {
            byte[] bytes = bytesOf(object);
            return decoding(query, () -> decoder.apply(bytes));
        });
    }

    private <T> T decoding(Query query, Supplier<T> work) {
        decoders.take(query.getId().getTenant()).join();
        try {
            return work.get();
        } finally {
            decoders.giveBack(query.getId().getTenant());
        }
    }

    private byte[] bytesOf(StoredObject object) {
        try (InputStream content = store.read(object, 0, object.size())) {
            return content.readAllBytes();
        } catch (IOException failed) {
            throw Failure.UNAVAILABLE.because("the result cannot be read now", failed);
        }
    }

    /** Deletes the pages of all of the query's runs. */
    public void erase(QueryId id) {
        erase(directory(id), _ -> true);
    }

    public void eraseRun(QueryId id, String run) {
        erase(directory(id, run), _ -> true);
    }

    /** Deletes the pages of an ended query that are not its result, which are all of them unless it finished. */
    public void eraseUnused(Query query) {
        String result = directory(query.getId(), query.getResult().getRun());
        erase(directory(query.getId()), page -> !page.key().startsWith(result));
    }

    private void erase(String directory, Predicate<StoredObject> unwanted) {
        List<StoredObject> pages = store.list(directory, "", LISTED);
        while (!pages.isEmpty()) {
            store.deleteAll(
                    pages.stream().filter(unwanted).map(StoredObject::version).toList());
            pages = store.list(directory, pages.getLast().key(), LISTED);
        }
    }

    /** Some of the queries that have pages and were submitted before this time. */
    public List<QueryId> submittedBefore(Instant time) {
        return store.list(ROOT, "", LISTED).stream()
                .map(page -> Splitter.onPattern("[/.]").splitToList(page.key()))
                .map(parts -> QueryId.newBuilder()
                        .setUuid(parts.get(1))
                        .setTenant(Integer.parseInt(parts.get(2)))
                        .build())
                .distinct()
                .filter(id -> UUID.fromString(id.getUuid()).getMostSignificantBits() >>> 16 < time.toEpochMilli())
                .toList();
    }

    private static String key(QueryId id, String run, int page) {
        return directory(id, run) + page;
    }

    private static String directory(QueryId id, String run) {
        return directory(id) + run + "/";
    }

    private static String directory(QueryId id) {
        return ROOT + id.getUuid() + "." + id.getTenant() + "/";
    }
}
