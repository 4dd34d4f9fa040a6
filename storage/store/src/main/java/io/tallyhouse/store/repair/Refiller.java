package io.tallyhouse.store.repair;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.store.Concurrently;
import io.tallyhouse.store.ObjectStream;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Holders;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.agreement.QuorumReader;
import io.tallyhouse.store.agreement.StagedBytes;
import io.tallyhouse.store.disk.Index;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.Row;
import io.tallyhouse.store.format.Write;
import java.io.Closeable;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Fetches the bytes of writes that this node has voted for, but lacks or has found damaged. */
public final class Refiller implements Closeable {
    private static final int BACKGROUND_COPIES = 32;
    private static final int MAX_COPIES = 2 * BACKGROUND_COPIES;

    private final StoreDisk disk;
    private final Coordinator coordinator;
    private final SparePace pace;
    private final Counter repaired;
    private final Counter unreadable;
    private final Map<String, CompletableFuture<Void>> underWay = new HashMap<>();
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("store-refill-", 0).daemon().factory());

    public Refiller(StoreDisk disk, Coordinator coordinator, SparePace pace, MeterRegistry meters) {
        this.disk = disk;
        this.coordinator = coordinator;
        this.pace = pace;
        this.repaired = meters.counter("store.copies.repaired");
        this.unreadable = meters.counter("store.copies.unreadable");
    }

    /** For a check that is waiting, so it is not throttled. */
    public CompletableFuture<Void> refill(String key) {
        return start(key, false);
    }

    /** Tries every wanted copy once, oldest first, and then throws the last failure. */
    public void refillAll() {
        AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
        List<Index.Wanted> page = disk.index().wanted(null, Placement.BATCH_KEYS);
        while (!page.isEmpty() && !threads.isShutdown()) {
            disk.space().requireRoom();
            List<String> keys = Lists.transform(page, Index.Wanted::key);
            new BulkRefill(disk, coordinator, pace, repaired).fetch(keys);
            List<String> left = keys.stream()
                    .filter(key -> disk.index().row(key).hasWantedSinceMs())
                    .toList();
            Concurrently.forEach(left, BACKGROUND_COPIES, key -> {
                try {
                    Futures.await(start(key, true));
                } catch (RuntimeException problem) {
                    failure.set(problem);
                }
            });
            page = disk.index().wanted(page.getLast(), Placement.BATCH_KEYS);
        }
        RuntimeException last = failure.get();
        if (last != null) {
            throw last;
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private synchronized CompletableFuture<Void> start(String key, boolean throttled) {
        CompletableFuture<Void> copy = underWay.get(key);
        if (copy == null) {
            if (underWay.size() >= MAX_COPIES) {
                throw Failure.UNAVAILABLE.because("too many copies are being fetched");
            }
            try {
                copy = CompletableFuture.runAsync(() -> fetchAndEnd(key, throttled), threads);
            } catch (RejectedExecutionException closed) {
                throw Failure.UNAVAILABLE.because("the store is stopping", closed);
            }
            underWay.put(key, copy);
        }
        return copy;
    }

    private void fetchAndEnd(String key, boolean throttled) {
        try {
            Row row = disk.index().row(key);
            if (row.hasWantedSinceMs()) {
                fetchUnlessDeleted(key, row.getVote().getWrite(), throttled);
            }
        } finally {
            synchronized (this) {
                underWay.remove(key);
            }
        }
    }

    /** The others drop a deleted object's bytes at once, and its tombstone may be yet to come here. */
    private void fetchUnlessDeleted(String key, Write write, boolean throttled) {
        disk.space().requireRoom();
        try {
            fetch(key, write, throttled);
        } catch (RequestException failure) {
            if (!throttled
                    || new QuorumReader(coordinator).decided(List.of(key)).contains(Optional.of(write))) {
                unreadable.increment();
                throw failure;
            }
        }
    }

    private void fetch(String key, Write write, boolean throttled) {
        InputStream content = ObjectStream.whole(key, write, read -> {
            ByteString blocks = coordinator.reader().fetch(read);
            if (throttled) {
                pace.acquire(blocks.size());
            }
            return blocks;
        });
        StagedBytes staged = coordinator
                .uploader()
                .stage(key, content, Holders.only(coordinator.peers().self()));
        try {
            if (!staged.matches(write)) {
                throw new IllegalStateException("the copies of " + key + " do not match its SHA-256");
            }
            disk.writer().commit(batch -> {
                if (batch.refill(key, write, staged.payload())) {
                    repaired.increment();
                }
            });
        } finally {
            coordinator.uploader().discard(staged);
        }
    }
}
