package io.tallyhouse.iceberg.metadata;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.Weigher;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Caches for what an engine's load brings and its commit needs again a moment later. A full Caffeine cache turns away an entry
 * that has been used only once, which in a burst of engines is every one.
 */
public final class RecentlyUsed {
    private RecentlyUsed() {}

    public static <K, V> Cache<K, V> cache(long maxBytes, Weigher<K, V> bytes) {
        return builder(maxBytes, bytes).build();
    }

    /** @param life from when an entry is put */
    public static <K, V> Cache<K, V> cache(long maxBytes, Duration life, LongSupplier nanos, Weigher<K, V> bytes) {
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return nanos.getAsLong();
            }
        };
        return builder(maxBytes, bytes).ticker(ticker).expireAfterWrite(life).build();
    }

    private static <K, V> CacheBuilder<K, V> builder(long maxBytes, Weigher<K, V> bytes) {
        // With more segments, each would have only its share of the bytes.
        return CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(maxBytes)
                .weigher(bytes);
    }
}
