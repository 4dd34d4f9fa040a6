package io.tallyhouse.backup;

import com.google.common.primitives.Ints;
import io.tallyhouse.runtime.Pacer;
import java.time.Duration;
import java.util.function.Consumer;

/** Counts what has been dealt with, holds its bytes to a rate, and tells the operator now and then. */
public final class CopyProgress {
    private static final Duration PERIOD = Duration.ofSeconds(2);
    private static final double MIB = 1 << 20;

    private final Consumer<String> lines;
    private final Pacer pace;
    private String verb = "";
    private String things = "";
    private long total;
    private long done;
    private long bytes;
    private long beganNanos;
    private long toldNanos;

    public CopyProgress(long bytesPerSecond, Consumer<String> lines) {
        this.lines = lines;
        this.pace = new Pacer(bytesPerSecond, () -> false);
    }

    void say(String line) {
        lines.accept(line);
    }

    synchronized void begin(String doing, long count, String ofWhat) {
        things = ofWhat;
        verb = doing;
        total = count;
        done = 0;
        bytes = 0;
        beganNanos = System.nanoTime();
        toldNanos = beganNanos;
        say("%s %,d %s".formatted(verb, total, things));
    }

    /** Waits until the rate allows this many bytes, which are at most a part. */
    void awaitTurn(long partBytes) {
        awaitTurn(partBytes, partBytes);
    }

    /** For bytes of which only a share counts against the rate. */
    void awaitTurn(long moreBytes, long pacedBytes) {
        pace.await(Ints.saturatedCast(pacedBytes));
        add(0, moreBytes);
    }

    void finished(long count) {
        add(count, 0);
    }

    private synchronized void add(long count, long moreBytes) {
        done += count;
        bytes += moreBytes;
        long nowNanos = System.nanoTime();
        if (nowNanos - toldNanos >= PERIOD.toNanos()) {
            toldNanos = nowNanos;
            say("%s: %,d of %,d %s, %,.0f MiB at %,.1f MiB/s"
                    .formatted(verb, done, total, things, bytes / MIB, bytes / MIB / ((nowNanos - beganNanos) / 1e9)));
        }
    }
}
