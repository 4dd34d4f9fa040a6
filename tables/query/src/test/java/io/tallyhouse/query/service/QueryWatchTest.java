package io.tallyhouse.query.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.model.Failure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryWatchTest {
    private final QueryWatch.Reads reads = new QueryWatch.Reads();
    private final AtomicInteger made = new AtomicInteger();

    @Test
    void thoseWhoAskDuringAReadShareTheNextOneAndNeverThatOne() {
        CompletableFuture<Void> answer = new CompletableFuture<>();
        CompletableFuture<QueryRecord> first = CompletableFuture.supplyAsync(
                () -> reads.after(0, () -> answer.thenApply(_ -> read()).join()), Thread::startVirtualThread);
        await().until(() -> reads.begun() == 1);

        List<CompletableFuture<QueryRecord>> later = Stream.generate(() ->
                        CompletableFuture.supplyAsync(() -> reads.after(1, this::read), Thread::startVirtualThread))
                .limit(200)
                .toList();
        answer.complete(null);

        assertThat(first.join().getQuery().getAttempt()).isEqualTo(1);
        assertThat(later).allMatch(each -> each.join().getQuery().getAttempt() == 2);
        assertThat(made).hasValue(2);
    }

    @Test
    void aFailedReadFailsNoLaterOne() {
        assertThatThrownBy(() -> reads.after(0, () -> {
                    throw Failure.UNAVAILABLE.because("no leader");
                }))
                .hasMessage("no leader");

        assertThat(reads.after(reads.begun(), this::read).getQuery().getAttempt())
                .isEqualTo(1);
    }

    private QueryRecord read() {
        return QueryRecord.newBuilder()
                .setQuery(Query.newBuilder().setAttempt(made.incrementAndGet()))
                .build();
    }
}
