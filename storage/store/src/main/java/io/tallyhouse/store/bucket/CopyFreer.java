package io.tallyhouse.store.bucket;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.Failure;
import io.tallyhouse.store.disk.Index;
import io.tallyhouse.store.disk.IndexBatch;
import io.tallyhouse.store.disk.Section;
import io.tallyhouse.store.format.Write;
import java.util.Optional;

/**
 * Gives up this node's bytes of objects that are in the bucket. Its own vote is not enough, since the others may yet
 * decide otherwise. It also looks for the copy itself, in case the mover's settings named another bucket.
 */
public record CopyFreer(BucketDuties duties, Counter missing) {
    public CopyFreer(BucketDuties duties, MeterRegistry meters) {
        this(duties, meters.counter("store.bucket.missing"));
    }

    public void freeAll() {
        duties.work(Section.FREEABLE, this::isSafelyInBucket, IndexBatch::free);
    }

    private boolean isSafelyInBucket(Index.Claim claim) {
        Write write = duties.decided(claim.key());
        if (!write.getInBucket() || !claim.equals(Index.Claim.of(claim.key(), write))) {
            return false;
        }
        if (TieredReader.hasCopy(
                Optional.of(duties.bucket()), duties.coordinator().placement(), claim.key(), write)) {
            return true;
        }
        if (duties.decided(claim.key()).equals(write)) {
            missing.increment();
            throw Failure.UNAVAILABLE.because("%s is missing, so this node keeps its copy of %s"
                    .formatted(duties.bucket().urlOf(duties.nameOf(claim)), claim.key()));
        }
        return false;
    }
}
