package io.tallyhouse.transport;

/**
 * When one end of a connection writes a heartbeat, and when it gives the other up. A machine that loses power closes
 * nothing, and TCP backs off for minutes across a partition. But an unused connection should cost next to nothing.
 */
final class Silence {
    static final int LIMIT_SECONDS = 5;
    static final int UNUSED_HEARTBEAT_SECONDS = 20;
    static final int UNUSED_LIMIT_SECONDS = 3 * UNUSED_HEARTBEAT_SECONDS;

    enum Step {
        NOTHING,
        HEARTBEAT,
        GIVE_UP
    }

    private int sinceRead;
    private int sinceWritten;
    /** Seconds since something but a heartbeat was written, with nothing read since; negative if nothing was. */
    private int unanswered = -1;

    private boolean owesAnswer;

    void read(boolean heartbeat) {
        sinceRead = 0;
        unanswered = -1;
        owesAnswer |= !heartbeat;
    }

    void wrote(boolean heartbeat) {
        sinceWritten = 0;
        owesAnswer = false;
        if (!heartbeat) {
            unanswered = Math.max(0, unanswered);
        }
    }

    /** @param watched whether the connection counts as in use even while nothing is sent */
    Step secondPassed(boolean watched) {
        sinceRead++;
        sinceWritten++;
        if (unanswered >= 0) {
            unanswered++;
        }
        if ((watched ? sinceRead : unanswered) > LIMIT_SECONDS || sinceRead > UNUSED_LIMIT_SECONDS) {
            return Step.GIVE_UP;
        }
        boolean due = owesAnswer || sinceWritten >= (watched ? 1 : UNUSED_HEARTBEAT_SECONDS);
        return due ? Step.HEARTBEAT : Step.NOTHING;
    }
}
