package io.tallyhouse.catalog.client.queries;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.catalog.protocol.queries.Lifetimes;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.model.catalog.RequestKey;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What the routes need beyond the {@link QueryLedger}: the parts that know of workers and stored results. */
public interface QueryService {
    /** Where a reader is in a result. */
    record Place(int page, int row) {
        public static final Place START = new Place(0, 0);
    }

    /**
     * @param json an object with the fields {@code columns} and {@code rows}
     * @param next empty at the result's end
     */
    record Rows(ByteString json, Optional<Place> next) {}

    QueryLedgers ledgers();

    Lifetimes lifetimes();

    /** The statement with each placeholder replaced by its value. It is refused if it grows past the limit. */
    String withParameters(String sql, List<JsonNode> values, int maxChars);

    /** False for a write, and for a statement that is too long to tell cheaply. */
    boolean surelyOnlyReads(String sql);

    /** Whether it deletes, drops, ends a transaction or is a driver's greeting, which no quota may prevent. */
    boolean servesRemoving(String sql);

    /** If the job is a COMMIT or a ROLLBACK, the key that all this sender's attempts to end its transaction share. */
    Optional<RequestKey> endingKey(Job job, String credential);

    /** A token with which a COMMIT or a ROLLBACK fails as too late. */
    String endedTransaction();

    /** Whether this node may run the queries of a tenant that has this pool. */
    boolean runsHere(String pool);

    /** As {@link QueryLedger#submit}, and finds the query a worker. */
    QueryRecord submit(QueryCommand.Submit.Builder submit);

    /**
     * The result of a short read as one Arrow IPC stream, if this node can make it at once. Otherwise nothing has happened, and
     * the statement must be submitted. That goes for a statement that fails, too.
     */
    Optional<byte[]> readDirectly(Client client, Job job, Relations relations);

    /** As {@link QueryLedger#find}. Requests that come together share one read, and its answer. */
    QueryRecord find(TenantAccount tenant, QueryId id);

    /**
     * The query once it has ended or has stored so many pages, or else as it was last seen within this time. It never fails.
     * One that is still open has the job that {@code known} had.
     */
    QueryRecord await(QueryRecord known, long pages, Duration patience);

    /** One page of a finished query's result, as an Arrow IPC stream. */
    byte[] arrowPage(Query query, int page);

    Rows jsonRows(Query query, Place from, int limit);
}
