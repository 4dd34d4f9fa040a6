package io.tallyhouse.runtime.tombstones;

import static java.util.Arrays.compareUnsigned;
import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What scans have learned of one database's tombstones, so that only the first steps over a long run of them, and later ones
 * leap over it. It changes no answer, and is not stored. One thread at a time writes, and must announce every key that it
 * puts. Any may scan, and none waits for another. See journal/design/dead-runs.md.
 */
public final class Tombstones {
    public static final String COUNTER = "disk.keys.skipped";

    /** A view keeps the keys that are put after it, up to so many. Beyond that it can teach the others nothing. */
    static final int MOST_KEPT_KEYS = 8192;

    /** One write's keys. Each points to the next, so they are kept only while an earlier view is. */
    private static final class Puts {
        final List<byte[]> keys;
        final int keysInChain;
        volatile @Nullable Puts next;

        Puts(List<byte[]> keys, int keysInChain) {
            this.keys = keys;
            this.keysInChain = keysInChain;
        }

        Puts followedBy(List<byte[]> put) {
            if (keysInChain + put.size() > MOST_KEPT_KEYS) {
                return new Puts(List.of(), 0);
            }
            Puts added = new Puts(put, keysInChain + put.size());
            next = added;
            return added;
        }
    }

    /**
     * The runs hold both before and after the writes between {@code written} and {@code announced}.
     *
     * @param isCutting the writer is working out the next state. Scans leave this one alone, or it might never finish.
     */
    private record State(DeadRuns runs, Puts written, Puts announced, boolean isCutting) {}

    private final AtomicReference<State> state;
    private final LongConsumer skipped;

    /** @param skipped is told of the tombstones that scans step over */
    public Tombstones(LongConsumer skipped) {
        Puts none = new Puts(List.of(), 0);
        this.state = new AtomicReference<>(new State(DeadRuns.NONE, none, none, false));
        this.skipped = skipped;
    }

    /** Call it before a scan could find the keys. Nobody may change the list or its arrays afterwards. */
    public void beforeWrite(List<byte[]> putKeys, SortedKeys stored) {
        if (putKeys.isEmpty()) {
            return;
        }
        State before = state.updateAndGet(now -> new State(now.runs(), now.written(), now.announced(), true));
        DeadRuns runs = before.runs();
        for (byte[] key : putKeys) {
            runs = runs.without(key, stored);
        }
        state.set(new State(runs, before.written(), before.announced().followedBy(putKeys), false));
    }

    /** Not for a write that has failed, since its keys may yet appear. */
    public void afterWrite() {
        state.updateAndGet(before -> new State(before.runs(), before.announced(), before.announced(), false));
    }

    /** For the rows as they are now. See {@link View#isCurrent} if a write may be announced before they are captured. */
    public View view() {
        return new View(requireNonNull(state.get()));
    }

    /** The runs of the rows at one moment. Thread-safe. */
    public final class View {
        private final Puts written;
        private final Puts announced;
        private volatile DeadRuns runs;

        private View(State seen) {
            this.written = seen.written();
            this.announced = seen.announced();
            this.runs = seen.runs();
        }

        /** If so, it suits any snapshot that was taken since the view was. */
        public boolean isCurrent() {
            return requireNonNull(state.get()).announced() == announced;
        }

        /** The rows in {@code [from, to)}. */
        public LeapingCursor scan(SortedKeys stored, byte[] from, byte[] to) {
            return new LeapingCursor(this, stored, from.clone(), to.clone());
        }

        DeadRuns runs() {
            return runs;
        }

        void count(long tombstones) {
            if (tombstones > 0) {
                skipped.accept(tombstones);
            }
        }

        void learn(byte[] from, byte[] to) {
            runs = runs.with(from, to);
            state.updateAndGet(now ->
                    now.isCutting() ? now : new State(stillDead(from, to, now), now.written(), now.announced(), false));
        }

        /** Adds what lies before and behind all the keys that have been put into the range since. */
        private DeadRuns stillDead(byte[] from, byte[] to, State now) {
            byte[] least = null;
            byte[] greatest = null;
            Puts puts = written;
            while (puts != now.announced()) {
                puts = puts.next;
                if (puts == null) {
                    return now.runs();
                }
                for (byte[] key : puts.keys) {
                    if (compareUnsigned(key, from) >= 0 && compareUnsigned(key, to) < 0) {
                        least = least == null || compareUnsigned(key, least) < 0 ? key : least;
                        greatest = greatest == null || compareUnsigned(key, greatest) > 0 ? key : greatest;
                    }
                }
            }
            return least == null || greatest == null
                    ? now.runs().with(from, to)
                    : now.runs().with(from, least).with(DeadRuns.justAfter(greatest), to);
        }
    }
}
