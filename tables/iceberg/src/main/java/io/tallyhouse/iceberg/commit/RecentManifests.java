package io.tallyhouse.iceberg.commit;

import com.google.common.cache.Cache;
import io.tallyhouse.iceberg.metadata.RecentlyUsed;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * The small manifests and lists that engines have just stored through this node, whose commits then need not ask the store for
 * them. An object is written once, and a commit keeps none of these, so it does not matter whether the store still has one.
 */
public final class RecentManifests {
    private static final int MAX_BYTES = 64 << 10;
    private static final int OVERHEAD_BYTES = 200;

    private final Cache<String, byte[]> byKey;

    public RecentManifests(Duration life, LongSupplier nanos, long cacheBytes) {
        byKey = RecentlyUsed.cache(
                cacheBytes,
                life,
                nanos,
                (String key, byte[] content) -> OVERHEAD_BYTES + key.length() + content.length);
    }

    public void offer(String key, byte[] content) {
        if (key.endsWith(".avro") && content.length <= MAX_BYTES) {
            byKey.put(key, content);
        }
    }

    Optional<byte[]> take(String key) {
        return Optional.ofNullable(byKey.asMap().remove(key));
    }
}
