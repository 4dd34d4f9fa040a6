package io.tallyhouse.model;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Joins asynchronous calls from request threads, which are virtual and so are free to block. */
public final class Futures {
    private Futures() {}

    /** Waits for the result, throwing the failure itself instead of its wrapper. */
    public static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException wrapper) {
            throw wrapper.getCause() instanceof RuntimeException cause ? cause : wrapper;
        }
    }
}
