package io.tallyhouse.replication.replica;

import io.tallyhouse.replication.wire.LeaderRequest;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.MemberChange;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.replication.wire.Standing;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the next single change towards a membership. It keeps no state, and the leader refuses a change that was
 * planned on an earlier membership, so any node can resume the work after any failure.
 *
 * @param wanted members to make voters
 * @param surplus which members to remove once they are
 */
public record MemberPlan(int group, List<Member> wanted, Predicate<Member> surplus) {
    /** Makes this incarnation a voter in place of its node's others, if the node is a member at all. */
    static MemberPlan replacing(int group, Member self, Members members) {
        Predicate<Member> ownNode = member -> sameNode(member, self);
        boolean belongs = everyone(members).anyMatch(ownNode);
        return new MemberPlan(group, belongs ? List.of(self) : List.of(), ownNode.and(member -> !member.equals(self)));
    }

    public static Stream<Member> everyone(Members members) {
        return Stream.concat(members.getVotersList().stream(), members.getLearnersList().stream());
    }

    public boolean isMet(Members members) {
        return members.getVotersList().containsAll(wanted) && everyone(members).noneMatch(surplus);
    }

    /** Empty if the plan is met, or must wait for a member to catch up. */
    public Optional<LeaderRequest> nextStep(Standing leader) {
        Members members = leader.getCommitted();
        Optional<Member> idleLearner =
                members.getLearnersList().stream().filter(surplus).findFirst();
        if (idleLearner.isPresent()) {
            return replaceLearner(idleLearner.get(), members);
        }
        for (Member member : wanted) {
            if (members.getLearnersList().contains(member)) {
                return leader.getCaughtUpList().contains(member) ? advance(member, leader) : Optional.empty();
            }
        }
        for (Member member : wanted) {
            if (!members.getVotersList().contains(member)) {
                return change(MemberChange.Kind.ADD_LEARNER, member, members);
            }
        }
        return removal(leader, surplus);
    }

    /** A node must never be left without a member, or after a crash it could not tell that it belongs. */
    private Optional<LeaderRequest> replaceLearner(Member learner, Members members) {
        Optional<Member> successor = successor(learner);
        if (successor.isEmpty()
                || everyone(members).filter(member -> sameNode(member, learner)).count() > 1) {
            return change(MemberChange.Kind.REMOVE, learner, members);
        }
        return change(MemberChange.Kind.ADD_LEARNER, successor.get(), members);
    }

    private Optional<Member> successor(Member member) {
        return wanted.stream()
                .filter(other -> sameNode(member, other) && !other.equals(member))
                .findAny();
    }

    /** An incarnation that has a successor is gone, however lately it answered. */
    private List<Member> caughtUp(Standing leader) {
        return leader.getCaughtUpList().stream()
                .filter(member -> successor(member).isEmpty())
                .toList();
    }

    static boolean sameNode(Member member, Member other) {
        return member.getNode().equals(other.getNode());
    }

    /** A promotion counts as soon as it is written, so the voters must first all know that one may come. */
    private Optional<LeaderRequest> advance(Member learner, Standing leader) {
        return leader.getCommitted().getOutList().contains(learner)
                ? change(MemberChange.Kind.ADD_LEARNER, learner, leader.getCommitted())
                : promotion(learner, leader);
    }

    /**
     * A node with two votes would take both with it, so its lost incarnation goes first, unless that would leave
     * commits on one disk; a {@link Reform} mends such a pair. Any other voter stays until after.
     */
    private Optional<LeaderRequest> promotion(Member learner, Standing leader) {
        List<Member> voters = leader.getCommitted().getVotersList();
        return voters.stream()
                .filter(voter -> sameNode(voter, learner))
                .findAny()
                .map(lost -> removal(leader, lost::equals).filter(_ -> voters.size() > 2))
                .orElseGet(() -> handOverIfSurplus(leader)
                        .or(() -> change(MemberChange.Kind.PROMOTE, learner, leader.getCommitted())));
    }

    /** Before a promotion if it can be, since two of four voters may share a zone, whose failure would stop the group. */
    private Optional<LeaderRequest> handOverIfSurplus(Standing leader) {
        return wanted.stream()
                .filter(leader.getCommitted().getVotersList()::contains)
                .filter(caughtUp(leader)::contains)
                .findFirst()
                .filter(_ -> surplus.test(leader.getSelf()))
                .map(successor -> request().setHandOverTo(successor.getNode()).build());
    }

    /** Silent voters go first and the leader last, and none goes unless a majority of the rest is caught up. */
    private Optional<LeaderRequest> removal(Standing leader, Predicate<Member> unwanted) {
        List<Member> voters = leader.getCommitted().getVotersList();
        List<Member> caughtUp = caughtUp(leader);
        Optional<Member> leaving = voters.stream()
                .filter(unwanted)
                .min(Comparator.<Member, Boolean>comparing(caughtUp::contains).thenComparing(leader.getSelf()::equals));
        if (leaving.isEmpty()) {
            return Optional.empty();
        }
        if (leaving.get().equals(leader.getSelf())) {
            return handOverIfSurplus(leader);
        }
        long remaining = voters.stream()
                .filter(caughtUp::contains)
                .filter(voter -> !voter.equals(leaving.get()))
                .count();
        // The last voter commits the removal by itself, so its partner must first know that it may.
        boolean needsNotice =
                voters.size() == 2 && !leader.getCommitted().getLeavingList().contains(leaving.get());
        return 2 * remaining > voters.size() - 1
                ? change(
                        needsNotice ? MemberChange.Kind.GIVE_NOTICE : MemberChange.Kind.REMOVE,
                        leaving.get(),
                        leader.getCommitted())
                : Optional.empty();
    }

    private Optional<LeaderRequest> change(MemberChange.Kind kind, Member member, Members plannedOn) {
        return Optional.of(request()
                .setChange(MemberChange.newBuilder()
                        .setKind(kind)
                        .setMember(member)
                        .setMembers(plannedOn))
                .build());
    }

    private LeaderRequest.Builder request() {
        return LeaderRequest.newBuilder().setGroup(group);
    }
}
