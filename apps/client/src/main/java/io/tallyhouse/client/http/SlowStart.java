package io.tallyhouse.client.http;

import java.time.Duration;

/**
 * Bounds the calls that are open at a node which has just come back. Its first answers take hundreds of milliseconds while
 * it loads its code, so it begins with one call at a time and earns more by answering.
 */
final class SlowStart {
    private static final Duration LENGTH = Duration.ofSeconds(15);

    /** A warm node that was only suspected doubles its share every tenth of a second or so. */
    private static final int ANSWERS_PER_PLACE = 32;

    private final long beganNanos = System.nanoTime();
    private final boolean isCold;
    private int open;
    private int answered;

    /** @param isCold whether the node is known to have been away */
    SlowStart(boolean isCold) {
        this.isCold = isCold;
    }

    boolean isCold() {
        return isCold;
    }

    boolean isOver() {
        return System.nanoTime() - beganNanos > LENGTH.toNanos();
    }

    synchronized boolean isFull() {
        return open > answered / ANSWERS_PER_PLACE;
    }

    /** Returns what to run when the call has ended. */
    synchronized Runnable begin() {
        open++;
        return this::end;
    }

    private synchronized void end() {
        open--;
        answered++;
    }
}
