package io.tallyhouse.replication.route;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RebuildPlan;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.replication.Replicas;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.replica.Attendance;
import io.tallyhouse.replication.replica.LocalReplicas;
import io.tallyhouse.replication.replica.Probes;
import io.tallyhouse.replication.replica.Replica;
import io.tallyhouse.replication.wire.LeaderRequest;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.replication.wire.Standing;
import io.tallyhouse.transport.Transport;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Carries out what placement asks for. */
public final class ReplicaControl implements Replicas {
    private final LocalReplicas local;
    private final Router router;
    private final Transport transport;
    private final Platform platform;
    private final Map<Integer, CompletableFuture<Void>> moves = new ConcurrentHashMap<>();

    public ReplicaControl(LocalReplicas local, Router router, Transport transport, Platform platform) {
        this.local = local;
        this.router = router;
        this.transport = transport;
        this.platform = platform;
    }

    @Override
    public void host(int group, List<String> members, StateMachine machine) {
        route(group, members);
        local.host(group, checked(members), machine);
    }

    @Override
    public void identify(int group, long identity) {
        local.identify(group, identity);
    }

    @Override
    public void forget(int group) {
        router.forget(group);
        local.forget(group);
    }

    @Override
    public void abandon(int group) {
        forget(group);
        local.abandon(group);
    }

    @Override
    public Set<Integer> stored() {
        return local.stored();
    }

    @Override
    public void forbidFounding(int group) {
        local.forbidFounding(group);
    }

    @Override
    public void retire(int group) {
        local.retire(group);
    }

    @Override
    public void route(int group, List<String> members) {
        List<String> nodes = checked(members);
        router.setNodes(group, nodes);
        local.find(group).ifPresent(replica -> replica.setNodes(nodes));
    }

    @Override
    public CompletableFuture<Void> changeMembers(int group, List<String> members) {
        CompletableFuture<Void> move = new MemberMove(group, checked(members), router, transport, platform).start();
        CompletableFuture<Void> earlier = moves.put(group, move);
        if (earlier != null) {
            earlier.completeExceptionally(
                    Failure.UNKNOWN.because("a later change of group " + group + " replaced this one"));
        }
        return move;
    }

    @Override
    public CompletableFuture<Void> transferLeadership(int group, String node) {
        return router.send(LeaderRequest.newBuilder()
                        .setGroup(group)
                        .setHandOverTo(node)
                        .build())
                .thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Optional<Status>> status(int group) {
        return router.leaderStanding(group)
                .thenCompose(
                        leader -> isHealthy(group, leader).thenApply(healthy -> Optional.of(status(leader, healthy))))
                .exceptionally(_ -> Optional.empty());
    }

    @Override
    public CompletableFuture<Void> vouch(int group) {
        return local.with(group, Replica::vouch);
    }

    @Override
    public List<Stoppage> stoppages() {
        return local.stoppages();
    }

    @Override
    public CompletableFuture<Optional<RebuildPlan>> planRebuild(int group) {
        return new GroupRebuilder(router.probe(group), router.nodes(group), transport).plan();
    }

    @Override
    public CompletableFuture<Optional<RebuildPlan>> rebuild(int group, Instant accepted, boolean resume) {
        return new GroupRebuilder(router.probe(group), router.nodes(group), transport).rebuild(accepted, resume);
    }

    public void close() {
        moves.values().forEach(move -> move.completeExceptionally(Failure.UNKNOWN.because("this node is stopping")));
    }

    /** The voters are asked too, because a leader that was paused may have taken old answers for new ones. */
    private CompletableFuture<Boolean> isHealthy(int group, Standing leader) {
        List<Member> voters = leader.getCommitted().getVotersList();
        if (leader.getCommitted().getLearnersCount() > 0
                || !leader.getCaughtUpList().containsAll(voters)) {
            return CompletableFuture.completedFuture(false);
        }
        return Probes.ask(transport, voters.stream().map(Member::getNode).toList(), router.probe(group))
                .thenApply(answers -> Attendance.of(voters, answers).isWhole()
                        && answers.stream().noneMatch(answer -> answer.getUnchecked() || answer.getDamaged()));
    }

    private static Status status(Standing leader, boolean healthy) {
        Members members = leader.getCommitted();
        return new Status(
                leader.getSelf().getNode(),
                members.getVotersList().stream().map(Member::getNode).toList(),
                members.getLearnersList().stream().map(Member::getNode).toList(),
                leader.getCommitIndex(),
                healthy,
                leader.getLagEntriesMap());
    }

    private static List<String> checked(List<String> members) {
        if (members.isEmpty() || Set.copyOf(members).size() < members.size()) {
            throw Failure.INVALID.because("a group needs at least one node, and each only once: " + members);
        }
        return List.copyOf(members);
    }
}
