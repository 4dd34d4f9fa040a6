package io.tallyhouse.runtime;

/** With -Dtry.turns, each second of the wall clock has another variant, so that one run times them all alternately. */
public record TickVariant(int window, int mostCommits, boolean standsBack) {
    public static final int COUNT = 12;

    private static final boolean TAKES_TURNS = Boolean.getBoolean("try.turns");
    private static final int UNIT = Integer.getInteger("try.unit", 12);
    private static final int[] WINDOWS = {999, 0, 4, 2, 8, 8};
    private static final int[] COMMITS = {999, 999, 999, 999, 2, 1};

    public static TickVariant now() {
        return TAKES_TURNS ? at(System.currentTimeMillis()) : new TickVariant(0, 9999, true);
    }

    public static TickVariant at(long wallMs) {
        int turn = (int) (wallMs / 1000 % COUNT);
        return new TickVariant(UNIT * WINDOWS[turn % 6], UNIT * COMMITS[turn % 6], turn >= 6);
    }
}
