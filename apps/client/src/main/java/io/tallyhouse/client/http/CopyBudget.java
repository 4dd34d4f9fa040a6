package io.tallyhouse.client.http;

/** Keeps copies of slow calls to a share of the calls that succeed. Copying them all would be what keeps them slow. */
final class CopyBudget {
    static final int MOST_SAVED = 32;

    private static final int SUCCESSES_PER_COPY = 10;

    private int successes = MOST_SAVED * SUCCESSES_PER_COPY;

    synchronized void earn() {
        successes = Math.min(successes + 1, MOST_SAVED * SUCCESSES_PER_COPY);
    }

    synchronized boolean trySpend() {
        if (successes < SUCCESSES_PER_COPY) {
            return false;
        }
        successes -= SUCCESSES_PER_COPY;
        return true;
    }
}
