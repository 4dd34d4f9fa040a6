package io.tallyhouse.transport;

import io.tallyhouse.model.Failure;
import io.tallyhouse.transport.wire.ClockReading;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The wall time that a node goes by. It advances with the monotonic clock, so a step of this machine's clock changes
 * nothing, and it is corrected only to a time that several machines' clocks support.
 */
public final class ClusterClock implements InstantSource {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);

    /** Less than this may be the network's doing. */
    private static final long NOISE_MS = 250;

    private static final long AGREEMENT_MS = 1000;

    /** For a start with only two machines, where the alternative is not to serve. */
    private static final long FIRST_AGREEMENT_MS = 10_000;

    private static final int MEDIAN_OF = 3;

    /** Another node's clocks, each less our monotonic time. */
    record Peer(long machineOffsetMs, OptionalLong settledOffsetMs) {}

    private final InstantSource machine;
    private final LongSupplier nanoTime;
    private volatile long offsetMs;
    private volatile boolean settled;

    public ClusterClock(InstantSource machine, LongSupplier nanoTime) {
        this.machine = machine;
        this.nanoTime = nanoTime;
        this.offsetMs = machine.millis() - monotonicMs();
    }

    @Override
    public long millis() {
        return monotonicMs() + offsetMs;
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(millis());
    }

    /** False from the start until another machine has borne the time out. */
    public boolean isSettled() {
        return settled;
    }

    /** For judging callers' expiry times: it fails with {@code UNAVAILABLE} rather than give a time that may be wrong. */
    public InstantSource checked() {
        return () -> {
            if (!settled) {
                throw Failure.UNAVAILABLE.because("this node has yet to check its clock against another's");
            }
            return instant();
        };
    }

    /** The machine's own time, which programs beside this node share to the millisecond, unless that is far off. */
    public InstantSource machineUnlessWrong() {
        return () -> {
            long machineMs = machine.millis();
            long agreedMs = millis();
            return Instant.ofEpochMilli(Math.abs(machineMs - agreedMs) <= AGREEMENT_MS ? machineMs : agreedMs);
        };
    }

    ClockReading reading() {
        ClockReading.Builder reading = ClockReading.newBuilder().setMachineMs(machine.millis());
        return (settled ? reading.setSettledMs(millis()) : reading).build();
    }

    /** Empty if the round trip was too slow to tell when the clocks were read. */
    Optional<Peer> heard(ClockReading reading, long askedAtMs) {
        long nowMs = monotonicMs();
        long readAtMs = (askedAtMs + nowMs) / 2;
        return nowMs - askedAtMs > 2 * NOISE_MS
                ? Optional.empty()
                : Optional.of(new Peer(
                        reading.getMachineMs() - readAtMs,
                        reading.hasSettledMs()
                                ? OptionalLong.of(reading.getSettledMs() - readAtMs)
                                : OptionalLong.empty()));
    }

    /** @param alone whether the cluster has no other node */
    void compare(List<Peer> peers, boolean alone) {
        long beforeMs = monotonicMs();
        long machineMs = machine.millis();
        if (monotonicMs() - beforeMs > NOISE_MS) {
            return; // A pause between the two readings would look like a step.
        }
        long[] machines = LongStream.concat(
                        LongStream.of(machineMs - beforeMs), peers.stream().mapToLong(Peer::machineOffsetMs))
                .sorted()
                .toArray();
        long median = machines[(machines.length - 1) / 2];
        long spreadMs = machines.length == 1 ? Long.MAX_VALUE : machines[machines.length - 1] - machines[0];
        if (alone || machines.length >= MEDIAN_OF || spreadMs <= AGREEMENT_MS) {
            follow(median);
        } else if (!settled) {
            OptionalLong known = peers.stream()
                    .flatMapToLong(peer -> peer.settledOffsetMs().stream())
                    .findAny();
            if (known.isPresent() || spreadMs <= FIRST_AGREEMENT_MS) {
                follow(known.orElse(median));
            }
        }
    }

    long monotonicMs() {
        return TimeUnit.NANOSECONDS.toMillis(nanoTime.getAsLong());
    }

    private void follow(long targetMs) {
        long changeMs = targetMs - offsetMs;
        if (Math.abs(changeMs) > NOISE_MS) {
            offsetMs = targetMs;
            LOG.atLevel(Math.abs(changeMs) > AGREEMENT_MS ? Level.WARN : Level.DEBUG)
                    .log("Moved this node's time by {} ms, to that of the cluster's machines", changeMs);
        }
        settled = true;
    }
}
