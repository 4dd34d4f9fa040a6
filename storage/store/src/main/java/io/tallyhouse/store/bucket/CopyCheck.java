package io.tallyhouse.store.bucket;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.store.agreement.Deadline;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.format.Read;
import java.time.Duration;
import software.amazon.awssdk.awscore.exception.AwsServiceException;

/** Tells a copy that the bucket has lost, damaged or cannot read from an outage of the whole bucket. */
record CopyCheck(BucketClient bucket, CopyName name, long size) {
    private static final int LEAST_RETRIES = 2;
    private static final Duration PAUSE = Duration.ofMillis(100);
    /** Three minutes by default. Amazon throttles a prefix while it scales, and old MinIO reports damage in the same way. */
    private static final int THROTTLED_PATIENCES = 36;

    /** Whether the bucket has an object of the right name and size. */
    boolean exists() {
        return bucket.find(name)
                .filter(found -> found.framedSize() == Blocks.framedSize(size))
                .isPresent();
    }

    /**
     * The same, unless a read has met trouble in it that is still there. A failure is the copy's own if it lasts for all
     * of the patience, while another object can be read before and after each try. Otherwise it is thrown.
     * So is one that looks like throttling, until calls have met it for far longer.
     */
    boolean isSound(Duration patience) {
        try {
            return isSoundNow();
        } catch (RequestException failure) {
            String witness = bucket.otherThan(name).stream()
                    .filter(bucket::canRead)
                    .findFirst()
                    .orElseThrow(() -> failure);
            boolean throttled = isThrottling(failure);
            Deadline deadline = new Deadline(patience);
            for (int retries = 0; retries < LEAST_RETRIES || deadline.remainingNanos() > 0; retries++) {
                Uninterruptibles.sleepUninterruptibly(PAUSE);
                try {
                    return isSoundNow();
                } catch (RequestException again) {
                    throttled |= isThrottling(again);
                    if (!bucket.canRead(witness)) {
                        throw again;
                    }
                }
            }
            long nowNanos = System.nanoTime();
            long sinceNanos = bucket.throttledSince().computeIfAbsent(name, _ -> nowNanos);
            if (throttled
                    && nowNanos - sinceNanos
                            < patience.multipliedBy(THROTTLED_PATIENCES).toNanos()) {
                throw failure;
            }
            return false;
        }
    }

    /** The answer to a HEAD has no code, and MinIO has one of its own for what it cannot read. */
    private static boolean isThrottling(RequestException failure) {
        return Throwables.getCausalChain(failure).stream()
                .anyMatch(cause -> cause instanceof AwsServiceException answer
                        && (answer.statusCode() == 429 || answer.statusCode() == 503)
                        && !"SlowDownRead".equals(answer.awsErrorDetails().errorCode()));
    }

    private boolean isSoundNow() {
        Read suspect = bucket.damagedRanges().get(name);
        try (BucketRange range = new BucketRange(bucket, name, size, size)) {
            boolean sound =
                    exists() && (suspect == null || range.fetchIfIntact(suspect).isPresent());
            bucket.throttledSince().remove(name);
            return sound;
        }
    }
}
