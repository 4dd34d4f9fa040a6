package io.tallyhouse.query.results;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Bounds the pages that a node has in memory for its readers, and each tenant's part of them. The others wait. */
final class PageMemory {
    private static final int NODE_MIB = 64;
    private static final int TENANT_MIB = 8;

    private final Semaphore node = new Semaphore(NODE_MIB, true);
    private final LoadingCache<Integer, Semaphore> tenants =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new Semaphore(TENANT_MIB, true)));

    /** A page that is larger than a tenant's part is its only one meanwhile. */
    <T> T holding(int tenant, long bytes, Supplier<T> work) {
        long mebibytes = Math.ceilDiv(bytes, 1 << 20);
        return holding(
                tenants.getUnchecked(tenant),
                Math.clamp(mebibytes, 1, TENANT_MIB),
                () -> holding(node, Math.clamp(mebibytes, 1, NODE_MIB), work));
    }

    private static <T> T holding(Semaphore permits, int count, Supplier<T> work) {
        permits.acquireUninterruptibly(count);
        try {
            return work.get();
        } finally {
            permits.release(count);
        }
    }
}
