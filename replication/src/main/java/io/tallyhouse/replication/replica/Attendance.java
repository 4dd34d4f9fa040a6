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
public record Attendance(int voters, int silent, int lost, int doubtful, int knownOld) {
    public static Attendance of(List<Member> voters, List<Standing> answers) {
        int silent = 0;
        int lost = 0;
        int doubtful = 0;
        int knownOld = 0;
        for (Member voter : voters) {
            Standing answer = answers.stream()
                    .filter(standing -> standing.getSelf().getNode().equals(voter.getNode()))
                    .findAny()
                    .orElse(null);
            // One that left the group lost no disk, so it must not use up the allowance for those that did.
            if (answer == null || answer.getDepartedList().contains(voter.getIncarnation())) {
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

    public boolean isWhole() {
        return silent + lost + doubtful == 0;
    }

    /**
     * Whether every majority has a member that answered and forgot nothing, given that no more than a minority of the
     * disks have lost data unnoticed. No rule could do without that: a reboot and an old disk look the same.
     */
    boolean witnessesEveryMajority() {
        // Each of two voters holds every commit, so one of them may forget.
        int minority = voters == 2 ? 1 : (voters - 1) / 2;
        int proved = lost == 0 ? 0 : lost + knownOld;
        int forgetful = Math.max(proved, Math.min(lost + doubtful, minority));
        return silent + forgetful <= voters / 2;
    }
}
