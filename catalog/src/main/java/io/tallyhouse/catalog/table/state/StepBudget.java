package io.tallyhouse.catalog.table.state;

/** How much more a maintenance command may do. Commits wait behind it, so it is a fraction of a millisecond's work. */
final class StepBudget {
    /** What retiring or dooming one file costs, in units of deleting one plain row. */
    static final int FILE = 4;

    private int left;

    StepBudget(int units) {
        this.left = units;
    }

    int left() {
        return Math.max(0, left);
    }

    int filesLeft() {
        return Math.ceilDiv(left(), FILE);
    }

    boolean isSpent() {
        return left <= 0;
    }

    void spend(int units) {
        left -= units;
    }
}
