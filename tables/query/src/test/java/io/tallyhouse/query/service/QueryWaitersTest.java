package io.tallyhouse.query.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tallyhouse.catalog.client.queries.QueryLedgers;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.catalog.protocol.queries.QueryReply;
import io.tallyhouse.replication.Groups;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class QueryWaitersTest {
    private static final Query QUEUED =
            Query.newBuilder().setState(Query.State.QUEUED).build();

    private final AtomicInteger reads = new AtomicInteger();
    private final Groups shard = Reflection.newProxy(Groups.class, (_, method, _) -> {
        if (method.getName().equals("has")) {
            return true;
        }
        reads.incrementAndGet();
        return CompletableFuture.completedFuture(QueryReply.newBuilder()
                .setSubject(QueryRecord.newBuilder().setQuery(QUEUED))
                .build()
                .toByteString());
    });

    /** The ledger's clock stands still, a minute after the submission. */
    @Test
    void aQueryThatHasLongBeenQueuedIsSeldomAskedAfterAndKeepsItsJob() {
        QueryWaiters waiters = new QueryWaiters(new QueryLedgers(shard, () -> 1), () -> Instant.ofEpochSecond(60));
        QueryRecord known = QueryRecord.newBuilder()
                .setQuery(QUEUED)
                .setJob(Job.newBuilder().setSql("SELECT 1"))
                .build();

        assertThat(waiters.await(known, 1, Duration.ofSeconds(1), () -> false)).isEqualTo(known);

        assertThat(reads.get()).isLessThanOrEqualTo(1);
    }
}
