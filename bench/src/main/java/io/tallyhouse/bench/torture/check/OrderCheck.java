package io.tallyhouse.bench.torture.check;

import static java.util.Comparator.comparingLong;

import io.tallyhouse.bench.torture.history.Event.HeadSeen;
import io.tallyhouse.bench.torture.history.Event.Sent;
import io.tallyhouse.bench.torture.history.Event.Terms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One table's snapshot ids, against real time and against the terms of its commits. */
record OrderCheck(List<Outcome> commits, List<HeadSeen> heads, Consumer<Violation> report) {
    /** Returns the highest id that was known at each time. */
    HighWater run() {
        List<Outcome> landed = commits.stream()
                .filter(Outcome::landed)
                .sorted(comparingLong(Outcome::snapshotId))
                .toList();
        HighWater known = new HighWater();
        landed.forEach(commit -> known.note(commit.success().orElseThrow().span(), commit.snapshotId()));
        heads.forEach(head -> known.note(head.span(), head.snapshotId()));
        for (HeadSeen head : heads) {
            long least = known.before(head.span().beginUs());
            if (head.snapshotId() < least) {
                report.accept(Promise.FRESH.brokenBy("%s began after snapshot %d was known", head, least));
            }
        }
        Outcome previous = null;
        for (Outcome commit : landed) {
            boolean mayShare = previous != null && previous.isPost() && commit.isPost();
            long taken = Math.max(
                    previous == null || mayShare ? 0 : previous.snapshotId(),
                    known.before(commit.sent().span().beginUs()));
            if (commit.snapshotId() <= taken) {
                report.accept(Promise.INCREASING.brokenBy("%s came after snapshot %d", commit, taken));
            }
            previous = commit;
        }
        checkConflicts(landed);
        return known;
    }

    private void checkConflicts(List<Outcome> landed) {
        boolean restoresAreKnown = commits.stream().noneMatch(commit -> commit.isRestore() && commit.isInDoubt());
        Map<String, Outcome> removers = new HashMap<>();
        for (Outcome commit : landed) {
            Sent sent = commit.sent();
            if (sent.terms() == Terms.BASE && commit.snapshotId() != sent.snapshotId() + 1) {
                report.accept(Promise.CONFLICTS.brokenBy("%s landed on another base", commit));
            }
            if (commit.isRestore()) {
                removers.clear();
            }
            for (String path : sent.removedPaths()) {
                Outcome earlier = removers.put(path, commit);
                if (earlier != null && restoresAreKnown) {
                    report.accept(Promise.CONFLICTS.brokenBy("%s and %s removed the same file", earlier, commit));
                }
            }
        }
    }
}
