package io.tallyhouse.torture.check;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import io.tallyhouse.torture.history.HistoryEvent.HeadSeen;
import io.tallyhouse.torture.history.HistoryEvent.Listed;
import io.tallyhouse.torture.history.HistoryEvent.Sent;
import io.tallyhouse.torture.history.HistoryEvent.Skipped;
import io.tallyhouse.torture.history.HistoryEvent.Terms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.iceberg.DataOperations;

/** One table's snapshot ids, against real time and against the terms of its commits. */
record OrderCheck(
        List<CommitFate> commits,
        List<HeadSeen> heads,
        List<Listed> listed,
        List<Skipped> skipped,
        Consumer<Violation> report) {
    /** Returns the highest id that was known at each time. */
    HighWater run() {
        List<CommitFate> landed = commits.stream()
                .filter(CommitFate::landed)
                .sorted(comparingLong(CommitFate::snapshotId))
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
        CommitFate previous = null;
        for (CommitFate commit : landed) {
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

    /** No client sends a replace, so a snapshot with that operation is a compaction. */
    private void checkGap(CommitFate commit, Map<Long, Set<String>> operations, Set<Long> clients) {
        long base = commit.sent().snapshotId();
        if (commit.snapshotId() <= base) {
            report.accept(Promise.CONFLICTS.brokenBy("%s landed before its base", commit));
        }
        for (long id = after(base); id < commit.snapshotId(); id = after(id)) {
            if (clients.contains(id)) {
                report.accept(Promise.CONFLICTS.brokenBy("%s landed over another client's commit, %d", commit, id));
                return;
            }
            Set<String> seen = operations.getOrDefault(id, Set.of());
            if (!seen.equals(Set.of(DataOperations.REPLACE))) {
                report.accept(Promise.CONFLICTS.brokenBy(
                        "%s landed over snapshot %d, which was %s",
                        commit, id, seen.isEmpty() ? "never listed" : "listed as " + seen));
                return;
            }
        }
    }

    private long after(long snapshotId) {
        return skipped.stream()
                .filter(ids -> ids.first() == snapshotId + 1)
                .findFirst()
                .map(ids -> after(ids.last()))
                .orElse(snapshotId + 1);
    }

    private void checkConflicts(List<CommitFate> landed) {
        boolean restoresAreKnown = commits.stream().noneMatch(commit -> commit.isRestore() && commit.isInDoubt());
        Map<Long, Set<String>> operations =
                listed.stream().collect(groupingBy(Listed::snapshotId, mapping(Listed::operation, toSet())));
        Set<Long> clients = landed.stream().map(CommitFate::snapshotId).collect(toSet());
        Map<String, CommitFate> removers = new HashMap<>();
        for (CommitFate commit : landed) {
            Sent sent = commit.sent();
            if (sent.terms() == Terms.BASE && commit.snapshotId() != after(sent.snapshotId())) {
                report.accept(Promise.CONFLICTS.brokenBy("%s landed on another base", commit));
            }
            if (sent.terms() == Terms.OVER_COMPACTION) {
                checkGap(commit, operations, clients);
            }
            if (commit.isRestore()) {
                removers.clear();
            }
            for (String path : sent.removedPaths()) {
                CommitFate earlier = removers.put(path, commit);
                if (earlier != null && restoresAreKnown) {
                    report.accept(Promise.CONFLICTS.brokenBy("%s and %s removed the same file", earlier, commit));
                }
            }
        }
    }
}
