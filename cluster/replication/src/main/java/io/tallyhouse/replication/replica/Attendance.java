package io.tallyhouse.replication.replica;

import io.tallyhouse.replication.raft.LogPoints;
import io.tallyhouse.replication.wire.LogPoint;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.Standing;
import java.util.ArrayList;
import java.util.List;

/**
 * How the voters of one membership answered a round of probes, by node. Those in no list are witnesses.
 *
 * @param lost its node answered as another incarnation, so all that it knew is gone
 * @param knownOld its disk is proved to be an old copy, and it has not made up for that yet
 * @param doubtful it may have forgotten something, and has not made up for that yet
 */
public record Attendance(
        int voters, List<String> silent, List<String> lost, List<String> knownOld, List<String> doubtful) {
    public static Attendance of(List<Member> voters, List<Standing> answers) {
        return of(voters, answers, LogPoint.getDefaultInstance());
    }

    /** @param bestLog one that the caller will go on from; it holds all that a voter with no higher floor forgot */
    static Attendance of(List<Member> voters, List<Standing> answers, LogPoint bestLog) {
        List<String> silent = new ArrayList<>();
        List<String> lost = new ArrayList<>();
        List<String> knownOld = new ArrayList<>();
        List<String> doubtful = new ArrayList<>();
        for (Member voter : voters) {
            Standing answer = answers.stream()
                    .filter(standing -> standing.getSelf().getNode().equals(voter.getNode()))
                    .findAny()
                    .orElse(null);
            if (answer == null) {
                silent.add(voter.getNode());
            } else if (!answer.getSelf().equals(voter)) {
                lost.add(voter.getNode());
            } else if (answer.getRecovering()
                    || (isBelowFloor(answer) && LogPoints.ORDER.compare(bestLog, answer.getFloor()) < 0)) {
                (answer.getKnownOld() ? knownOld : doubtful).add(voter.getNode());
            }
        }
        return new Attendance(voters.size(), silent, lost, knownOld, doubtful);
    }

    static boolean isInDoubt(Standing standing) {
        return standing.getRecovering() || isBelowFloor(standing);
    }

    static boolean isBelowFloor(Standing standing) {
        return LogPoints.ORDER.compare(standing.getLast(), standing.getFloor()) < 0;
    }

    public boolean isWhole() {
        return unheard() + knownOld.size() + doubtful.size() == 0;
    }

    /** The voters that did not answer themselves. */
    int unheard() {
        return silent.size() + lost.size();
    }

    /** Whether every majority has a member that answered and forgot nothing. */
    boolean witnessesEveryMajority() {
        return silent.size() + forgetful() <= voters / 2;
    }

    /** Whether not even the silent voters could make up for what the disks have lost. */
    boolean hasLostAMajority() {
        return forgetful() > voters / 2;
    }

    /**
     * A reboot and an old disk look the same, so no cluster could restart without assuming that at most a minority of
     * the disks are old unnoticed. Disks that are known to have lost data come on top of that.
     */
    private int forgetful() {
        // Each of two voters holds every commit, so one of them may forget.
        int minority = voters == 2 ? 1 : (voters - 1) / 2;
        return lost.size() + knownOld.size() + Math.min(doubtful.size(), minority);
    }
}
