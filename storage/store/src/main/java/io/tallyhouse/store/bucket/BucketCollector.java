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
import io.tallyhouse.store.agreement.KeyChange;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.agreement.StagedBytes;
import io.tallyhouse.store.disk.Index;
import io.tallyhouse.store.disk.IndexBatch;
import io.tallyhouse.store.disk.Section;
import io.tallyhouse.store.format.Write;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only code that deletes copies from the bucket. It first sees a copy there, which shows that its claim was decided,
 * and only then asks the holders. If they no longer have that claim, they take it back only if theirs has no copy.
 */
public final class BucketCollector {
    private static final Logger LOG = LoggerFactory.getLogger(BucketCollector.class);

    /** Soon enough that nodes which restart often still sweep. */
    private static final Duration FIRST_SWEEP = Duration.ofHours(1);

    private final BucketDuties duties;
    private final Duration sweepInterval;
    private final BucketOwnership ownership;
    private final ForgottenCopies forgotten;
    private final Map<Integer, Integer> keptByGroup = new ConcurrentHashMap<>();
    private final Queue<Integer> unswept = new ArrayDeque<>();
    private long sweepDueNanos;
    private long sweptDoubt;

    public BucketCollector(BucketDuties duties, BucketOwnership ownership, Settings settings, MeterRegistry meters) {
        this.duties = duties;
        this.sweepInterval = settings.get(StoreSettings.ERASE).dividedBy(2);
        this.ownership = ownership;
        this.sweptDoubt = duties.disk().index().state().getDoubt().getUnsureThrough();
        this.forgotten = new ForgottenCopies(duties, settings.get(StoreSettings.BUCKET_GIVEN_UP));
        this.sweepDueNanos =
                System.nanoTime() + Comparators.min(FIRST_SWEEP, sweepInterval).toNanos();
        meters.gauge(
                "store.bucket.strays.kept",
                keptByGroup,
                kept -> kept.values().stream().mapToInt(Integer::intValue).sum());
    }

    /** The usual way: each holder notes the claims that its votes drop. */
    public void collectDropped() {
        if (ownership.isOwner()) {
            duties.work(Section.DROPPED_CLAIMS, this::collect, IndexBatch::forgetDropped);
        } else {
            fetchClaimedAndWanted();
        }
    }

    /** An owner would drop these claims for new ones, and fetch their copies then. */
    private void fetchClaimedAndWanted() {
        Index index = duties.disk().index();
        List<Index.Wanted> page = index.wanted(null, Placement.BATCH_KEYS);
        for (; !page.isEmpty(); page = index.wanted(page.getLast(), Placement.BATCH_KEYS)) {
            for (Index.Wanted wanted : page) {
                Write write = index.row(wanted.key()).getVote().getWrite();
                if (write.getClaim() != 0 && hasCopy(wanted.key(), write)) {
                    fetchIfWanted(Index.Claim.of(wanted.key(), write), write);
                }
            }
        }
    }

    /** Finds what that misses, such as the copy of a mover that died just after its object was deleted. */
    public void sweepIfDue() {
        long doubt = forgotten.noteDoubt().getUnsureThrough();
        // After a rebuild, reads may be waiting for a copy that only a sweep finds.
        if (System.nanoTime() - sweepDueNanos >= 0 || doubt != sweptDoubt) {
            sweptDoubt = doubt;
            sweepDueNanos = System.nanoTime();
            ownership.renew();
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
        if (duties.bucket().find(duties.nameOf(claim)).isPresent()) {
            return collectSeen(claim, true);
        }
        duties.bucket().abortUploads(duties.nameOf(claim));
        return true;
    }

    private boolean collectSeen(Index.Claim claim, boolean mayDelete) {
        Write write = duties.decided(claim.key());
        if (claim.equals(Index.Claim.of(claim.key(), write))) {
            return true;
        }
        if (write.getId() == claim.writeId() && !write.getInBucket()) {
            fetchIfWanted(claim, write);
            return false;
        }
        // A rebuild can go back to an earlier claim, whose copy has been deleted since.
        if (write.getId() == claim.writeId() && !hasCopy(claim.key(), write)) {
            Write adopted = write.toBuilder().setClaim(claim.ballot()).build();
            if (hasCopy(claim.key(), adopted)) {
                duties.coordinator().proposer().apply(List.of(KeyChange.amend(claim.key(), write, adopted)));
            }
            return false;
        }
        if (!mayDelete || !ownership.isOwner()) {
            return false;
        }
        duties.bucket().delete(duties.nameOf(claim));
        return true;
    }

    private boolean hasCopy(String key, Write write) {
        return TieredReader.hasCopy(
                Optional.of(duties.bucket()), duties.coordinator().placement(), key, write);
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
            Optional<BucketClient.Found> copy = duties.bucket().find(name);
            if (copy.isPresent() && !collectStray(name, copy.get())) {
                kept++;
            }
        }
        keptByGroup.put(group, kept);
        if (kept > 0) {
            LOG.warn(
                    "The store keeps {} objects under {} that it may have lost track of",
                    kept,
                    duties.bucket().urlOf(group));
        }
        if (ownership.isOwner()) {
            duties.bucket().abortUploads(group, unknown);
        }
    }

    /** False if it is kept. Without its key, the holders cannot be asked about it. */
    private boolean collectStray(CopyName name, BucketClient.Found copy) {
        Index.Claim claim = new Index.Claim(name.ballot(), name.writeId(), copy.key());
        if (copy.key().isEmpty() || !duties.nameOf(claim).equals(name)) {
            return false;
        }
        // Even if the holders know the write, another cluster that shares it may have made this copy.
        boolean mayDelete = ownership.isOwner() && !forgotten.mayInclude(copy);
        return collectSeen(claim, mayDelete) || mayDelete;
    }
}
