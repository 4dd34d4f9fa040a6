package io.tallyhouse.query.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.protocol.queries.Backlog;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.Groups;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** How queries reach a worker whose node leads no shard. Shard 2 never answers it. */
class OffersTest extends ScriptedWorkers {
    private final AtomicInteger reads = new AtomicInteger();
    private final AtomicInteger unanswered = new AtomicInteger();
    private final Groups follower = new Groups() {
        @Override
        public Level level() {
            return Level.NEWEST;
        }

        @Override
        public CompletableFuture<ByteString> propose(int group, ByteString command) {
            if (group == 2) {
                unanswered.incrementAndGet();
                return new CompletableFuture<>();
            }
            return groups.propose(group, command);
        }

        @Override
        public CompletableFuture<ByteString> query(int group, ByteString query) {
            reads.incrementAndGet();
            return groups.query(group, query);
        }

        @Override
        public Optional<String> leader(int group) {
            return groups.leader(group);
        }

        @Override
        public Set<Integer> ledHere() {
            return Set.of();
        }
    };

    @AutoClose
    private final LocalQueryService worker = newNode(follower, _ -> false);

    @Test
    void aWorkerNeverAsksAndALostOfferIsMadeAgain() {
        startWorker(worker, _ -> ONE_ROW_CHANGED);
        AtomicInteger offers = new AtomicInteger();

        try (LocalQueryService leader = newNode(groups, backlog -> {
            if (offers.incrementAndGet() > 3) {
                worker.offer(backlog);
            }
            return true;
        })) {
            QueryId id =
                    leader.submit(submission("SELECT 1", "k", 1)).getQuery().getId();

            await().until(() -> ended(id).getTidying() == Query.Tidying.ERASE);
        }
        assertThat(reads).hasValue(0);
    }

    @Test
    void aShardThatDoesNotAnswerHoldsUpNoOthersQuery() {
        startWorker(worker, _ -> ONE_ROW_CHANGED);
        for (int each = 0; each < 20; each++) {
            QueryCommand.Submit.Builder stuck = submission("SELECT 1", "key " + each, 100);
            stuck.getSubmitterBuilder().setHomeShard(2);
            Thread.startVirtualThread(() -> worker.submit(stuck));
        }
        worker.offer(Backlog.newBuilder().setShard(2).setFewestRunning(0).build());
        await().until(() -> unanswered.get() >= 20);

        QueryId id = worker.submit(submission("SELECT 1", "k", 1)).getQuery().getId();

        assertThat(ended(id).getState()).isEqualTo(Query.State.FINISHED);
    }
}
