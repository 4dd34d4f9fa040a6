package io.tallyhouse.cli.sql;

import io.tallyhouse.client.Query;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The query that the user is waiting for. It is cancelled if the program is told to stop. */
public final class Foreground implements AutoCloseable {

    private final Thread onExit = new Thread(this::exit);
    private @Nullable Query current;
    private boolean exiting;

    public Foreground() {
        Runtime.getRuntime().addShutdownHook(onExit);
    }

    /** Holds the lock, so that a Ctrl-C during the submission still finds the query. */
    public synchronized Query submit(Supplier<Query> submission) {
        if (exiting) {
            throw Failure.CONFLICT.because("interrupted");
        }
        current = submission.get();
        return current;
    }

    synchronized void cancel() {
        if (current == null) {
            return;
        }
        try {
            System.err.println(
                    "\nquery " + current.id() + " is " + current.cancel().state());
        } catch (RequestException refused) {
            System.err.println("\nquery " + current.id() + " goes on: " + refused.getMessage());
        }
    }

    @Override
    public synchronized void close() {
        current = null;
    }

    private synchronized void exit() {
        exiting = true;
        cancel();
    }
}
