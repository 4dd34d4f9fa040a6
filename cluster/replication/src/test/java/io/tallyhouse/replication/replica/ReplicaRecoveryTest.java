package io.tallyhouse.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.replication.raft.LogPoints;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.replication.wire.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicaRecoveryTest {
    private final ReplicaRecovery recovery = new ReplicaRecovery();

    @Test
    void oneOfThreeNeedsBothOthersAndTakesTheBestThatItHeard() {
        Members members = voters("abc");
        Standing own = standing("a", members, 1, 5);

        assertThat(recovery.judge(own, List.of(standing("b", members, 2, 9)))).isEmpty();
        assertThat(recovery.judge(own, List.of(standing("b", members, 2, 9), standing("c", members, 3, 7))))
                .contains(new ReplicaRecovery.Verdict(3, LogPoints.of(3, 7), 0));
    }

    /** This disk may be old too, and the third may have missed what only those two had. */
    @Test
    void aPeerThatLostItsDiskIsNoWitness() {
        Members members = voters("abc");
        Standing own = standing("a", members, 1, 5);

        for (Standing third : List.of(wiped("c"), knownOld(standing("c", members, 1, 5)))) {
            assertThat(ReplicaRecovery.weigh(own, List.of(standing("b", members, 1, 7), third)))
                    .isEmpty();
        }
    }

    @Test
    void aDiskThatIsKnownToBeOldNeedsTwoWitnessesThatAreInNoDoubt() {
        Members members = voters("abc");
        Standing own = knownOld(standing("a", members, 1, 5));
        Standing intact = standing("b", members, 1, 7);
        Standing third = standing("c", members, 1, 5);

        assertThat(ReplicaRecovery.weigh(own, List.of(intact, knownOld(third)))).isEmpty();
        assertThat(ReplicaRecovery.weigh(
                        own,
                        List.of(intact, third.toBuilder().setRecovering(true).build())))
                .isEmpty();
        assertThat(ReplicaRecovery.weigh(own, List.of(intact, third)))
                .contains(new ReplicaRecovery.Verdict(1, LogPoints.of(1, 7), 0));
    }

    @Test
    void oneOfAPairNeedsOnlyTheOtherUntilTheThirdIsReadmitted() {
        Members readmitted = voters("ab").toBuilder().addLearners(member("c")).build();
        Members out = readmitted.toBuilder().addOut(member("c")).build();
        Standing own = standing("a", out, 1, 5);

        assertThat(ReplicaRecovery.weigh(own, List.of(standing("b", out, 1, 7))))
                .contains(new ReplicaRecovery.Verdict(1, LogPoints.of(1, 7), 0));
        assertThat(ReplicaRecovery.weigh(own, List.of(standing("c", out, 1, 7))))
                .isEmpty();
        assertThat(ReplicaRecovery.weigh(own, List.of(standing("b", readmitted, 1, 7))))
                .isEmpty();
    }

    @Test
    void bothOfAPairThatMayBeOldCopiesNeedTheMemberThatIsOut() {
        Members pair = voters("ab").toBuilder()
                .addLearners(member("c"))
                .addOut(member("c"))
                .build();
        Standing own = standing("a", pair, 1, 5);
        Standing partner =
                standing("b", pair, 1, 5).toBuilder().setRecovering(true).build();

        assertThat(ReplicaRecovery.weigh(own, List.of(partner))).isEmpty();
        assertThat(ReplicaRecovery.weigh(own, List.of(partner, standing("c", voters("abc"), 1, 9))))
                .contains(new ReplicaRecovery.Verdict(1, LogPoints.of(1, 9), 0));
    }

    /** Unless its being out is committed, the third may have gone on with the voter that is now lost. */
    @Test
    void theLastOfAPairIsWholeOnlyIfNoMajorityCanHaveActedWithoutIt() {
        Members pair = voters("ab").toBuilder()
                .addLearners(member("c"))
                .addOut(member("c"))
                .build();
        Standing committed = standing("a", pair, 1, 5);
        Standing uncommitted = committed.toBuilder().setCommitted(voters("abc")).build();
        Standing rebooted = committed.toBuilder().setRecovering(true).build();

        assertThat(provesWhole(committed, wiped("b"))).isTrue();
        assertThat(provesWhole(rebooted, wiped("b"))).isFalse();
        assertThat(provesWhole(uncommitted, wiped("b"))).isFalse();
        assertThat(provesWhole(uncommitted, wiped("b"), standing("c", voters("abc"), 1, 4)))
                .isTrue();
        assertThat(provesWhole(uncommitted, wiped("b"), standing("c", voters("abc"), 2, 5)))
                .isFalse();
    }

    @Test
    void aMajorityThatIsKnownToHaveLostDataEndsNoRecovery() {
        Members members = voters("abc");
        Standing own = standing("a", members, 1, 5);
        Standing heardOfMore =
                standing("b", members, 1, 5).toBuilder().setHeardCommitted(6).build();

        assertThat(recovery.judge(own, List.of(wiped("b"), wiped("c")))).isEmpty();
        assertThat(recovery.judge(own, List.of(heardOfMore, standing("c", members, 1, 5))))
                .isEmpty();
    }

    /** The silent one and two old disks may have committed what nobody else has. */
    @Test
    void twoOfFiveThatMayBothHaveForgottenNeedAllTheOthers() {
        Members members = voters("abcde");
        Standing own = standing("a", members, 1, 5);
        Standing belowFloor = standing("b", members, 1, 5).toBuilder()
                .setFloor(LogPoints.of(1, 6))
                .build();
        Standing recovering =
                standing("b", members, 1, 5).toBuilder().setRecovering(true).build();

        for (Standing second : List.of(belowFloor, recovering, wiped("b"))) {
            List<Standing> answers =
                    new ArrayList<>(List.of(second, standing("c", members, 1, 5), standing("d", members, 1, 5)));
            assertThat(ReplicaRecovery.weigh(own, answers)).isEmpty();
            answers.add(standing("e", members, 1, 9));
            assertThat(ReplicaRecovery.weigh(own, answers))
                    .contains(new ReplicaRecovery.Verdict(1, LogPoints.of(1, 9), 0));
        }
    }

    @Test
    void theNewestMembershipHeardDecidesWhoMustAnswer() {
        Standing own = standing("a", voters("abc"), 1, 5);
        List<Standing> answers =
                new ArrayList<>(List.of(standing("b", voters("abd"), 2, 9), standing("c", voters("abc"), 1, 5)));

        assertThat(recovery.judge(own, answers)).isEmpty();
        answers.add(standing("d", voters("abd"), 2, 11));
        assertThat(recovery.judge(own, answers)).contains(new ReplicaRecovery.Verdict(2, LogPoints.of(2, 11), 0));
    }

    @Test
    void aRemovalThatMayBeUncommittedDoesNotNeedTheRemovedNodeButFencesItOff() {
        Function<String, Standing> removing = node -> standing(node, voters("abc"), 2, 9).toBuilder()
                .setCommitted(voters("abcd"))
                .build();
        Standing own = removing.apply("a");

        assertThat(ReplicaRecovery.weigh(own, List.of(removing.apply("b")))).isEmpty();
        assertThat(ReplicaRecovery.weigh(own, List.of(removing.apply("b"), wiped("c"))))
                .isEmpty();
        assertThat(recovery.judge(own, List.of(removing.apply("b"), removing.apply("c"))))
                .isEmpty();
        assertThat(ReplicaRecovery.weigh(own, List.of(removing.apply("b"), removing.apply("c"))))
                .isPresent();
        assertThat(recovery.fenceTerm()).isEqualTo(3);
    }

    /** Four voters commit on three, so a later leader that undid the removal shows in the log of one that was heard. */
    @Test
    void aRemovalThatALaterLeaderUndidNeedsTheRemovedNode() {
        Function<String, Standing> removing = node -> standing(node, voters("abc"), 2, 9).toBuilder()
                .setCommitted(voters("abcd"))
                .build();
        Standing own = removing.apply("a");
        List<Standing> answers = new ArrayList<>(List.of(removing.apply("b"), standing("c", voters("abcd"), 3, 9)));

        assertThat(ReplicaRecovery.weigh(own, answers)).isEmpty();
        answers.add(standing("d", voters("abcd"), 3, 12));
        assertThat(ReplicaRecovery.weigh(own, answers))
                .contains(new ReplicaRecovery.Verdict(3, LogPoints.of(3, 12), 0));
    }

    /** It may have been promoted since, and have committed with the silent voter alone. */
    @Test
    void aLearnerBesideTwoVotersNeedsBoth() {
        Members members = voters("ab").toBuilder().addLearners(member("c")).build();
        Standing own = standing("c", members, 1, 5);

        assertThat(recovery.judge(own, List.of(standing("a", members, 1, 5)))).isEmpty();
        assertThat(recovery.judge(own, List.of(standing("a", members, 1, 5), standing("b", members, 1, 5))))
                .isPresent();
    }

    @Test
    void oneOfFourNeedsAllOthersBecauseTwoCanCommitARemoval() {
        Members members = voters("abcd");
        List<Standing> answers = List.of(standing("b", members, 1, 5), standing("c", members, 1, 5));

        assertThat(recovery.judge(standing("a", members, 1, 5), answers)).isEmpty();
        assertThat(recovery.fenceTerm()).isZero();
    }

    @Test
    void oneOfFiveFirstMovesThreeOthersPastTheTermsOfTheSilentOne() {
        Members members = voters("abcde");
        Standing own = standing("a", members, 1, 5);
        List<Standing> answers = Stream.of("b", "c", "d")
                .map(node -> standing(node, members, 4, 9))
                .toList();

        assertThat(recovery.judge(own, answers)).isEmpty();
        assertThat(recovery.fenceTerm()).isEqualTo(5);
        assertThat(recovery.judge(
                        own,
                        answers.stream()
                                .map(answer -> answer.toBuilder().setTerm(5).build())
                                .toList()))
                .contains(new ReplicaRecovery.Verdict(5, LogPoints.of(4, 9), 0));
    }

    private static Standing standing(String node, Members members, int term, long index) {
        return Standing.newBuilder()
                .setSelf(member(node))
                .setTerm(term)
                .setLast(LogPoints.of(term, index))
                .setCommitted(members)
                .setEffective(members)
                .build();
    }

    private static boolean provesWhole(Standing own, Standing... answers) {
        return Hearing.of(own, List.of(answers)).provesWhole(own);
    }

    private static Standing knownOld(Standing standing) {
        return standing.toBuilder().setRecovering(true).setKnownOld(true).build();
    }

    private static Standing wiped(String node) {
        return Standing.newBuilder()
                .setSelf(member(node).toBuilder().setIncarnation(2))
                .build();
    }

    private static Members voters(String nodes) {
        return Members.newBuilder()
                .addAllVoters(nodes.chars()
                        .mapToObj(node -> member(Character.toString(node)))
                        .toList())
                .build();
    }

    private static Member member(String node) {
        return Member.newBuilder().setNode(node).setIncarnation(1).build();
    }
}
