package io.tallyhouse.torture.check;

import static java.util.Comparator.comparingLong;

import io.tallyhouse.torture.history.HistoryEvent.RowsSeen;
import io.tallyhouse.torture.history.HistoryEvent.Selected;
import io.tallyhouse.torture.history.HistoryEvent.Sent;
import io.tallyhouse.torture.history.HistoryEvent.Terms;
import io.tallyhouse.torture.history.RowIds;
import io.tallyhouse.torture.history.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Replays one table's acknowledged commits, and compares each snapshot that was read. Compaction changes no row, so
 * the snapshots that it makes need no place in the replay.
 */
final class ContentCheck {
    private final Consumer<Violation> report;
    private final NavigableMap<Long, RowIds> replay = new TreeMap<>(Map.of(0L, RowIds.NONE));
    private final Map<Long, RowsSeen> firstReads = new HashMap<>();
    private final List<Sent> doubtful;
    private final RowIds doubtfulRows;
    private final RowIds refusedRows;
    /** Of each commit in doubt, the rows that no other commit may have removed. */
    private final List<RowIds> allOrNothing;

    ContentCheck(List<CommitFate> commits, Consumer<Violation> report) {
        this.report = report;
        commits.stream()
                .filter(CommitFate::landed)
                .sorted(comparingLong(CommitFate::snapshotId))
                .forEach(commit -> replay.put(commit.snapshotId(), after(commit.sent(), commit.snapshotId())));
        doubtful = commits.stream()
                .filter(CommitFate::isInDoubt)
                .map(CommitFate::sent)
                .toList();
        doubtfulRows = union(doubtful.stream().map(sent -> sent.added().plus(sent.removed())));
        refusedRows = union(commits.stream()
                .filter(CommitFate::wasRefused)
                .map(commit -> commit.sent().added()));
        RowIds removable = union(commits.stream()
                .filter(commit -> !commit.wasRefused())
                .map(commit -> commit.sent().removed()));
        allOrNothing = doubtful.stream()
                .map(sent -> sent.added().minus(removable))
                .filter(rows -> rows.count() > 1)
                .toList();
    }

    void check(RowsSeen read) {
        String where = "snapshot %d of %s, read by %s at %s"
                .formatted(read.snapshotId(), read.table(), read.client(), read.span());
        if (read.count() != read.rows().count()) {
            report.accept(Promise.WHOLE.brokenBy("%s has rows twice", where));
        }
        RowsSeen first = firstReads.computeIfAbsent(read.snapshotId(), _ -> read);
        if (!first.rows().equals(read.rows())) {
            report.accept(Promise.WHOLE.brokenBy("%s had other rows at %s", where, first.span()));
        }
        for (RowIds rows : allOrNothing) {
            RowIds shown = rows.within(read.rows());
            if (!shown.isEmpty() && !shown.equals(rows)) {
                report.accept(Promise.WHOLE.brokenBy("%s has only %s of the rows %s", where, shown, rows));
            }
        }
        RowIds refused = read.rows().within(refusedRows);
        if (!refused.isEmpty()) {
            report.accept(Promise.REFUSED.brokenBy("%s has the rows %s", where, refused));
        }
        if (!mayFollowUnknownRestore(read.span())) {
            compare(read, where);
        }
    }

    /** A query must show one snapshot, no older than this one. */
    void check(Selected read, long leastSnapshotId) {
        RowIds certain = read.rows().minus(doubtfulRows);
        if (!mayFollowUnknownRestore(read.span())
                && Stream.concat(
                                Stream.of(at(leastSnapshotId)),
                                replay.tailMap(leastSnapshotId, false).values().stream())
                        .noneMatch(rows -> rows.minus(doubtfulRows).equals(certain))) {
            report.accept(Promise.FRESH.brokenBy(
                    "a query of %s at %s shows no snapshot from %d on", read.table(), read.span(), leastSnapshotId));
        }
    }

    /** Such a restore may have changed any row. */
    private boolean mayFollowUnknownRestore(Span read) {
        return doubtful.stream().anyMatch(sent -> sent.terms() == Terms.RESTORE && !read.isBefore(sent.span()));
    }

    private void compare(RowsSeen read, String where) {
        RowIds expected = at(read.snapshotId());
        RowIds lost = expected.minus(read.rows()).minus(doubtfulRows);
        if (!lost.isEmpty()) {
            report.accept(Promise.DURABLE.brokenBy("%s lacks the rows %s", where, lost));
        }
        RowIds surplus = read.rows().minus(expected).minus(doubtfulRows).minus(refusedRows);
        if (!surplus.isEmpty()) {
            report.accept(Promise.WHOLE.brokenBy("%s should not have the rows %s", where, surplus));
        }
    }

    private RowIds after(Sent commit, long snapshotId) {
        return commit.terms() == Terms.RESTORE
                ? at(commit.snapshotId())
                : at(snapshotId).minus(commit.removed()).plus(commit.added());
    }

    private RowIds at(long snapshotId) {
        return Objects.requireNonNull(replay.floorEntry(snapshotId)).getValue();
    }

    private static RowIds union(Stream<RowIds> sets) {
        return sets.reduce(RowIds.NONE, RowIds::plus);
    }
}
