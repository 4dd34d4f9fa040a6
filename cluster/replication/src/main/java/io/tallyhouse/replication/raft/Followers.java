package io.tallyhouse.replication.raft;

import io.microraft.QueryPolicy;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.statemachine.NoOp;
import io.tallyhouse.replication.raft.FullDisks.Room;
import io.tallyhouse.replication.wire.Member;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What a leader knows of its followers. */
final class Followers {
    private static final long NEARLY_CAUGHT_UP_ENTRIES = 128;
    private static final Duration LATELY = Duration.ofMillis(500);
    private static final Duration LONGER_THAN_A_PAUSE = Duration.ofSeconds(3);
    private static final Duration CONFIRMATION = Duration.ofSeconds(2);
    private static final Duration POLL = Duration.ofMillis(2);

    private final GroupContext context;
    private final Supplier<RaftNodeImpl> node;
    private final Map<RaftEndpoint, Long> answerNanos = new HashMap<>();
    private final Set<RaftEndpoint> withRowsBehind = new HashSet<>();

    Followers(GroupContext context, Supplier<RaftNodeImpl> node) {
        this.context = context;
        this.node = node;
    }

    void answered(RaftEndpoint follower, boolean rowsBehind) {
        if (rowsBehind) {
            withRowsBehind.add(follower);
        } else {
            withRowsBehind.remove(follower);
        }
        if (answerNanos.put(follower, context.platform().nanoTime()) == null) {
            answerNanos.keySet().retainAll(node.get().state().members());
            withRowsBehind.retainAll(node.get().state().members());
        }
    }

    /** As of its last answer. As leader it would serve nothing until it had applied its log. */
    boolean hasRowsBehind(RaftEndpoint follower) {
        return withRowsBehind.contains(follower);
    }

    boolean answers(RaftEndpoint follower) {
        return answeredSince(follower, context.platform().nanoTime() - LATELY.toNanos());
    }

    /** The room of the fullest disk without which this leader cannot commit. */
    Room room() {
        return context.disks().ofMajority(node.get().state().votingMembers(), this::answers);
    }

    /** A full disk then takes all that it has missed, for which a peer's short pause is too little reason. */
    boolean needReserveOf(String follower) {
        long sinceNanos = context.platform().nanoTime() - LONGER_THAN_A_PAUSE.toNanos();
        Room needed = context.disks()
                .ofMajority(node.get().state().votingMembers(), voter -> answeredSince(voter, sinceNanos));
        // One with no room at all is spared while the others have some.
        return needed == Room.NONE
                || (needed == Room.FOR_READERS && context.disks().of(follower) != Room.NONE);
    }

    /** The leader, and the members that answered it lately, lack little and know the membership; empty on a follower. */
    List<Member> caughtUp() {
        RaftState state = node.get().state();
        long nearly =
                Math.max(state.committedGroupMembers().getLogIndex(), state.commitIndex() - NEARLY_CAUGHT_UP_ENTRIES);
        return withLeader(follower -> answers(follower) && holds(follower, nearly));
    }

    /** By node, how many committed entries it is not known to have. Only for a leader. */
    Map<String, Long> lagEntries() {
        RaftState state = node.get().state();
        Map<String, Long> lags = new HashMap<>();
        for (RaftEndpoint follower : state.remoteMembers()) {
            long lag = state.commitIndex()
                    - state.leaderState().getFollowerState(follower).matchIndex();
            lags.merge(RaftModels.member(follower).getNode(), Math.max(0, lag), Math::max);
        }
        lags.remove(RaftModels.member(RaftModels.NOBODY).getNode());
        return lags;
    }

    /**
     * The members that have all that is committed now, by answers from now on: a node that answered a moment ago may
     * be back with no disk, and an old disk that lacks one entry has not made up for its loss. Empty unless a majority
     * confirms this leader, since a deposed one would report a membership that may have changed.
     */
    CompletableFuture<List<Member>> rollCall() {
        long startNanos = context.platform().nanoTime();
        long commitIndex = node.get().state().commitIndex();
        CompletableFuture<Boolean> confirmed = node.get()
                .query(NoOp.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
                .handle((_, problem) -> problem == null);
        context.loop().schedule(() -> confirmed.complete(false), CONFIRMATION);
        CompletableFuture<List<Member>> result = new CompletableFuture<>();
        await(startNanos, follower -> answeredSince(follower, startNanos) && holds(follower, commitIndex), result);
        return result.thenCombine(confirmed, (present, leads) -> leads ? present : List.of());
    }

    private void await(long startNanos, Predicate<RaftEndpoint> present, CompletableFuture<List<Member>> result) {
        if (context.platform().nanoTime() - startNanos > LATELY.toNanos()
                || node.get().state().remoteMembers().stream()
                        .filter(this::answers)
                        .allMatch(present)) {
            result.complete(withLeader(present));
        } else {
            context.loop().schedule(() -> await(startNanos, present, result), POLL);
        }
    }

    /** Those that could lead soonest come first. */
    private List<Member> withLeader(Predicate<RaftEndpoint> followers) {
        RaftState state = node.get().state();
        return state.leaderState() == null
                ? List.of()
                : Stream.concat(
                                Stream.of(state.localEndpoint()),
                                state.remoteMembers().stream()
                                        .filter(followers)
                                        .sorted(Comparator.comparing(this::hasRowsBehind)))
                        .map(RaftModels::member)
                        .toList();
    }

    private boolean holds(RaftEndpoint follower, long index) {
        LeaderState leadership = node.get().state().leaderState();
        return leadership != null && leadership.getFollowerState(follower).matchIndex() >= Math.max(1, index);
    }

    private boolean answeredSince(RaftEndpoint follower, long sinceNanos) {
        Long lastNanos = answerNanos.get(follower);
        return lastNanos != null
                && lastNanos - sinceNanos > 0
                && context.transport().isConnected(RaftModels.member(follower).getNode());
    }
}
