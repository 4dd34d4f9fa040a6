package io.tallyhouse.catalog.queries;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.tallyhouse.catalog.queries.proto.Query;
import io.tallyhouse.catalog.queries.proto.QueryId;
import io.tallyhouse.catalog.queries.proto.Share;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** The layout of the queries' rows. All are rows of the whole shard, so they start with tenant zero and their kind. */
final class QueryKeys {
    enum Kind {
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
        UNTRIED(0xEE);

        private final byte marker;

        Kind(int marker) {
            this.marker = (byte) marker;
        }

        byte[] start() {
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
        return Kind.TURN.of(share.getRunning(), share.getServedIndex(), tenant);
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
            keys.add(withId(Kind.UNTRIED.of(query.getQueuedBefore(), query.getSubmittedAtMs()), id));
        }
        boolean needsWorker = !QueryStates.isOpen(query) && query.getTidying() != Query.Tidying.FORGET;
        keys.add(withId((needsWorker ? Kind.TIDYING : Kind.TIMER).of(query.getDueMs()), id));
        return keys;
    }

    private static byte[] withId(byte[] start, QueryId id) {
        return Bytes.concat(start, id.getUuid().getBytes(UTF_8));
    }
}
