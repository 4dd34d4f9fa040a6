package io.tallyhouse.replication.route;

import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.replica.Probes;
import io.tallyhouse.replication.wire.Probe;
import io.tallyhouse.replication.wire.Reply;
import io.tallyhouse.replication.wire.Standing;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The requests of one group that wait for another node. A paused or cut-off leader breaks no connection, so when one
 * is slow this asks the other replicas, and stops waiting for it once another leads. Thread-safe.
 */
final class Forwards {
    private static final Duration SWEEP = Duration.ofMillis(100);
    private static final long SLOW_NANOS = Duration.ofMillis(300).toNanos();

    private record Forward(String node, long startNanos, CompletableFuture<Reply> reply) {}

    private final int group;
    private final Probe probe;
    private final Transport transport;
    private final Platform platform;
    private final Supplier<List<String>> nodes;
    private final Consumer<String> onLeader;
    private final Set<Forward> waiting = new LinkedHashSet<>();
    private boolean sweeping;

    Forwards(
            Probe probe,
            Transport transport,
            Platform platform,
            Supplier<List<String>> nodes,
            Consumer<String> onLeader) {
        this.group = probe.getGroup();
        this.probe = probe;
        this.transport = transport;
        this.platform = platform;
        this.nodes = nodes;
        this.onLeader = onLeader;
    }

    CompletableFuture<Reply> watch(String node, CompletableFuture<Reply> reply) {
        Forward forward = new Forward(node, platform.nanoTime(), reply);
        synchronized (this) {
            waiting.add(forward);
            if (!sweeping) {
                sweeping = true;
                platform.loop(group).schedule(this::sweep, SWEEP);
            }
        }
        return reply.whenComplete((_, _) -> forget(forward));
    }

    private synchronized void forget(Forward forward) {
        waiting.remove(forward);
    }

    private void sweep() {
        Forward oldest;
        synchronized (this) {
            sweeping = !waiting.isEmpty();
            if (!sweeping) {
                return;
            }
            oldest = waiting.iterator().next();
        }
        platform.loop(group).schedule(this::sweep, SWEEP);
        if (isSlow(oldest)) {
            nodes.get().stream().filter(node -> !node.equals(oldest.node())).forEach(this::askIfLeader);
        }
    }

    private void askIfLeader(String node) {
        var _ = Probes.ask(transport, List.of(node), probe).thenAccept(answers -> {
            if (answers.stream().anyMatch(Standing::getLeads)) {
                onLeader.accept(node);
                slowAtOthersThan(node)
                        .forEach(reply ->
                                reply.completeExceptionally(Failure.UNKNOWN.because("another node leads now")));
            }
        });
    }

    private synchronized List<CompletableFuture<Reply>> slowAtOthersThan(String leader) {
        return waiting.stream()
                .filter(forward -> isSlow(forward) && !forward.node().equals(leader))
                .map(Forward::reply)
                .toList();
    }

    private boolean isSlow(Forward forward) {
        return platform.nanoTime() - forward.startNanos() > SLOW_NANOS;
    }
}
