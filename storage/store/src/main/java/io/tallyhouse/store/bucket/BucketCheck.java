package io.tallyhouse.store.bucket;

import com.google.common.base.Throwables;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.BucketException;
import io.tallyhouse.store.StoreSettings;
import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkServiceException;

/**
 * Finds out whether this node can use the bucket, and whether that is the one in which its objects are. An empty object
 * under the cluster's id marks that one.
 */
public record BucketCheck(BucketClient bucket, boolean hasMovedObjects) {
    private static final Logger LOG = LoggerFactory.getLogger(BucketCheck.class);
    private static final String MARK = "in-use";
    private static final Set<Integer> PASSING_STATUSES = Set.of(408, 409, 429);

    /** A wrong setting stops the node. An outage does not, since most of its work needs no bucket. */
    public void atStart() {
        try {
            run();
        } catch (RequestException failure) {
            String detail =
                    Objects.requireNonNullElse(failure.getCause(), failure).getMessage();
            if (BucketException.isCauseOf(failure)
                    && Throwables.getCausalChain(failure).stream().noneMatch(BucketCheck::isOutage)) {
                throw new IllegalArgumentException(
                        "cannot use the bucket %s: %s".formatted(bucket.address(), detail), failure);
            }
            LOG.warn("The node starts without the bucket {}, and will keep trying it: {}", bucket.address(), detail);
        }
    }

    /** Needs each right that the store does. */
    void run() {
        bucket.requireListable();
        if (!isInUse() && hasMovedObjects) {
            throw new IllegalArgumentException(
                    ("this cluster has moved objects to a bucket, but %s is missing: correct %s,"
                                    + " or create that empty object to go on with this bucket")
                            .formatted(bucket.urlOf(MARK), StoreSettings.BUCKET.key()));
        }
        bucket.requireWritable();
    }

    /** Only a node that is about to move an object marks the place, since it knows whether any have moved before. */
    void beforeMoving() {
        run();
        bucket.writeMark(MARK, "");
    }

    boolean isInUse() {
        return bucket.find(MARK).isPresent();
    }

    private static boolean isOutage(Throwable cause) {
        return cause instanceof IOException
                || (cause instanceof SdkServiceException answer
                        && (answer.statusCode() >= 500 || PASSING_STATUSES.contains(answer.statusCode())));
    }
}
