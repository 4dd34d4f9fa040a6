package io.tallyhouse.tests.random.draw;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Every choice that a seed makes. */
public final class Dice {
    private final Random random;

    public Dice(long seed) {
        // The first draws of Random differ little between neighbouring seeds.
        this.random = new Random(new SplittableRandom(seed).nextLong());
    }

    /** Dice whose use does not change what these throw next. */
    public Dice fork() {
        return new Dice(random.nextLong());
    }

    public int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    public boolean oneIn(int chances) {
        return random.nextInt(chances) == 0;
    }

    public long bits() {
        return random.nextLong();
    }

    public <T> T pick(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }

    /** Up to this many of the options, in any order. */
    public <T> List<T> some(int most, List<T> options) {
        List<T> shuffled = new ArrayList<>(options);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, Math.min(most, shuffled.size()));
    }

    public <T> List<T> repeat(int least, int most, Supplier<T> draw) {
        return Stream.generate(draw).limit(between(least, most)).toList();
    }
}
