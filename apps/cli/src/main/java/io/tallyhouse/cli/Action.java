package io.tallyhouse.cli;

import java.io.IOException;

/** What a command does while it is connected. */
@FunctionalInterface
public interface Action<T> {
    void run(T subject) throws IOException, InterruptedException;
}
