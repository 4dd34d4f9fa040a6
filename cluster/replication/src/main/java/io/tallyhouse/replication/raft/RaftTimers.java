package io.tallyhouse.replication.raft;

import com.google.common.collect.Comparators;
import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * MicroRaft's executor and clock. Its settings are whole seconds, so both run ten times faster than real time. It is
 * only ever called on the group's loop, so its tasks run in place.
 */
final class RaftTimers implements RaftNodeExecutor {
    static final int SPEED = 10;
    static final Duration TICK = Duration.ofMillis(50);
    private static final int SPEED_WHEN_LEADER_IS_GONE = 5;
    private static final long DOUBT_MS = 150;

    /** Two and a half heartbeats. */
    private static final int LATE_AFTER_TICKS = 5;

    private static final long PUNCTUAL_AFTER_TICKS = Duration.ofSeconds(10).dividedBy(TICK);
    private static final int CANDIDACY_MS = 150;
    private static final int MAX_CANDIDACY_FACTOR = 16;
    private static final Duration SLOWEST_VOTES = Duration.ofSeconds(2);

    private final GroupContext context;
    private final Supplier<RaftNodeImpl> node;
    private final LeaderPatience patience = new LeaderPatience();
    private long lastTickNanos;
    /** Starts late enough that a leader never heard has already timed out. */
    private long nowMs = Duration.ofDays(365).toMillis();

    private long heardLeaderMs;
    private long silentTicks;
    private long punctualTicks;
    private int candidacies;
    private int askedTerm;
    private long askedNanos;
    /** How long the votes of this replica's last candidacy took, even if they came too late. */
    private Duration votesTook = Duration.ZERO;

    RaftTimers(GroupContext context, Supplier<RaftNodeImpl> node) {
        this.context = context;
        this.node = node;
        this.lastTickNanos = context.platform().nanoTime();
    }

    Clock clock() {
        InstantSource source = () -> Instant.ofEpochMilli(nowMs);
        return source.withZone(ZoneOffset.UTC);
    }

    /** Time in which this loop was itself stalled says nothing about the peers, so it does not count. */
    void tick(Duration withoutMajority) {
        long nowNanos = context.platform().nanoTime();
        long realMs = TimeUnit.NANOSECONDS.toMillis(nowNanos - lastTickNanos);
        long elapsedMs = Math.min(realMs, 2 * TICK.toMillis());
        lastTickNanos = nowNanos;
        RaftEndpoint leader = node.get().getLeaderEndpoint();
        if (leader != null) {
            candidacies = 0;
        }
        boolean follows = leader != null && node.get().state().role() != RaftRole.LEADER;
        boolean leaderIsGone = follows
                && !context.transport().isConnected(RaftModels.member(leader).getNode());
        long outOfTouchMs =
                Math.max(realMs, follows ? (silentTicks + 1) * TICK.toMillis() : withoutMajority.toMillis());
        long stallMs = context.leaderTimeout().toMillis() / 2;
        patience.tick(leaderIsGone ? null : leader, !leaderIsGone && outOfTouchMs >= stallMs, realMs >= stallMs);
        nowMs += leaderIsGone ? elapsedMs * SPEED * SPEED_WHEN_LEADER_IS_GONE : elapsedMs * SPEED / patience.factor();
        watchPunctuality(follows && elapsedMs < 2 * TICK.toMillis());
    }

    Duration leaderTimeout() {
        return context.leaderTimeout().multipliedBy(patience.factor());
    }

    /**
     * A starved leader looks like a dead one, but starvation mostly shows beforehand, in late heartbeats or in this
     * loop's own ticks. Where there has been no such sign, half the timeout is enough.
     */
    private void watchPunctuality(boolean followsPromptly) {
        punctualTicks = followsPromptly ? punctualTicks + 1 : 0;
        long halfTimeoutTicks =
                Math.max(LATE_AFTER_TICKS, context.leaderTimeout().toMillis() / TICK.toMillis() / 2);
        if (++silentTicks == halfTimeoutTicks && punctualTicks >= PUNCTUAL_AFTER_TICKS) {
            nowMs += halfTimeoutTicks * TICK.toMillis() * SPEED;
        }
    }

    void heardLeader() {
        heardLeaderMs = nowMs;
        if (silentTicks >= LATE_AFTER_TICKS) {
            punctualTicks = 0;
        }
        silentTicks = 0;
    }

    /** Once there is a leader, a vote says only that its sender was away. */
    void heardVote(int term) {
        if (term == askedTerm && node.get().getLeaderEndpoint() == null) {
            votesTook = Comparators.min(Duration.ofNanos(context.platform().nanoTime() - askedNanos), SLOWEST_VOTES);
        }
    }

    /** All groups tick together, so an idle node wakes once for all of them. */
    Duration untilNextTick() {
        return Duration.ofNanos(
                TICK.toNanos() - Math.floorMod(context.platform().nanoTime(), TICK.toNanos()));
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    /** A flush task would count the leader's entries as durable at once; {@link LogStore} does so after the sync. */
    @Override
    public void submit(Runnable task) {
        if (!(task instanceof FlushTask)) {
            context.loop().execute(task);
        }
    }

    /** MicroRaft never resends an append, since {@link Feed} does. */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        if (task instanceof LeaderElectionTimeoutTask) {
            scheduleEndOfCandidacy();
        } else if (task instanceof HeartbeatTask) {
            context.loop().schedule(task, untilNextCheck());
        } else if (!(task instanceof LeaderBackoffResetTask)) {
            context.loop().schedule(task, Duration.ofNanos(unit.toNanos(delay) / SPEED));
        }
    }

    /** While all is well, groups check on the shared tick. Followers in doubt scatter, or they would all stand at once. */
    private Duration untilNextCheck() {
        boolean isWell = node.get().state().role() == RaftRole.LEADER
                || (node.get().getLeaderEndpoint() != null && nowMs - heardLeaderMs < DOUBT_MS * SPEED);
        return TICK.plus(
                isWell
                        ? untilNextTick()
                        : Duration.ofNanos(Math.floorMod(context.platform().randomLong(), TICK.toNanos())));
    }

    /**
     * MicroRaft would stand again in the next term. Going back to a pre-vote keeps every term within one of a
     * majority's, which recovery relies on. The wait grows, so that slow voters cannot outlast every election. It
     * begins once the requests for votes have left, which is after this node's own sync, and allows for voters
     * as slow as the last time. Otherwise each hand-over among slow nodes would fail, and leave no leader for seconds.
     */
    private void scheduleEndOfCandidacy() {
        int term = node.get().state().term();
        candidacies = Math.min(candidacies + 1, MAX_CANDIDACY_FACTOR);
        long waitMs = (long) candidacies
                * (CANDIDACY_MS + Math.floorMod(context.platform().randomLong(), CANDIDACY_MS));
        Runnable end = () -> {
            RaftState state = node.get().state();
            if (state.role() == RaftRole.CANDIDATE && state.term() == term) {
                node.get().toFollower(term);
                node.get().runPreVote();
            }
        };
        // By then a split vote among quick nodes has shown that there is nothing to wait for.
        Runnable allowForSlowVotes = () -> context.loop().schedule(end, votesTook.multipliedBy(2));
        context.log()
                .afterSync(() -> context.loop().execute(() -> {
                    askedTerm = term;
                    askedNanos = context.platform().nanoTime();
                    context.loop().schedule(allowForSlowVotes, Duration.ofMillis(waitMs));
                }));
    }
}
