package io.tallyhouse.store.disk;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.DiskHealth;
import io.tallyhouse.runtime.DiskMark;
import io.tallyhouse.runtime.Scheduling;
import io.tallyhouse.store.format.DiskState;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one thread that changes the index and the packs. Whatever gathers during one sync shares the next. */
public final class BatchWriter implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(BatchWriter.class);

    /** How long an unhurried change waits for a sync that another asks for. */
    private static final Duration RIDE = Duration.ofMillis(2);
    /** A batch of more rows keeps a core for long enough that commits' threads should be able to take it, unless writers wait for them. */
    private static final int PROMPT_ROWS = 64;

    private record Step(Consumer<IndexBatch> action, CompletableFuture<DiskState> done) {}

    private static final Step STOP = new Step(_ -> {}, new CompletableFuture<>());

    private final Supplier<IndexBatch> batches;
    private final DiskMark mark;
    private final DiskSpace space;
    private final DiskHealth health;
    private final ByteBudget budget = new ByteBudget();
    private final BatchQueue<Step> steps;
    private final Thread thread;
    private Scheduling scheduling = Scheduling.PROMPT;
    /** Stays open from a failed batch until a good one. */
    private DiskHealth.@Nullable Io unfinished;

    private boolean closed;
    private volatile boolean failing;

    BatchWriter(Supplier<IndexBatch> batches, DiskMark mark, DiskSpace space, DiskHealth health, Duration spacing) {
        this.steps = new BatchQueue<>(spacing, RIDE);
        this.batches = batches;
        this.mark = mark;
        this.space = space;
        this.health = health;
        thread = Thread.ofPlatform().name("store-writer").daemon().start(this::run);
    }

    /** Runs {@code action} after all that were submitted before, and completes once its batch is synced. */
    public CompletableFuture<DiskState> submit(int bytes, Consumer<IndexBatch> action) {
        return submit(bytes, 1, action);
    }

    /** @param awaited how many changes in it somebody waits for. With none it waits a little, to share another's sync */
    public CompletableFuture<DiskState> submit(int bytes, int awaited, Consumer<IndexBatch> action) {
        return budget.admit(bytes, () -> enqueue(new Step(action, new CompletableFuture<>()), awaited));
    }

    public DiskState commit(Consumer<IndexBatch> action) {
        return Futures.await(submit(0, action));
    }

    public CompletableFuture<DiskState> flush() {
        return submit(0, _ -> {});
    }

    /** After a failed batch and until a good one, the disk may hold votes that reads do not show. */
    public boolean isFailing() {
        return failing;
    }

    /** Call now and then, since a node that is kept out for its disk is asked to write nothing. */
    public void retryIfFailing() {
        if (failing) {
            Futures.await(flush());
        }
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
            steps.add(STOP, 1);
        }
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private synchronized CompletableFuture<DiskState> enqueue(Step step, int awaited) {
        if (closed) {
            return CompletableFuture.failedFuture(Failure.UNAVAILABLE.because("the store is stopping"));
        }
        steps.add(step, awaited);
        return step.done();
    }

    private void run() {
        for (boolean stop = false; !stop; ) {
            List<Step> taken = steps.take();
            stop = taken.remove(STOP);
            if (!taken.isEmpty()) {
                write(taken);
            }
        }
    }

    private void write(List<Step> taken) {
        DiskHealth.Io io = unfinished == null ? health.begin() : unfinished;
        unfinished = io;
        try {
            DiskState state = commitAll(taken);
            io.close();
            unfinished = null;
            failing = false;
            taken.forEach(step -> step.done().complete(state));
        } catch (IOException | RuntimeException | Error problem) {
            if (!failing) {
                LOG.error(
                        "The store cannot write, and refuses changes until it can: {}",
                        Throwables.getRootCause(problem).getMessage(),
                        problem);
            }
            failing = true;
            RequestException failure = Failure.UNKNOWN.because("the store cannot write to its disk");
            space.refresh();
            taken.forEach(step -> step.done().completeExceptionally(failure));
        }
    }

    private void schedule(Scheduling wanted) {
        if (wanted != scheduling) {
            scheduling = wanted;
            wanted.applyToThisThread();
        }
    }

    private DiskState commitAll(List<Step> taken) throws IOException {
        IndexBatch batch = batches.get();
        try {
            taken.forEach(step -> step.action().accept(batch));
            schedule(batch.changedRowsWithoutBytes() > PROMPT_ROWS ? Scheduling.PATIENT : Scheduling.PROMPT);
            DiskState state = batch.commit();
            space.wrote(batch.packedBytes());
            if (!state.getRecovering()) {
                mark.moveTo(state.getStamp());
            }
            return state;
        } finally {
            batch.end();
        }
    }
}
