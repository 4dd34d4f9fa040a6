package io.tallyhouse.query.engine.scan;

import io.tallyhouse.data.columns.StoredColumn;
import io.tallyhouse.query.engine.sandbox.Audience;
import java.lang.ref.SoftReference;
import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** A place in the cache. Whoever first holds it fills it with the file, or with the footer of a sparse one. */
final class CachedFile {
    record Outage(String message, long atNanos) {}

    /** Why it last could not be filled. The lock for filling guards it. */
    @Nullable
    Outage outage;

    record Key(Audience audience, UUID file) {}

    final Key key;
    final Path path;
    final long firstChargeBytes;
    final Lock filling = new ReentrantLock();
    volatile boolean isFilled;
    /** Files can each have another, and a footer is soon read again. */
    volatile SoftReference<@Nullable StoredColumn> layout = new SoftReference<>(null);

    // The cache's lock guards these.
    long rangeBytes;
    int holders;
    boolean isPopular;
    /** A range of it found no room. */
    boolean hasOverflowed;

    Instant keptUntil = Instant.MIN;

    CachedFile(Key key, Path path, long firstChargeBytes) {
        this.key = key;
        this.path = path;
        this.firstChargeBytes = firstChargeBytes;
    }

    long chargedBytes() {
        return firstChargeBytes + rangeBytes;
    }
}
