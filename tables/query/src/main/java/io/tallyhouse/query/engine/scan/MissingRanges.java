package io.tallyhouse.query.engine.scan;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.child.Report;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the child when DuckDB reads a part of a sparse input that has not been fetched. */
final class MissingRanges implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MissingRanges.class);
    /** Far more than a sound child asks for. */
    private static final int MAX_AT_ONCE = 256;

    private final Sandbox sandbox;
    private final Inputs inputs;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Semaphore unanswered = new Semaphore(MAX_AT_ONCE);

    MissingRanges(Sandbox sandbox, Inputs inputs) {
        this.sandbox = sandbox;
        this.inputs = inputs;
        sandbox.onMissingRange(this::accept);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private void accept(Report question) {
        if (!unanswered.tryAcquire()) {
            sandbox.kill(Failure.INVALID.because("the statement's process asked for too much at once"));
            return;
        }
        try {
            threads.execute(() -> serve(question));
        } catch (RejectedExecutionException over) {
            sandbox.refuseRange(question);
        }
    }

    private void serve(Report question) {
        AtomicBoolean isAnswered = new AtomicBoolean();
        try {
            inputs.supply(question.getMissing(), bytes -> {
                isAnswered.set(true);
                sandbox.answerRange(question, bytes);
            });
        } catch (IOException | InterruptedException | RuntimeException failed) {
            if (!threads.isShutdown()) {
                // Through DuckDB, the kind of failure would be lost.
                sandbox.kill(failure(failed));
            }
        } finally {
            unanswered.release();
            if (!isAnswered.get()) {
                sandbox.refuseRange(question);
            }
        }
    }

    private static RequestException failure(Exception cause) {
        if (cause instanceof RequestException refusal) {
            return refusal;
        }
        LOG.warn("Cannot fetch a part of a file", cause);
        return Failure.UNAVAILABLE.because("the worker cannot use its cache: " + cause, cause);
    }
}
