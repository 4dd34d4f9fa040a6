package io.tallyhouse.bench.faults;

import java.util.concurrent.ThreadLocalRandom;

/** The state of the network in one direction. */
public final class Valve {
    public enum Setting {
        OPEN,
        /** Bytes wait, and arrive late if the valve opens again. */
        HOLDING,
        /** A connection breaks when it next carries bytes. */
        BREAKING,
        /** Some bytes are late, and some break their connection. */
        FLAKY
    }

    private static final int MAX_DELAY_MS = 150;
    private static final int ONE_BREAK_IN = 8;

    private Setting setting = Setting.OPEN;
    private boolean hasHeld;

    synchronized void set(Setting next) {
        setting = next;
        notifyAll();
    }

    synchronized boolean hasHeld() {
        return hasHeld;
    }

    /** Waits as the network would, and says whether the bytes get through. */
    boolean pass() throws InterruptedException {
        Setting now = awaitRelease();
        if (now == Setting.FLAKY) {
            Thread.sleep(ThreadLocalRandom.current().nextInt(MAX_DELAY_MS));
            return ThreadLocalRandom.current().nextInt(ONE_BREAK_IN) != 0;
        }
        return now == Setting.OPEN;
    }

    private synchronized Setting awaitRelease() throws InterruptedException {
        while (setting == Setting.HOLDING) {
            hasHeld = true;
            wait();
        }
        return setting;
    }
}
