package io.tallyhouse.catalog.machine.queries;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.Share;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** The layout of the queries' rows. All are rows of the whole shard, so they start with tenant zero and their kind. */
public final class QueryKeys {
    public enum Kind {
        /** Tenant, inverted id, so that the newest come first. */
        QUERY(0xE0),
        JOB(0xE1),
        /** Tenant, the key's text. This and the next four kinds hold a query's id. */
        REQUEST_KEY(0xE2),
        /** As {@link #QUERY}, for those that have not ended. */
        OPEN(0xE3),
        /** Tenant, interrupted ones before the others, time of submission or of the last failure, id. */
        QUEUE(0xE4),
        /** Time, id: a lease or deadline that ends, or a row to forget. */
        TIMER(0xE5),
        /** Time, id: tidying that needs a worker. */
        TIDYING(0xE6),
        /** Tenant. */
        SHARE(0xE7),
        /** Running queries, when last served, tenant: the tenants that wait, in the order of their turns. */
        TURN(0xE8),
        /** The last reboot of all nodes that 0.3.0 noted. */
        DOUBT(0xE9),
        /** The wall time at which the ledger last went on from an old copy. */
        REBUILT_AT(0xEA),
        /** Present once the shard has all the queries of its own tenants, and no others. */
        MIGRATED(0xEB),
        /** In the first shard, the key of the next query that may have to be packed. */
        PACKED_UP_TO(0xEC),
        /** Home shard, id: a query that the first shard keeps only until that one has it. */
        PACKED(0xED),
        /** The tenant's queries that waited before it, time of submission, id: reads that have never run. */
        UNTRIED(0xEE),
        /** The start of the keys of {@link #TIMER} or {@link #TIDYING}: a past time before which that queue is empty. */
        QUEUE_START(0xEF),
        /** A pool's name and a zero byte, then as {@link #TURN}, which is for the shared workers. */
        POOL_TURN(0xF0),
        /** The same for {@link #UNTRIED}. */
        POOL_UNTRIED(0xF1);

        private final byte marker;

        Kind(int marker) {
            this.marker = (byte) marker;
        }

        public byte[] start() {
            return new byte[] {0, 0, 0, 0, marker};
        }

        byte[] end() {
            return new byte[] {0, 0, 0, 0, (byte) (marker + 1)};
        }

        byte[] of(long... numbers) {
            ByteBuffer key = ByteBuffer.allocate(start().length + numbers.length * Long.BYTES)
                    .put(start());
            Arrays.stream(numbers).forEach(key::putLong);
            return key.array();
        }

        byte[] of(QueryId id) {
            UUID uuid = UUID.fromString(id.getUuid());
            return of(id.getTenant(), ~uuid.getMostSignificantBits(), ~uuid.getLeastSignificantBits());
        }
    }

    private QueryKeys() {}

    static byte[] requestKey(int tenant, String key) {
        return Bytes.concat(Kind.REQUEST_KEY.of(tenant), key.getBytes(UTF_8));
    }

    static byte[] packed(Query query) {
        return withId(Kind.PACKED.of(query.getSubmitter().getHomeShard()), query.getId());
    }

    static byte[] turn(int tenant, Share share) {
        return turns(share.getPool(), share.getRunning(), share.getServedIndex(), tenant);
    }

    static byte[] turns(String pool, long... numbers) {
        return inPool(Kind.TURN, Kind.POOL_TURN, pool, numbers);
    }

    static byte[] untried(String pool, long... numbers) {
        return inPool(Kind.UNTRIED, Kind.POOL_UNTRIED, pool, numbers);
    }

    private static byte[] inPool(Kind shared, Kind named, String pool, long... numbers) {
        byte[] key = shared.of(numbers);
        return pool.isEmpty()
                ? key
                : Bytes.concat(
                        named.start(),
                        (pool + '\0').getBytes(UTF_8),
                        Arrays.copyOfRange(key, shared.start().length, key.length));
    }

    /** The rows that lead to a query in this state. */
    static List<byte[]> indexesOf(Query query) {
        QueryId id = query.getId();
        List<byte[]> keys = new ArrayList<>();
        if (!query.getRequestKey().isEmpty()) {
            keys.add(requestKey(id.getTenant(), query.getRequestKey()));
        }
        if (QueryStates.isOpen(query)) {
            keys.add(Kind.OPEN.of(id));
        }
        if (query.getState() == Query.State.QUEUED) {
            long place = query.getAttempt() > 0 && !query.hasFailedAtMs() ? 0 : 1;
            long sinceMs = query.hasFailedAtMs() ? query.getFailedAtMs() : query.getSubmittedAtMs();
            keys.add(withId(Kind.QUEUE.of(id.getTenant(), place, sinceMs), id));
        }
        if (query.getState() == Query.State.QUEUED && query.getAttempt() == 0 && query.hasQueuedBefore()) {
            keys.add(withId(untried(query.getPool(), query.getQueuedBefore(), query.getSubmittedAtMs()), id));
        }
        keys.add(withId(dueQueueOf(query).of(query.getDueMs()), id));
        return keys;
    }

    static Kind dueQueueOf(Query query) {
        boolean needsWorker = !QueryStates.isOpen(query) && query.getTidying() != Query.Tidying.FORGET;
        return needsWorker ? Kind.TIDYING : Kind.TIMER;
    }

    static byte[] startOf(Kind dueQueue) {
        return Bytes.concat(Kind.QUEUE_START.start(), dueQueue.start());
    }

    private static byte[] withId(byte[] start, QueryId id) {
        return Bytes.concat(start, id.getUuid().getBytes(UTF_8));
    }
}
