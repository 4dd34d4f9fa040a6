package io.tallyhouse.runtime.tombstones;

import static java.util.Arrays.compareUnsigned;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Ranges of keys that hold no row and many tombstones, in order and apart. Immutable, but for the runs' times of use. */
final class DeadRuns {
    /** Stepping over fewer tombstones costs about as much as opening another cursor behind them. */
    static final int LEAST_TOMBSTONES = 32;

    static final int MOST_RUNS = 4096;
    static final DeadRuns NONE = new DeadRuns(new Run[0], 0);

    /** The keys in {@code [from, to)}. */
    static final class Run {
        final byte[] from;
        final byte[] to;
        /** Only a hint of which to forget, so threads may race. */
        private int lastUse;

        private Run(byte[] from, byte[] to, int lastUse) {
            this.from = from;
            this.to = to;
            this.lastUse = lastUse;
        }
    }

    private final Run[] runs;
    /** The clock of {@link Run#lastUse}. */
    private final int additions;

    private DeadRuns(Run[] runs, int additions) {
        this.runs = runs;
        this.additions = additions;
    }

    static byte[] justAfter(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    int size() {
        return runs.length;
    }

    /** The run that holds the key, or else the first behind it. */
    @Nullable
    Run atOrAfter(byte[] key) {
        int index = firstEndingAfter(key);
        return index < runs.length ? runs[index] : null;
    }

    void use(Run run) {
        run.lastUse = additions;
    }

    /** Joins the new run with those that it overlaps. */
    DeadRuns with(byte[] from, byte[] to) {
        if (compareUnsigned(from, to) >= 0) {
            return this;
        }
        int first = firstEndingAfter(from);
        int end = first;
        byte[] start = from;
        byte[] stop = to;
        for (; end < runs.length && compareUnsigned(runs[end].from, to) < 0; end++) {
            start = compareUnsigned(runs[end].from, start) < 0 ? runs[end].from : start;
            stop = compareUnsigned(runs[end].to, stop) > 0 ? runs[end].to : stop;
        }
        return replacing(first, end, List.of(new Run(start, stop, additions + 1)), additions + 1);
    }

    /** Cuts out a key that is about to be written. The tombstones may lie on either side, so both are looked at. */
    DeadRuns without(byte[] key, SortedKeys stored) {
        int index = firstEndingAfter(key);
        if (index == runs.length || compareUnsigned(key, runs[index].from) < 0) {
            return this;
        }
        Run cut = runs[index];
        List<Run> pieces = new ArrayList<>(
                List.of(new Run(cut.from, key.clone(), cut.lastUse), new Run(justAfter(key), cut.to, cut.lastUse)));
        pieces.removeIf(piece -> compareUnsigned(piece.from, piece.to) >= 0
                || !stored.takesSteps(piece.from, piece.to, LEAST_TOMBSTONES));
        return replacing(index, index + 1, pieces, additions);
    }

    private DeadRuns replacing(int first, int end, List<Run> added, int clock) {
        Run[] changed = Arrays.copyOf(runs, runs.length - (end - first) + added.size());
        System.arraycopy(added.toArray(new Run[0]), 0, changed, first, added.size());
        System.arraycopy(runs, end, changed, first + added.size(), runs.length - end);
        return new DeadRuns(changed.length > MOST_RUNS ? latestUsed(changed, clock) : changed, clock);
    }

    /** A quarter go at once, so that sorting is rare. */
    private static Run[] latestUsed(Run[] all, int clock) {
        record Aged(int index, int age) {}
        return IntStream.range(0, all.length)
                .mapToObj(index -> new Aged(index, clock - all[index].lastUse))
                .sorted(Comparator.comparingInt(Aged::age))
                .limit(MOST_RUNS - MOST_RUNS / 4)
                .mapToInt(Aged::index)
                .sorted()
                .mapToObj(index -> all[index])
                .toArray(Run[]::new);
    }

    private int firstEndingAfter(byte[] key) {
        int low = 0;
        int high = runs.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compareUnsigned(runs[middle].to, key) > 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
