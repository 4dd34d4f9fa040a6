package io.tallyhouse.bench.load;

import java.util.SplittableRandom;
import java.util.stream.DoubleStream;

/**
 * Starts each table at a time of its own, so that when the stagger ends they are spread evenly over the stages between
 * two compactions. Tables that started together would take several cycles to get there.
 */
public final class Stagger {
    // When a table gets its turn, as docs/guides/maintenance.md gives it.
    private static final double ENOUGH_FILES = 64;
    private static final double CROWD_FILES = 128;
    private static final double SHORTEST_WAIT_SECONDS = 600;
    private static final double LONGEST_WAIT_SECONDS = 900;

    private final double seconds;
    private final double commitsPerSecond;
    private final double ageSeconds;

    /** For one table. */
    public Stagger(int seconds, double commitsPerSecond, double filesPerCommit, SplittableRandom random) {
        this.seconds = seconds;
        this.commitsPerSecond = commitsPerSecond;
        double files = commitsPerSecond * filesPerCommit;
        double shortest = Math.min(SHORTEST_WAIT_SECONDS, ENOUGH_FILES / files);
        double longest = Math.min(LONGEST_WAIT_SECONDS, CROWD_FILES / files);
        // It starts when a table in the steady state would next have a turn. That one is likelier to be in a long
        // cycle.
        double cycle = Math.sqrt(random.nextDouble(shortest * shortest, longest * longest));
        // Busy tables are spread further, so that they too come in gradually.
        ageSeconds = longest - random.nextDouble() * cycle + random.nextDouble() * Math.max(0, seconds - longest);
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
