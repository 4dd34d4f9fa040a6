package io.tallyhouse.store.repair;

import com.google.common.util.concurrent.RateLimiter;
import io.tallyhouse.model.Futures;
import io.tallyhouse.store.agreement.Acceptor;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.Row;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Drops the rows of groups that this node has left. Compaction and the sweep then free their bytes. */
public record Evictor(
        StoreDisk disk, Coordinator coordinator, Holdings holdings, Acceptor acceptor, RateLimiter rowsPerSecond) {
    public void evictAll() {
        Set<Integer> left = holdings.left();
        if (left.isEmpty()) {
            return;
        }
        Futures.await(acceptor.afterAdmittedVotes());
        Placement placement = coordinator.placement();
        List<Map.Entry<String, Row>> rows = disk.index().rows("", "", Placement.BATCH_KEYS);
        while (!rows.isEmpty()) {
            List<Map.Entry<String, Row>> dropped = rows.stream()
                    .filter(row -> left.contains(placement.groupOf(row.getKey())))
                    .toList();
            if (Thread.currentThread().isInterrupted()) {
                return;
            }
            if (!dropped.isEmpty()) {
                rowsPerSecond.acquire(dropped.size());
                disk.writer()
                        .commit(batch -> dropped.forEach(
                                row -> batch.forget(row.getKey(), row.getValue().getSequence())));
            }
            rows = disk.index().rows("", rows.getLast().getKey(), Placement.BATCH_KEYS);
        }
        disk.writer().commit(batch -> batch.changeTenures(tenures -> left.forEach(tenures::removeGroups)));
    }
}
