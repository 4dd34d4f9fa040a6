package io.tallyhouse.model.upgrade;

/**
 * A generation of everything that nodes store, send and apply. A cluster stays at its level, whatever releases its nodes
 * run, until an operator finalizes an upgrade. Code asks a {@link Gate} for a {@link Change}, and does not compare levels.
 */
public enum Level implements Gate {
    FIVE(5, 4, "0.5.0"),
    SIX(6, 6, "0.6.0"),
    SEVEN(7, 7, "0.7.0");

    /** The level of whatever names none. */
    public static final Level OLDEST = FIVE;

    /** The level of the release from which this one rolls. */
    public static final Level PREVIOUS = SIX;

    public static final Level NEWEST = SEVEN;

    private final int number;
    private final int rules;
    private final String release;

    Level(int number, int rules, String release) {
        this.number = number;
        this.rules = rules;
        this.release = release;
    }

    /** Release 0.5.0 leaves the field out, which reads as zero. */
    public static Level of(int number) {
        for (Level level : values()) {
            if (Math.max(number, OLDEST.number) == level.number) {
                return level;
            }
        }
        throw unknown(number);
    }

    /** The level at which a command with this value of {@code rules} was proposed. */
    public static Level ofRules(int rules) {
        return rules <= OLDEST.rules ? OLDEST : of(rules);
    }

    public int number() {
        return number;
    }

    /** What a command that is proposed at this level has in its field {@code rules}. From level 6 on, it is the number. */
    public int rules() {
        return rules;
    }

    /** The first release that can follow this level. */
    public String release() {
        return release;
    }

    public boolean isBelow(Level other) {
        return number < other.number;
    }

    public Level orHigher(Level other) {
        return isBelow(other) ? other : this;
    }

    @Override
    public Level level() {
        return this;
    }

    /** This exception halts a replica, which must not apply by rules that it lacks. */
    private static IllegalStateException unknown(int number) {
        return new IllegalStateException(
                "release %s cannot follow level %d; run a later release".formatted(NEWEST.release, number));
    }
}
