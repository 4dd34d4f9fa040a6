package io.tallyhouse.store.bucket;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.store.ObjectStream;
import io.tallyhouse.store.StoreSettings;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Holders;
import io.tallyhouse.store.agreement.StagedBytes;
import io.tallyhouse.store.disk.Index;
import io.tallyhouse.store.disk.IndexBatch;
import io.tallyhouse.store.disk.Section;
import io.tallyhouse.store.format.Report;
import io.tallyhouse.store.format.Write;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only code that deletes copies from the bucket. It first sees a copy there, which shows that its claim was decided,
 * and only then asks the holders. If they no longer have that claim, they never will again.
 */
public final class BucketCollector {
    private static final Logger LOG = LoggerFactory.getLogger(BucketCollector.class);

    /** Soon enough that nodes which restart often still sweep. */
    private static final Duration FIRST_SWEEP = Duration.ofHours(1);

    private final BucketDuties duties;
    private final Duration sweepInterval;
    private final Instant givenUpBefore;
    private final Map<Integer, Integer> keptByGroup = new ConcurrentHashMap<>();
    private final Queue<Integer> unswept = new ArrayDeque<>();
    private long sweepDueNanos;

    public BucketCollector(BucketDuties duties, Settings settings, MeterRegistry meters) {
        this.duties = duties;
        this.sweepInterval = settings.get(StoreSettings.ERASE).dividedBy(2);
        this.givenUpBefore = settings.get(StoreSettings.BUCKET_GIVEN_UP);
        this.sweepDueNanos =
                System.nanoTime() + Comparators.min(FIRST_SWEEP, sweepInterval).toNanos();
        meters.gauge(
                "store.bucket.strays.kept",
                keptByGroup,
                kept -> kept.values().stream().mapToInt(Integer::intValue).sum());
    }

    /** The usual way: each holder notes the claims that its votes drop. */
    public void collectDropped() {
        duties.work(Section.DROPPED_CLAIMS, this::collect, IndexBatch::forgetDropped);
    }

    /** Finds what that misses, such as the copy of a mover that died just after its object was deleted. */
    public void sweepIfDue() {
        if (System.nanoTime() - sweepDueNanos >= 0) {
            Set<Integer> own = duties.ownGroups();
            keptByGroup.keySet().retainAll(own);
            unswept.addAll(Sets.difference(own, Set.copyOf(unswept)));
            sweepDueNanos = System.nanoTime() + sweepInterval.toNanos();
        }
        while (!unswept.isEmpty()) {
            int group = unswept.remove();
            try {
                sweep(group);
            } catch (RequestException failure) {
                unswept.add(group);
                throw failure;
            }
        }
    }

    /** False if the copy must be looked at again. */
    boolean collect(Index.Claim claim) {
        return duties.bucket().find(duties.nameOf(claim)).isEmpty() || collectSeen(claim);
    }

    private boolean collectSeen(Index.Claim claim) {
        Write write = duties.decided(claim.key());
        if (claim.equals(Index.Claim.of(claim.key(), write))) {
            return true;
        }
        if (write.getId() == claim.writeId() && !write.getInBucket()) {
            fetchIfWanted(claim, write);
            return false;
        }
        duties.bucket().delete(duties.nameOf(claim));
        return true;
    }

    /** A rebuild can go back to a vote from before the move, whose holders have none of the bytes. */
    private void fetchIfWanted(Index.Claim claim, Write write) {
        Coordinator coordinator = duties.coordinator();
        String key = claim.key();
        if (!duties.disk().index().row(key).hasWantedSinceMs()) {
            return;
        }
        try (BucketRange range =
                new BucketRange(duties.bucket(), duties.nameOf(claim), write.getSize(), write.getSize())) {
            StagedBytes staged = coordinator
                    .uploader()
                    .stage(
                            key,
                            ObjectStream.whole(key, write, range::fetch),
                            Holders.only(coordinator.peers().self()));
            if (staged.matches(write)) {
                duties.disk().writer().commit(batch -> batch.refill(key, write, staged.payload()));
            }
            coordinator.uploader().discard(staged);
        } catch (RequestException failure) {
            // Its claim may have been dropped for being damaged, which is no reason to stop collecting others.
            throw Failure.UNAVAILABLE.because("cannot fetch %s: %s".formatted(key, failure.getMessage()), failure);
        }
    }

    private void sweep(int group) {
        Predicate<CopyName> unknown = name -> !duties.disk().index().hasClaim(name.ballot(), name.writeId());
        int kept = 0;
        for (CopyName name : duties.bucket().list(group, unknown)) {
            String key = duties.bucket().find(name).map(BucketClient.Found::key).orElse("");
            Index.Claim claim = new Index.Claim(name.ballot(), name.writeId(), key);
            if (key.isEmpty() || !duties.nameOf(claim).equals(name)) {
                continue;
            }
            if (mayHaveBeenForgotten(claim)) {
                kept++;
            } else {
                var _ = collectSeen(claim);
            }
        }
        keptByGroup.put(group, kept);
        if (kept > 0) {
            LOG.warn(
                    "The store keeps {} objects under {} that it may have lost track of",
                    kept,
                    duties.bucket().urlOf(group));
        }
        duties.bucket().abortUploads(group, unknown);
    }

    /** A disk that missed a rebuild or a vouch may yet bring the row back, and it has no bytes of its own. */
    private boolean mayHaveBeenForgotten(Index.Claim claim) {
        long unsureThrough = duties.poller().reports().values().stream()
                .mapToLong(Report::getUnsureThrough)
                .reduce(duties.disk().index().state().getUnsureThrough(), Math::max);
        return claim.ballot() <= unsureThrough
                && !Instant.EPOCH.plusNanos(claim.ballot()).isBefore(givenUpBefore);
    }
}
