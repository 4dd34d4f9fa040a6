package io.tallyhouse.bench.load;

import java.util.SplittableRandom;
import java.util.stream.DoubleStream;

/**
 * Starts each table at a time of its own, so that when the stagger ends they are spread evenly over the stages between
 * two compactions. Tables that started together would all fall due together.
 */
public final class Stagger {
    // When a table gets its turn, as docs/maintenance.md gives it.
    private static final double ENOUGH_FILES = 64;
    private static final double ENOUGH_FILES_WAIT_SECONDS = 30;
    private static final double CROWD_FILES = 128;
    private static final double LONGEST_WAIT_SECONDS = 900;

    private final double seconds;
    private final double commitsPerSecond;
    private final double ageSeconds;

    /** For one table. */
    public Stagger(int seconds, double commitsPerSecond, double filesPerCommit, SplittableRandom random) {
        this.seconds = seconds;
        this.commitsPerSecond = commitsPerSecond;
        double files = commitsPerSecond * filesPerCommit;
        double cycle = Math.min(
                LONGEST_WAIT_SECONDS, Math.min(CROWD_FILES / files, ENOUGH_FILES / files + ENOUGH_FILES_WAIT_SECONDS));
        // Whole cycles, so that every stage is as likely. Busy tables take many, so that they too come in gradually.
        ageSeconds = random.nextDouble() * cycle * Math.max(1, Math.floor(seconds / cycle));
    }

    /** Its commits before this moment of the run are left out. */
    public double startNanos() {
        return (seconds - ageSeconds) * 1e9;
    }

    /** For a table that should have started before the run: when it makes up those commits, mostly early on. */
    public DoubleStream catchUpNanos(SplittableRandom random) {
        long owed = Math.round(Math.max(0, ageSeconds - seconds) * commitsPerSecond);
        return random.doubles(owed).map(draw -> (1 - Math.sqrt(draw)) * seconds * 1e9);
    }
}
