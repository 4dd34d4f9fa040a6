package io.tallyhouse.bench.load;

import com.google.common.base.Preconditions;

/** One generator's part of a load that several share: every {@code of}-th table. Parts are numbered from 1. */
public record Part(int number, int of) {
    public static final Part WHOLE = new Part(1, 1);

    public Part {
        Preconditions.checkArgument(number >= 1 && number <= of, "there is no part %s of %s", number, of);
    }

    /** Whether this is the generator for the thing with that index in the whole load. */
    public boolean has(int index) {
        return index % of == number - 1;
    }

    /** How many of that many things are its own. */
    public int share(int total) {
        return Math.ceilDiv(total - (number - 1), of);
    }

    /** The index among its own of one that it has. */
    public int local(int index) {
        return index / of;
    }

    public int global(int localIndex) {
        return localIndex * of + number - 1;
    }

    @Override
    public String toString() {
        return number + "/" + of;
    }
}
