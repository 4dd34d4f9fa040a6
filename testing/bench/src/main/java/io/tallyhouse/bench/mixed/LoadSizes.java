package io.tallyhouse.bench.mixed;

import java.util.Locale;

/**
 * Sums over the loads of a run, which show how much history its tables really had.
 *
 * @param sentBytes fewer than {@code bytes} if replies were compressed
 */
public record LoadSizes(long loads, long snapshots, long bytes, long sentBytes) {
    LoadSizes plus(LoadSizes other) {
        return new LoadSizes(
                loads + other.loads, snapshots + other.snapshots, bytes + other.bytes, sentBytes + other.sentBytes);
    }

    @Override
    public String toString() {
        double each = Math.max(1, loads);
        return String.format(
                Locale.ROOT,
                "%,.0f snapshots in %,.0f KB on average, sent as %,.0f KB",
                snapshots / each,
                bytes / 1e3 / each,
                sentBytes / 1e3 / each);
    }
}
