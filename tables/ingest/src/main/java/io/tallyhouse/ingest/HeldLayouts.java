package io.tallyhouse.ingest;

import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.runtime.SharedBudget;
import java.util.IdentityHashMap;
import java.util.function.Supplier;

/** Bounds the layouts that waiting posts keep. A wide table's takes megabytes, however small the post is. */
final class HeldLayouts {
    private static final long TENANT_BYTES = 128 << 20;

    private final SharedBudget budget =
            SharedBudget.withShare(TENANT_BYTES, "this node has posts to too many tables in progress");
    private final IdentityHashMap<TableLayout, Integer> holders = new IdentityHashMap<>();

    <T> T holding(int tenant, TableLayout layout, Supplier<T> work) {
        int bytes = layout.estimatedBytes();
        hold(tenant, layout, bytes);
        try {
            return work.get();
        } finally {
            release(tenant, layout, bytes);
        }
    }

    private synchronized void hold(int tenant, TableLayout layout, int bytes) {
        if (!holders.containsKey(layout)) {
            budget.take(tenant, bytes);
        }
        holders.merge(layout, 1, Integer::sum);
    }

    private synchronized void release(int tenant, TableLayout layout, int bytes) {
        if (holders.computeIfPresent(layout, (_, count) -> count == 1 ? null : count - 1) == null) {
            budget.giveBack(tenant, bytes);
        }
    }
}
