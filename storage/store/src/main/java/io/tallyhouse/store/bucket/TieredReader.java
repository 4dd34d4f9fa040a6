package io.tallyhouse.store.bucket;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.BucketException;
import io.tallyhouse.store.StoreSettings;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Deadline;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.Index;
import io.tallyhouse.store.format.Read;
import io.tallyhouse.store.format.Write;
import java.io.Closeable;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Fetches blocks of one write from wherever they are, and follows them if they move to the bucket meanwhile. */
public final class TieredReader implements Closeable {
    private final Coordinator coordinator;
    private final Optional<BucketClient> bucket;
    private final Supplier<Write> lookUp;
    private final long endOffset;
    private final boolean hurried;
    private Write write;
    private @Nullable BucketRange range;

    /** @param lookUp gives the write as it is decided now, or throws if it has been deleted */
    public TieredReader(
            Coordinator coordinator,
            Optional<BucketClient> bucket,
            Supplier<Write> lookUp,
            long endOffset,
            boolean hurried) {
        this.coordinator = coordinator;
        this.bucket = bucket;
        this.lookUp = lookUp;
        this.endOffset = endOffset;
        this.hurried = hurried;
        this.write = lookUp.get();
    }

    static boolean hasCopy(Optional<BucketClient> bucket, Placement placement, String key, Write write) {
        return check(bucket, placement, key, write).exists();
    }

    public static boolean hasSoundCopy(
            Optional<BucketClient> bucket, Coordinator coordinator, String key, Write write) {
        return check(bucket, coordinator.placement(), key, write).isSound(coordinator.timeout());
    }

    public static Optional<String> urlOfCopy(
            Optional<BucketClient> bucket, Placement placement, String key, Write write) {
        return bucket.filter(_ -> write.getInBucket())
                .map(client -> client.urlOf(CopyName.of(placement, Index.Claim.of(key, write))));
    }

    private static CopyCheck check(Optional<BucketClient> bucket, Placement placement, String key, Write write) {
        return new CopyCheck(require(bucket), CopyName.of(placement, Index.Claim.of(key, write)), write.getSize());
    }

    public ByteString fetch(Read read) {
        if (hurried && range == null && write.getInBucket() && require(bucket).seemsDown()) {
            range = newRange(read).briefly();
            return fromBucket(read);
        }
        try {
            return fetchPatiently(read);
        } catch (RequestException failure) {
            bucket.ifPresent(client -> client.noteVainWait(failure));
            if (write.getInBucket()) {
                require(bucket).damagedRanges().put(nameOf(read), read);
            }
            throw failure;
        }
    }

    private ByteString fetchPatiently(Read read) {
        for (Deadline deadline = new Deadline(coordinator.timeout()); ; ) {
            try {
                return write.getInBucket()
                        ? fromBucket(read)
                        : coordinator.reader().fetch(read);
            } catch (RequestException unreadable) {
                close();
                write = lookUp.get();
                deadline.pauseOrThrow(unreadable);
            }
        }
    }

    @Override
    public void close() {
        if (range != null) {
            range.close();
            range = null;
        }
    }

    /** A holder that does not see the copy in the bucket keeps its own. */
    private ByteString fromBucket(Read read) {
        try {
            if (range == null) {
                range = newRange(read);
            }
            return range.fetch(read);
        } catch (RequestException ofBucket) {
            try {
                return coordinator.reader().fetch(read);
            } catch (RequestException _) {
                throw ofBucket;
            }
        }
    }

    private BucketRange newRange(Read read) {
        return new BucketRange(require(bucket), nameOf(read), write.getSize(), endOffset);
    }

    private CopyName nameOf(Read read) {
        return CopyName.of(coordinator.placement(), Index.Claim.of(read.getKey(), write));
    }

    private static BucketClient require(Optional<BucketClient> bucket) {
        return bucket.orElseThrow(() -> BucketException.unavailable(
                "the file is in a bucket, and this node has no " + StoreSettings.BUCKET.key(),
                "no bucket is set",
                null));
    }
}
