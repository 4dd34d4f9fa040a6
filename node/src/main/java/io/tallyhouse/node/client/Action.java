package io.tallyhouse.node.client;

import java.io.IOException;

/** What a command does while it is connected. */
@FunctionalInterface
interface Action<T> {
    void run(T subject) throws IOException, InterruptedException;
}
