package io.tallyhouse.runtime.scheduler;

/** What the {@link RunQueue} knows of one piece of long work. The queue's lock guards it. */
final class LongJob {
    enum State {
        /** It has not begun, so it can still be refused. */
        NEW,
        REFUSED,
        /** It has begun, and counts against the number that may. */
        OPEN,
        /** It has begun, but waits so long for something of its own, such as a leader, that another may begin. */
        STALLED,
        /** It is part of work that was accepted earlier, and that something else bounds. */
        UNCOUNTED
    }

    /** It may change when the job is first queued, and not afterwards. */
    WorkLine line;

    State state;
    /** When it came, and later when it last stopped running. */
    long sinceNanos;
    /** It waited so long to begin that it will hardly notice a short rest. */
    boolean beganLate;
    /** Its threads that are running or ready to. */
    int runnableThreads;

    LongJob(WorkLine line, State state) {
        this.line = line;
        this.state = state;
    }
}
