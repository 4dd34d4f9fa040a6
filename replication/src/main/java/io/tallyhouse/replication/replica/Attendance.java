package io.tallyhouse.replication.replica;

import io.tallyhouse.replication.raft.LogPoints;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.Standing;
import java.util.List;

/**
 * How the voters of one membership answered a round of probes.
 *
 * @param lost voters whose node answered as another incarnation, so that all they knew is gone
 * @param doubtful voters that may have forgotten something, and have not made up for it yet
 * @param knownOld those of the doubtful whose disks are proved to be old copies
 */
record Attendance(int voters, int silent, int lost, int doubtful, int knownOld) {
    static Attendance of(List<Member> voters, List<Standing> answers) {
        int silent = 0;
        int lost = 0;
        int doubtful = 0;
        int knownOld = 0;
        for (Member voter : voters) {
            Standing answer = answers.stream()
                    .filter(standing -> standing.getSelf().getNode().equals(voter.getNode()))
                    .findAny()
                    .orElse(null);
            if (answer == null) {
                silent++;
            } else if (!answer.getSelf().equals(voter)) {
                lost++;
            } else if (answer.getRecovering() || isBelowFloor(answer)) {
                doubtful++;
                knownOld += answer.getKnownOld() ? 1 : 0;
            }
        }
        return new Attendance(voters.size(), silent, lost, doubtful, knownOld);
    }

    static boolean isBelowFloor(Standing standing) {
        return LogPoints.ORDER.compare(standing.getLast(), standing.getFloor()) < 0;
    }

    /** MicroRaft commits on half of an even number of voters, and makes up for it in elections. */
    int commitQuorum() {
        return voters == 2 ? 2 : (voters + 1) / 2;
    }

    int electionQuorum() {
        return voters / 2 + 1;
    }

    /**
     * Whether every quorum of this size has a member that answered and forgot nothing, given that fewer disks than
     * can commit have lost data. No rule could do without that: a reboot and an old disk look the same.
     */
    boolean witnesses(int quorum) {
        int mostForgetful = commitQuorum() - 1;
        return (lost == 0 || lost + knownOld <= mostForgetful)
                && silent + Math.min(lost + doubtful, mostForgetful) < quorum;
    }
}
