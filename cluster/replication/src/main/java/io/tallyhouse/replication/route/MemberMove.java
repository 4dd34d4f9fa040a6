package io.tallyhouse.replication.route;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.replica.MemberPlan;
import io.tallyhouse.replication.replica.Probes;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.MemberChange;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.replication.wire.Standing;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Takes a group to a new set of nodes, step by step, from whichever node asked. */
final class MemberMove {
    private static final Duration PAUSE = Duration.ofMillis(100);
    /** A copy in progress shows no step; whoever still wants the move asks again, and it resumes. */
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    private final int group;
    private final List<String> nodes;
    private final Router router;
    private final Transport transport;
    private final Platform platform;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private final long startNanos;

    MemberMove(int group, List<String> nodes, Router router, Transport transport, Platform platform) {
        this.group = group;
        this.nodes = nodes;
        this.router = router;
        this.transport = transport;
        this.platform = platform;
        this.startNanos = platform.nanoTime();
    }

    CompletableFuture<Void> start() {
        step();
        return done;
    }

    private void step() {
        if (done.isDone()) {
            return;
        }
        if (platform.nanoTime() - startNanos > PATIENCE.toNanos()) {
            done.completeExceptionally(
                    Failure.UNKNOWN.because("group %d has not yet reached the members %s".formatted(group, nodes)));
            return;
        }
        var _ = router.leaderStanding(group)
                .thenCompose(leader -> Probes.ask(transport, nodes, router.probe(group))
                        .thenCompose(answers -> advance(leader, answers)))
                .exceptionally(_ -> PAUSE)
                .thenAccept(pause -> platform.loop(group).schedule(this::step, pause));
    }

    /**
     * A node counts once it has rows. A silent one counts if it votes already, or may stay out if a majority votes.
     * Returns the pause before the next step, which is none while the group has a voter too many.
     */
    private CompletableFuture<Duration> advance(Standing leader, List<Standing> answers) {
        Members members = leader.getCommitted();
        Map<String, Member> staying = new TreeMap<>();
        Stream.concat(members.getOutList().stream(), members.getVotersList().stream())
                .forEach(member -> staying.put(member.getNode(), member));
        List<Member> present = answers.stream()
                .filter(Standing::hasCommitted)
                .map(Standing::getSelf)
                .toList();
        present.forEach(member -> staying.put(member.getNode(), member));
        staying.keySet().retainAll(nodes);
        List<Member> wanted = staying.values().stream()
                .filter(member ->
                        present.contains(member) || !members.getOutList().contains(member))
                .toList();
        if (staying.size() < nodes.size() || 2 * wanted.size() <= nodes.size()) {
            return completedFuture(PAUSE);
        }
        MemberPlan plan = new MemberPlan(group, wanted, member -> !staying.containsValue(member));
        if (plan.isMet(leader.getCommitted()) && leader.getCommitted().equals(leader.getEffective())) {
            done.complete(null);
        }
        return plan.nextStep(leader)
                .map(step -> router.send(step)
                        .thenApply(
                                _ -> step.getChange().getKind() == MemberChange.Kind.PROMOTE ? Duration.ZERO : PAUSE))
                .orElse(completedFuture(PAUSE));
    }
}
