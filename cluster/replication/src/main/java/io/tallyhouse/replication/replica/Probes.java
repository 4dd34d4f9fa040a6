package io.tallyhouse.replication.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhouse.replication.platform.Messages;
import io.tallyhouse.replication.wire.Probe;
import io.tallyhouse.replication.wire.Standing;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks other nodes how their replicas of a group stand. */
public final class Probes {
    static final Duration TIMEOUT = Duration.ofSeconds(2);

    private Probes() {}

    /** Completes with the answers that came in time. */
    public static CompletableFuture<List<Standing>> ask(Transport transport, Collection<String> nodes, Probe probe) {
        CompletableFuture<List<Standing>> answers = completedFuture(new ArrayList<>());
        for (String node : nodes) {
            CompletableFuture<Optional<Standing>> answer = transport
                    .call(node, Service.RAFT, probe.toByteString(), TIMEOUT)
                    .thenApply(bytes -> Optional.of(Messages.parse(Standing.parser(), bytes)))
                    .exceptionally(_ -> Optional.empty());
            answers = answers.thenCombine(answer, (heard, next) -> {
                next.ifPresent(heard::add);
                return heard;
            });
        }
        return answers;
    }
}
