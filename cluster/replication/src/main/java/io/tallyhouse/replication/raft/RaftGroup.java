package io.tallyhouse.replication.raft;

import com.google.protobuf.ByteString;
import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.persistence.RestoredRaftState;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.Applied;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.Envelope;
import io.tallyhouse.replication.wire.LeaderRequest;
import io.tallyhouse.replication.wire.LogPoint;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.replication.wire.ReplicaState;
import io.tallyhouse.replication.wire.Reply;
import io.tallyhouse.replication.wire.RowChanges;
import io.tallyhouse.replication.wire.Second;
import io.tallyhouse.replication.wire.Standing;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A running member of a group: MicroRaft on our log, rows and transport. Use it on the group's loop, except where said. */
public final class RaftGroup {
    private static final int MAX_UNCOMMITTED_ENTRIES = 8192;
    private static final Duration FOUNDING_HEAD_START = Duration.ofSeconds(5);
    private static final Duration HEAD_START = Duration.ofSeconds(1);

    private final GroupContext context;
    private final String preferredLeader;
    private final long startNanos;
    private final RowStore rows;
    private final ReadExecutor readers;
    private final RaftTimers timers;
    private final RaftNodeImpl node;
    private final Followers followers;
    private final ApplyQueue applying;
    private final Applier applier;
    private final Feeds feeds;
    private final Inbox inbox;
    private final LeaderDesk desk;
    private final Consumer<Throwable> onHalt;
    private volatile boolean stopped;

    /**
     * @param tail the log's entries after those that the rows have applied
     * @param onHalt called on the loop when the group has stopped itself
     */
    public RaftGroup(
            GroupContext context, RowStore rows, List<Entry> tail, String preferredLeader, Consumer<Throwable> onHalt) {
        this.context = context;
        this.preferredLeader = preferredLeader;
        this.onHalt = onHalt;
        this.startNanos = context.platform().nanoTime();
        this.rows = rows;
        this.readers = new ReadExecutor(context.platform());
        this.timers = new RaftTimers(context, this::node);
        this.followers = new Followers(context, this::node);
        this.applying = new ApplyQueue(
                context, rows, this::wake, problem -> context.loop().execute(() -> halt(problem)));
        this.applier = new Applier(applying, rows.applied().getMembers(), this::node, this::committed);
        long life = context.platform().randomLong();
        RaftOutbox outbox = new RaftOutbox(
                context,
                rows.applied().getGeneration(),
                life,
                this::node,
                () -> applying.isBehind() || hasDiskTrouble(),
                this::mayCampaign);
        this.feeds = new Feeds(context, this::node, outbox, followers);
        LogStore store = new LogStore(context, this::node, feeds);
        this.node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(context.group())
                .setRestoredState(restoredState(context, rows.applied(), tail))
                .setConfig(config(context.leaderTimeout()))
                .setExecutor(timers)
                .setClock(timers.clock())
                .setRandom(new Random(life))
                .setStore(store)
                .setTransport(outbox)
                .setStateMachine(applier)
                .setRaftNodeReportListener(_ -> wake())
                .build();
        this.inbox = new Inbox(context, node, followers, applying, feeds, store, outbox);
        this.desk =
                new LeaderDesk(context, node, rows, applying, followers, feeds, readers, this::standing, this::halt);
    }

    public void start() {
        var _ = node.start();
        tick();
    }

    public void stop() {
        stopped = true;
        var _ = node.terminate();
        applying.close();
        desk.close();
    }

    public void receive(String fromNode, Envelope envelope) {
        if (!stopped) {
            if (envelope.hasVoteGranted()) {
                timers.heardVote(envelope.getTerm());
            }
            inbox.receive(fromNode, envelope);
            if (envelope.hasAppend()) {
                timers.heardLeader();
            }
        }
    }

    /** From any thread. */
    public void offer(RowChanges changes) {
        applying.offer(changes);
    }

    /** A sole voter would lead with no election. A replica can become one by entries that it has once forgotten. */
    public boolean isSoleVoterBelowFloor() {
        return node.state().remoteVotingMembers().isEmpty() && !inbox.reachesFloor(last());
    }

    /** Leaves every term before this one. */
    public void fence(int term) {
        if (term > node.state().term()) {
            node.toFollower(term);
        }
    }

    public Standing standing() {
        RaftState state = node.state();
        return Standing.newBuilder()
                .setSelf(RaftModels.member(state.localEndpoint()))
                .setHasHistory(true)
                .setTerm(state.term())
                .setLast(last())
                .setFloor(context.log().state().getFloor())
                .setCommitted(RaftModels.members(state.committedGroupMembers()))
                .setEffective(RaftModels.members(state.effectiveGroupMembers()))
                .setCommitIndex(state.commitIndex())
                .setLeads(leads())
                .addAllCaughtUp(followers.caughtUp())
                .build();
    }

    /** The rows have reached this index, or soon will. */
    public long commitIndex() {
        return node.state().commitIndex();
    }

    /** From any thread. */
    public CompletableFuture<Reply> submit(LeaderRequest request) {
        return desk.submit(request);
    }

    /** From any thread. Once it has stopped, the replica's next session may have moved on to a later term. */
    public Optional<Second> second() {
        Second second = Second.newBuilder()
                .setMember(RaftModels.member(node.getLocalEndpoint()))
                .setTerm(node.state().term())
                .setGeneration(rows.applied().getGeneration())
                .build();
        return stopped ? Optional.empty() : Optional.of(second);
    }

    /** From any thread: the last entry that was applied. */
    public LogPoint basis() {
        return desk.basis();
    }

    /** From any thread. */
    public boolean leads() {
        return desk.leads();
    }

    /** From any thread. */
    public Optional<String> leader() {
        return Optional.ofNullable(node.getLeaderEndpoint())
                .map(leader -> RaftModels.member(leader).getNode());
    }

    private RaftNodeImpl node() {
        return node;
    }

    private void committed(Entry entry, CompletableFuture<List<ByteString>> replies) {
        desk.committed(entry, replies);
    }

    private void wake() {
        desk.wake();
    }

    private void tick() {
        if (stopped) {
            return;
        }
        if (node.getStatus() == RaftNodeStatus.TERMINATED) {
            halt(
                    applier.passedOwnRemoval()
                            ? new RemovedException()
                            : new IllegalStateException("MicroRaft stopped on an error"));
            return;
        }
        context.loop().schedule(this::tick, timers.untilNextTick());
        timers.tick(desk.withoutMajority());
        if (leads()
                && applying.isStalled()
                && !node.state().remoteVotingMembers().isEmpty()) {
            node.toFollower(node.state().term());
        }
        desk.tick(leads() && (hasDiskTrouble() || isReplayingAsLeader()), timers.leaderTimeout());
        feeds.tick();
    }

    /** May be called from inside MicroRaft, which is therefore stopped only afterwards. */
    private void halt(Throwable cause) {
        if (!stopped) {
            stopped = true;
            desk.close();
            context.loop().execute(() -> {
                stop();
                onHalt.accept(cause);
            });
        }
    }

    private boolean hasDiskTrouble() {
        return context.log().isStalled()
                || readers.areStalled()
                || rows.damage().isPresent();
    }

    /** It serves nothing until its rows have reached its own term. */
    private boolean isReplayingAsLeader() {
        return applying.isBehind() && rows.applied().getTerm() != node.state().term();
    }

    private LogPoint last() {
        return RaftModels.last(node.state());
    }

    /** The preferred leader gets a head start, which spreads the leaders of groups that start together. */
    private boolean mayCampaign() {
        Duration headStart = node.state().term() == 0 ? FOUNDING_HEAD_START : HEAD_START;
        boolean waits = context.platform().nanoTime() - startNanos < headStart.toNanos()
                && !preferredLeader.equals(context.transport().self())
                && context.transport().isConnected(preferredLeader);
        return !waits
                && !stopped
                && !applying.isStalled()
                && !context.log().isFailing()
                && node.state().isVotingMember(node.getLocalEndpoint())
                && inbox.reachesFloor(last());
    }

    private static RaftConfig config(Duration leaderTimeout) {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(
                        Math.max(3, leaderTimeout.multipliedBy(RaftTimers.SPEED).toSeconds()))
                .setLeaderElectionTimeoutMillis(1000)
                .setRaftNodeReportPublishPeriodSecs(600)
                .setCommitCountToTakeSnapshot(Applier.SNAPSHOT_INTERVAL)
                .setMaxPendingLogEntryCount(MAX_UNCOMMITTED_ENTRIES)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .build();
    }

    private static RestoredRaftState restoredState(GroupContext context, Applied applied, List<Entry> tail) {
        ReplicaState state = context.log().state();
        Members members = applied.getMembers();
        return new RestoredRaftState(
                RaftModels.FACTORY
                        .createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(RaftModels.endpoint(context.self()))
                        .setVoting(members.getVotersList().contains(context.self()))
                        .build(),
                RaftModels.view(members.toBuilder().setIndex(0).build()),
                RaftModels.FACTORY
                        .createRaftTermPersistentStateBuilder()
                        .setTerm(state.getTerm())
                        .setVotedFor(state.hasVotedFor() ? RaftModels.endpoint(state.getVotedFor()) : null)
                        .build(),
                RaftModels.snapshot(applied),
                tail.stream().map(RaftModels::logEntry).toList());
    }
}
