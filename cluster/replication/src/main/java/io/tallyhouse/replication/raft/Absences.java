package io.tallyhouse.replication.raft;

import io.microraft.RaftEndpoint;
import io.microraft.impl.state.RaftState;
import io.tallyhouse.replication.wire.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the members that a group of three should go on without. Once one is out, every commit is on both of the others,
 * so either can reboot and recover from the other. The price is that it cannot stand in for them until it is readmitted.
 */
final class Absences {
    /** A broken connection means a dead process, which may come back with any disk. */
    private static final long TICKS_WHEN_GONE = Duration.ofMillis(1500).dividedBy(RaftTimers.TICK);
    /** Mere silence is mostly a pause or a partition, which takes nothing from the disk. */
    private static final long TICKS_WHEN_SILENT = Duration.ofSeconds(10).dividedBy(RaftTimers.TICK);

    /** In ticks, so that time in which this node was itself stalled does not count. */
    private record Absence(long ticks, boolean gone) {
        Absence plus(Absence more) {
            return new Absence(ticks + more.ticks, gone || more.gone);
        }

        boolean isLong() {
            return ticks >= (gone ? TICKS_WHEN_GONE : TICKS_WHEN_SILENT);
        }
    }

    private final GroupContext context;
    private final RaftState state;
    private final Followers followers;
    private final Map<RaftEndpoint, Absence> absences = new HashMap<>();

    Absences(GroupContext context, RaftState state, Followers followers) {
        this.context = context;
        this.state = state;
        this.followers = followers;
    }

    /** A follower counts too, by its connections, so that an election does not start the wait again. */
    void tick() {
        absences.keySet().retainAll(state.remoteMembers());
        for (RaftEndpoint member : state.remoteMembers()) {
            if (member.equals(RaftModels.NOBODY)) {
                continue;
            }
            boolean connected =
                    context.transport().isConnected(RaftModels.member(member).getNode());
            if (state.leaderState() == null ? connected : followers.answers(member)) {
                absences.remove(member);
            } else {
                absences.merge(member, new Absence(1, !connected), Absence::plus);
            }
        }
    }

    /** MicroRaft's own rule counts learners too, and can be neither changed nor turned off. This one includes it. */
    Duration withoutMajority() {
        long ticks = state.remoteVotingMembers().stream()
                .mapToLong(this::absentTicks)
                .sorted()
                .limit(state.votingMemberCount() / 2)
                .max()
                .orElse(0);
        return RaftTimers.TICK.multipliedBy(ticks);
    }

    private long absentTicks(RaftEndpoint voter) {
        if (voter.equals(RaftModels.NOBODY)) {
            return Integer.MAX_VALUE;
        }
        Absence absence = absences.get(voter);
        return absence == null ? 0 : absence.ticks();
    }

    /** Empty unless this replica leads, and two voters would be left that both answer and are caught up. */
    Optional<Member> toPutOut() {
        if (state.leaderState() == null
                || absences.isEmpty()
                || state.committedGroupMembers().getLogIndex()
                        != state.effectiveGroupMembers().getLogIndex()) {
            return Optional.empty();
        }
        return state.committedGroupMembers().getMembers().stream()
                .filter(member -> !RaftModels.isOut(member)
                        && absences.containsKey(member)
                        && absences.get(member).isLong())
                .map(RaftModels::member)
                .filter(this::leavesAPair)
                .findFirst();
    }

    private boolean leavesAPair(Member absent) {
        var others = RaftModels.members(state.committedGroupMembers()).getVotersList().stream()
                .filter(voter -> !voter.equals(absent))
                .toList();
        return others.size() == 2 && followers.caughtUp().containsAll(others);
    }
}
