package io.tallyhouse.store.bucket;

import com.google.common.collect.Iterators;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.BucketException;
import io.tallyhouse.runtime.ErasureTime;
import io.tallyhouse.runtime.Scheduling;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.store.ObjectStream;
import io.tallyhouse.store.StoreSettings;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.KeyChange;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.BatchWriter;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.disk.Index;
import io.tallyhouse.store.disk.IndexBatch;
import io.tallyhouse.store.format.Read;
import io.tallyhouse.store.format.Vote;
import io.tallyhouse.store.format.Write;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves large objects to the bucket, oldest first: it claims a name, uploads, reads the copy back, and records it. Both
 * records are decisions of the key's holders, and the second holds only while the first stands. So a copy whose claim
 * has been dropped can never be recorded, however long its mover was paused. See journal/design/bucket.md.
 */
public final class BucketMover implements Closeable {
    private static final int MOVES_AT_ONCE = 8;

    /** In maintenance intervals: how long a claim that led to nothing is left alone. */
    private static final int CLAIM_REST = 20;

    private final BucketDuties duties;
    private final BucketOwnership ownership;
    private final Index index;
    private final Coordinator coordinator;
    private final BucketCollector collector;
    private final Duration after;
    private final Duration claimRest;
    private final Semaphore places = new Semaphore(MOVES_AT_ONCE);
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("store-bucket-", 0).daemon().factory());
    private final Set<String> underWay = ConcurrentHashMap.newKeySet();
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
    private volatile boolean bucketWorks;

    public BucketMover(BucketDuties duties, BucketOwnership ownership, BucketCollector collector, Settings settings) {
        this.ownership = ownership;
        this.duties = duties;
        this.index = duties.disk().index();
        this.coordinator = duties.coordinator();
        this.collector = collector;
        this.after = settings.get(StoreSettings.BUCKET_AFTER);
        this.claimRest = settings.get(StoreSettings.MAINTENANCE_INTERVAL).multipliedBy(CLAIM_REST);
    }

    /** When the oldest object that is overdue here should have gone, whichever node is to move it. */
    public Optional<Long> dueSinceMs() {
        return index.outgoing(null, 1).stream()
                .map(oldest -> oldest.sinceMs() + after.toMillis())
                .filter(dueMs -> dueMs <= coordinator.clock().millis())
                .findFirst();
    }

    /** Starts a move of each object that is due, unless the bucket fails. Then it throws the last failure of any move. */
    public void moveAll() {
        markEarlierRows();
        try {
            startAll();
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
        RuntimeException last = failure.getAndSet(null);
        if (last != null) {
            throw last;
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private void startAll() throws InterruptedException {
        boolean renewed = false;
        List<Index.Wanted> page = index.outgoing(null, 1);
        for (; !page.isEmpty() && ownership.isOwner(); page = index.outgoing(page.getLast(), Placement.BATCH_KEYS)) {
            Set<Integer> own = duties.ownGroups();
            Set<String> nearlyFull = duties.nearlyFullNodes();
            Placement placement = coordinator.placement();
            for (Index.Wanted entry : page) {
                String key = entry.key();
                boolean young = coordinator.clock().millis() - entry.sinceMs() < after.toMillis();
                if (young && nearlyFull.isEmpty()) {
                    return;
                }
                boolean due =
                        !young || !Collections.disjoint(placement.holders(key).all(), nearlyFull);
                if (due && own.contains(placement.groupOf(key)) && !underWay.contains(key)) {
                    requireWorkingBucket();
                    if (!renewed) {
                        ownership.renew();
                        renewed = true;
                    }
                    places.acquire();
                    underWay.add(key);
                    threads.execute(() -> moveAndEnd(key));
                }
            }
        }
    }

    /** During an outage this spares the holders a claim for each attempt. */
    private void requireWorkingBucket() {
        if (!bucketWorks) {
            new BucketCheck(duties.bucket(), duties.haveObjectsMoved()).beforeMoving();
            bucketWorks = true;
        }
    }

    private void moveAndEnd(String key) {
        try {
            Scheduling.PATIENT.applyToThisThread();
            Vote vote = index.row(key).getVote();
            long claimedAtMs = TimeUnit.NANOSECONDS.toMillis(vote.getWrite().getClaim());
            if (IndexBatch.isLarge(vote)
                    && !vote.getWrite().getInBucket()
                    && ErasureTime.hasPassed(
                            claimRest, claimedAtMs, coordinator.clock().millis())) {
                move(key, vote.getWrite());
            }
        } catch (RuntimeException problem) {
            if (problem instanceof RequestException failed && BucketException.isCauseOf(failed)) {
                bucketWorks = false;
            }
            failure.set(problem);
        } finally {
            underWay.remove(key);
            places.release();
        }
    }

    private void move(String key, Write local) {
        Write claimed = local.toBuilder().setClaim(coordinator.ballots().next()).build();
        if (!amend(key, local, claimed)) {
            return;
        }
        Index.Claim claim = Index.Claim.of(key, claimed);
        CopyName name = duties.nameOf(claim);
        duties.bucket().upload(name, key, local.getSize(), (first, end) -> blocks(claim, first, end));
        verify(name, key, local);
        if (!amend(key, claimed, claimed.toBuilder().setInBucket(true).build())) {
            // The holders may have looked for this copy before it was there.
            var _ = collector.collect(claim);
        }
    }

    private boolean amend(String key, Write expected, Write amended) {
        KeyChange change = KeyChange.amend(key, expected, amended);
        coordinator.proposer().apply(List.of(change));
        return change.outcome().equals(Optional.of(amended));
    }

    /** With their checksums, so that any range can be verified by itself. */
    private InputStream blocks(Index.Claim claim, long first, long end) {
        Iterator<Long> starts = LongStream.iterate(first, block -> block < end, block -> block + Blocks.CHUNK_BLOCKS)
                .iterator();
        return new SequenceInputStream(Iterators.asEnumeration(Iterators.transform(
                starts,
                block -> coordinator
                        .reader()
                        .fetch(Read.newBuilder()
                                .setKey(claim.key())
                                .setWriteId(claim.writeId())
                                .setFirstBlock(block)
                                .setBlockCount((int) Math.min(Blocks.CHUNK_BLOCKS, end - block))
                                .build())
                        .newInput())));
    }

    /** By the code that will serve it, against the hash that was taken when its writer sent it. */
    private void verify(CopyName name, String key, Write write) {
        try (BucketRange range = new BucketRange(duties.bucket(), name, write.getSize(), write.getSize());
                HashingInputStream content =
                        new HashingInputStream(Hashing.sha256(), ObjectStream.whole(key, write, range::fetch))) {
            ByteStreams.exhaust(content);
            if (!write.getSha256().equals(ByteString.copyFrom(content.hash().asBytes()))) {
                throw duties.bucket().damage(name);
            }
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private void markEarlierRows() {
        if (index.state().getLargeRowsMarked()) {
            return;
        }
        BatchWriter writer = duties.disk().writer();
        index.pagesOfRows()
                .takeWhile(_ -> !Thread.currentThread().isInterrupted())
                .filter(page -> page.stream()
                        .anyMatch(row -> IndexBatch.isLarge(row.getValue().getVote())))
                .forEach(page -> writer.commit(batch -> page.forEach(row -> batch.markIfLarge(row.getKey()))));
        if (!Thread.currentThread().isInterrupted()) {
            writer.commit(batch -> batch.state().setLargeRowsMarked(true));
        }
    }
}
