package io.tallyhouse.catalog.machine.rows;

/** How much more a maintenance command may do. Commits wait behind it, so it is a fraction of a millisecond's work. */
public final class StepBudget {
    /** What retiring or dooming one file costs, in units of deleting one plain row. */
    public static final int FILE = 4;

    private static final int TOGETHER_A_UNIT = 8;

    private int left;

    public StepBudget(int units) {
        this.left = units;
    }

    /** What so many files or snapshots cost that share a row, beyond the row itself. */
    public static int together(int count) {
        return count / TOGETHER_A_UNIT;
    }

    public int left() {
        return Math.max(0, left);
    }

    public int filesLeft() {
        return Math.ceilDiv(left(), FILE);
    }

    public boolean isSpent() {
        return left <= 0;
    }

    public void spend(int units) {
        left -= units;
    }
}
