package io.tallyhouse.query.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ResultsTest {
    private final MemoryObjectStore store = new MemoryObjectStore(InstantSource.system());

    @Test
    void aCrowdOfReadersLoadsFewPagesAtOnceAndHoldsUpNoOtherTenant() throws InterruptedException {
        AtomicInteger loading = new AtomicInteger();
        CountDownLatch slowDisk = new CountDownLatch(1);
        ObjectStore slowForOne = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            if (method.getName().equals("read")
                    && ((StoredObject) arguments[0]).key().contains(".1/")) {
                loading.incrementAndGet();
                slowDisk.await();
            }
            return method.invoke(store, arguments);
        });
        Results results = new Results(slowForOne, Long.MAX_VALUE);
        Query crowded = finished(1);
        List<Thread> crowd = Stream.generate(
                        () -> Thread.startVirtualThread(() -> results.read(crowded, 0, page -> page)))
                .limit(100)
                .toList();
        await().until(() ->
                loading.get() > 0 && crowd.stream().allMatch(reader -> reader.getState() == Thread.State.WAITING));

        assertThat(loading).hasValueLessThanOrEqualTo(8);
        assertThat(results.<byte[]>read(finished(2), 0, page -> page)).hasSize(1);
        slowDisk.countDown();
        for (Thread reader : crowd) {
            reader.join();
        }
        assertThat(loading).hasValue(100);
    }

    @Test
    @Timeout(60)
    void readersThatFailOrGoAwayLeaveTheirPermits() throws InterruptedException {
        Results results = new Results(store, Long.MAX_VALUE);
        Query query = finished(1);
        for (int each = 0; each < 100; each++) {
            Thread reader = Thread.startVirtualThread(() -> catchThrowable(() -> results.read(query, 0, _ -> {
                LockSupport.park();
                throw new UncheckedIOException(new ClosedByInterruptException());
            })));
            reader.interrupt();
            reader.join();
        }

        assertThat(results.<byte[]>read(query, 0, page -> page)).hasSize(1);
    }

    @Test
    void aFreeDecoderGoesToTheTenantThatHasNone() {
        Results results = new Results(store, Long.MAX_VALUE);
        Semaphore mayEnd = new Semaphore(0);
        List<Integer> begun = new CopyOnWriteArrayList<>();
        for (int tenant : List.of(1, 1, 1, 1, 2)) {
            Query query = finished(tenant);
            Thread reader = Thread.startVirtualThread(() -> results.read(query, 0, page -> {
                begun.add(tenant);
                mayEnd.acquireUninterruptibly();
                return page;
            }));
            await().until(() -> reader.getState() == Thread.State.WAITING);
        }

        mayEnd.release();

        await().until(() -> begun.size() == 3);
        assertThat(begun).containsExactly(1, 1, 2);
        mayEnd.release(4);
    }

    @Test
    void aReaderWhoseStreamWasJustGivenUpIsToldToAskAgain() {
        Query.Builder running = Query.newBuilder().setState(Query.State.RUNNING);
        running.getStreamBuilder().setRun("erased");

        assertThatThrownBy(() -> new Results(store, Long.MAX_VALUE).read(running.build(), 0, page -> page))
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.failure()).isEqualTo(Failure.UNAVAILABLE));
    }

    private Query finished(int tenant) {
        store.put("results/query.%d/run/0".formatted(tenant), new ByteArrayInputStream(new byte[1]));
        Query.Builder query = Query.newBuilder();
        query.getIdBuilder().setTenant(tenant).setUuid("query");
        query.getResultBuilder().setRun("run");
        return query.build();
    }
}
