package io.tallyhouse.bench.load;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Draws ranks from 0, each with a weight of {@code 1 / (rank + 1) ^ exponent}. */
public final class Zipf {
    private final double[] cumulative;

    public Zipf(int ranks, double exponent) {
        cumulative = IntStream.rangeClosed(1, ranks)
                .mapToDouble(rank -> Math.pow(rank, -exponent))
                .toArray();
        Arrays.parallelPrefix(cumulative, Double::sum);
    }

    double share(int rank) {
        return (cumulative[rank] - (rank == 0 ? 0 : cumulative[rank - 1])) / cumulative[cumulative.length - 1];
    }

    public int draw(SplittableRandom random) {
        int found = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
        return found < 0 ? -found - 1 : found;
    }
}
