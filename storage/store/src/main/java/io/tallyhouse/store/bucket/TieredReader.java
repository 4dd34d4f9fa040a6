package io.tallyhouse.store.bucket;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.BucketException;
import io.tallyhouse.store.StoreSettings;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Deadline;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.Blocks;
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

    /** Whether the bucket has an object of the right name and size. */
    static boolean hasCopy(Optional<BucketClient> bucket, Placement placement, String key, Write write) {
        return require(bucket)
                .find(CopyName.of(placement, Index.Claim.of(key, write)))
                .filter(found -> found.framedSize() == Blocks.framedSize(write.getSize()))
                .isPresent();
    }

    /** The same, unless a read has met damage in it that is still there. */
    public static boolean hasSoundCopy(Optional<BucketClient> bucket, Placement placement, String key, Write write) {
        CopyName name = CopyName.of(placement, Index.Claim.of(key, write));
        Read suspect = require(bucket).damagedRanges().get(name);
        try (BucketRange range = new BucketRange(require(bucket), name, write.getSize(), write.getSize())) {
            return hasCopy(bucket, placement, key, write)
                    && (suspect == null || range.fetchIfIntact(suspect).isPresent());
        }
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
        CopyName name = CopyName.of(coordinator.placement(), Index.Claim.of(read.getKey(), write));
        return new BucketRange(require(bucket), name, write.getSize(), endOffset);
    }

    private static BucketClient require(Optional<BucketClient> bucket) {
        return bucket.orElseThrow(() -> BucketException.unavailable(
                "the file is in a bucket, and this node has no " + StoreSettings.BUCKET.key(),
                "no bucket is set",
                null));
    }
}
