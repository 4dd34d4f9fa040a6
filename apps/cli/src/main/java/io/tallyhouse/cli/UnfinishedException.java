package io.tallyhouse.cli;

import io.tallyhouse.model.RequestException;
import java.io.UncheckedIOException;

/** A command failed after it had changed something, so running it again might make that change twice. */
public final class UnfinishedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnfinishedException(String message, RuntimeException cause) {
        super(message, cause);
    }

    /** @param done says what the command has changed */
    public static UnfinishedException after(String done, RuntimeException failed) {
        return new UnfinishedException(done + ", but then: " + failed.getMessage(), failed);
    }

    /** Runs what a command does once it has made its change. */
    public static void guard(String done, Runnable rest) {
        try {
            rest.run();
        } catch (RequestException | UncheckedIOException failed) {
            throw after(done, failed);
        }
    }
}
