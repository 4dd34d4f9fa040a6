package io.tallyhouse.torture.client;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.exceptions.RESTException;

/** Waiting, for clients that must not leave a job half done. */
final class Patient {
    private static final int MAX_TRIES = 200;

    private Patient() {}

    /** Outlasts an outage that the Java client gives up on. */
    static <T> T get(Supplier<T> call) {
        for (int tries = 1; ; tries++) {
            try {
                return call.get();
            } catch (RequestException failed) {
                if (!isOutage(failed) || tries == MAX_TRIES) {
                    throw new IllegalStateException(failed);
                }
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            }
        }
    }

    /** Iceberg's client has no narrower exception for a broken connection or a 429. */
    static boolean isOutage(RuntimeException failure) {
        return Throwables.getCausalChain(failure).stream()
                .anyMatch(cause -> (cause instanceof RESTException && !(cause instanceof NotAuthorizedException))
                        || (cause instanceof RequestException refusal && refusal.failure() == Failure.UNAVAILABLE));
    }

    /** Runs numbered callers at once, and waits for them all. */
    static <T> List<T> together(Caller caller, int count, BiFunction<Caller, Integer, T> task) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<T>> started = new ArrayList<>();
            for (int index = 0; index < count; index++) {
                Caller own = caller.fork();
                int number = index;
                started.add(CompletableFuture.supplyAsync(() -> task.apply(own, number), threads));
            }
            return started.stream().map(CompletableFuture::join).toList();
        }
    }
}
