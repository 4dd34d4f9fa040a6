package io.tallyhouse.simulation.world;

import java.util.List;
import java.util.SplittableRandom;

/** The run's only source of randomness. */
public final class Chance {
    private final SplittableRandom random;

    Chance(long seed) {
        random = new SplittableRandom(seed);
    }

    public boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }

    public int below(int bound) {
        return random.nextInt(bound);
    }

    public long anyLong() {
        return random.nextLong();
    }

    public <T> T pick(List<T> choices) {
        return choices.get(below(choices.size()));
    }

    /** Every order of magnitude between the bounds is as likely as another. */
    public long nanos(double leastMs, double mostMs) {
        return (long) (1e6 * leastMs * StrictMath.pow(mostMs / leastMs, random.nextDouble()));
    }
}
