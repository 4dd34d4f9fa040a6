package io.tallyhouse.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.runtime.Repeats;
import io.tallyhouse.transport.wire.ClockReading;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reads the other nodes' clocks for a {@link ClusterClock}, and answers them. */
public final class ClockSync implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMillis(500);
    private static final Duration SETTLED_PAUSE = Duration.ofSeconds(1);
    private static final Duration UNSETTLED_PAUSE = Duration.ofMillis(50);

    /** The median of this many outvotes three wrong clocks, and a large cluster pays no more. */
    private static final int MAX_ASKED = 6;

    private final ClusterClock clock;
    private final Transport transport;
    private final Supplier<Collection<String>> peers;
    private final Thread thread;

    /** @param peers every other node */
    public ClockSync(ClusterClock clock, Transport transport, Supplier<Collection<String>> peers) {
        this.clock = clock;
        this.transport = transport;
        this.peers = peers;
        transport.onCall(
                Service.CLOCK,
                (_, _) -> CompletableFuture.completedFuture(clock.reading().toByteString()));
        thread = Thread.ofPlatform().name("clock-sync").daemon().start(this::run);
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void run() {
        try {
            while (true) {
                Repeats.attempt("compare clocks", this::compare);
                Thread.sleep(clock.isSettled() ? SETTLED_PAUSE : UNSETTLED_PAUSE);
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private void compare() {
        Collection<String> all = peers.get();
        List<CompletableFuture<Optional<ClusterClock.Peer>>> asked = all.stream()
                .filter(transport::isConnected)
                .sorted()
                .limit(MAX_ASKED)
                .map(this::ask)
                .toList();
        clock.compare(asked.stream().flatMap(reply -> reply.join().stream()).toList(), all.isEmpty());
    }

    private CompletableFuture<Optional<ClusterClock.Peer>> ask(String node) {
        long askedAtMs = clock.monotonicMs();
        return transport
                .call(node, Service.CLOCK, ByteString.EMPTY, TIMEOUT)
                .thenApply(reply -> clock.heard(parse(reply), askedAtMs))
                .exceptionally(_ -> Optional.empty());
    }

    private static ClockReading parse(ByteString reply) {
        try {
            return ClockReading.parseFrom(reply);
        } catch (InvalidProtocolBufferException malformed) {
            throw new UncheckedIOException(malformed);
        }
    }
}
