package io.tallyhouse.catalog.client.review;

import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.model.TableId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** How far this node has come with one request for a {@link Review}, so that a shard's outage does not undo it all. */
final class ReviewProgress {
    enum Step {
        RELEASE_STRAYS,
        SPREAD_RETENTION,
        RECOUNT_SIZE
    }

    private record Done(Step step, int tenant) {}

    private final Set<Done> done = new HashSet<>();
    private final Map<Integer, TableId> lastTables = new HashMap<>();
    private long request;

    /** Another request means that some shard has gone back in time since, so nothing counts as reviewed. */
    void turnTo(long wanted) {
        if (wanted != request) {
            request = wanted;
            done.clear();
            lastTables.clear();
        }
    }

    void once(Step step, TenantAccount tenant, Runnable work) {
        Done mark = new Done(step, tenant.id());
        if (!done.contains(mark)) {
            work.run();
            done.add(mark);
        }
    }

    Optional<TableId> lastTable(int shard) {
        return Optional.ofNullable(lastTables.get(shard));
    }

    void reached(int shard, TableId table) {
        lastTables.put(shard, table);
    }
}
