package io.tallyhouse.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.membership.DurableFiles;
import io.tallyhouse.transport.ClusterClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time by which a node deletes things for their age. Nothing tells a fast clock from a long outage, so the cluster's time
 * counts only once it is settled, and a jump ahead only once it has lasted for a day of running. Until then this goes on from
 * where it was, also across a restart. See journal/design/deleting-by-age.md.
 */
final class SureClock implements InstantSource, AutoCloseable {
    static final String FILE = "sure-time";
    static final Duration DOUBT = Duration.ofDays(1);

    private static final Logger LOG = LoggerFactory.getLogger(SureClock.class);

    /** An ordinary restart takes less. */
    private static final long BELIEVED_JUMP_MS = Duration.ofHours(1).toMillis();

    private static final Duration BETWEEN_SAVES = Duration.ofMinutes(10);
    private static final Duration BEFORE_FIRST_SAVE = Duration.ofMillis(100);

    /** @param doubtedMs how far the cluster's time has been ahead, at least, for the last {@code doubtedForMs} */
    private record State(long sureMs, long doubtedMs, long doubtedForMs) {
        static State at(long timeMs) {
            return new State(timeMs, 0, 0);
        }

        State after(long elapsedMs) {
            return new State(sureMs + elapsedMs, doubtedMs, doubtedMs == 0 ? 0 : doubtedForMs + elapsedMs);
        }

        State hearing(long clusterMs) {
            long leadMs = clusterMs - sureMs;
            if (leadMs <= BELIEVED_JUMP_MS) {
                return at(clusterMs);
            }
            long lastingMs = doubtedMs == 0 ? leadMs : Math.min(leadMs, doubtedMs);
            return doubtedForMs < DOUBT.toMillis()
                    ? new State(sureMs, lastingMs, doubtedForMs)
                    : at(sureMs + lastingMs).hearing(clusterMs);
        }
    }

    private final Path file;
    private final Supplier<Optional<Instant>> settled;
    private final LongSupplier monotonicMs;
    private final Thread saver = Thread.ofVirtual().name("sure-clock").unstarted(this::saveOften);
    private final CountDownLatch closed = new CountDownLatch(1);
    private @Nullable State state;
    private long stateAtMs;

    /** @param settled the cluster's time, if other machines have borne it out or there are none */
    SureClock(Path file, Supplier<Optional<Instant>> settled, LongSupplier monotonicMs) {
        this.file = file;
        this.settled = settled;
        this.monotonicMs = monotonicMs;
        this.state = read(file);
        this.stateAtMs = monotonicMs.getAsLong();
    }

    static SureClock start(Path file, ClusterClock cluster) {
        SureClock clock = new SureClock(
                file,
                () -> cluster.isSettled() ? Optional.of(cluster.instant()) : Optional.empty(),
                () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        clock.saver.start();
        return clock;
    }

    /** Nothing is old yet for a node that has never known the time. */
    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(advance().map(State::sureMs).orElse(0L));
    }

    /** False if there is nothing to save yet. */
    boolean save() {
        Optional<State> now = advance();
        try {
            if (now.isPresent()) {
                State known = now.get();
                DurableFiles.replace(
                        file, (known.sureMs() + " " + known.doubtedMs() + " " + known.doubtedForMs()).getBytes(UTF_8));
            }
        } catch (IOException problem) {
            LOG.warn(
                    "Cannot save the time, so rows and orphans may go a day late after a restart: {}",
                    problem.toString());
        }
        return now.isPresent();
    }

    @Override
    public void close() {
        closed.countDown();
        Uninterruptibles.joinUninterruptibly(saver);
    }

    private synchronized Optional<State> advance() {
        long nowMs = monotonicMs.getAsLong();
        Optional<Long> clusterMs = settled.get().map(Instant::toEpochMilli);
        State before = state == null ? clusterMs.map(State::at).orElse(null) : state.after(nowMs - stateAtMs);
        stateAtMs = nowMs;
        if (before == null) {
            return Optional.empty();
        }
        State next = clusterMs.map(before::hearing).orElse(before);
        if (before.doubtedMs() == 0 && next.doubtedMs() > 0) {
            LOG.warn(
                    "The time has jumped ahead by {}. Rows and orphans go by the earlier time for another day",
                    Duration.ofMillis(next.doubtedMs()));
        }
        state = next;
        return Optional.of(next);
    }

    private void saveOften() {
        Duration pause;
        do {
            pause = save() ? BETWEEN_SAVES : BEFORE_FIRST_SAVE;
        } while (!Uninterruptibles.awaitUninterruptibly(closed, pause));
    }

    private static @Nullable State read(Path file) {
        try {
            List<String> numbers = List.of(Files.readString(file).split(" ", -1));
            return new State(
                    Long.parseLong(numbers.get(0)), Long.parseLong(numbers.get(1)), Long.parseLong(numbers.get(2)));
        } catch (NoSuchFileException firstStart) {
            return null;
        } catch (IOException | RuntimeException damaged) {
            LOG.warn("Cannot read {}, so nothing goes for its age for a day: {}", file, damaged.toString());
            return State.at(0);
        }
    }
}
