package io.tallyhouse.bench.mixed;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.load.Ledger;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Timings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What readers were told of a plan's tables, to be compared afterwards with what the writers were told. */
final class Sightings {
    /** Each gives its problem, if it has one. */
    private final Map<Integer, Queue<Function<Past, Optional<String>>>> byTable = new ConcurrentHashMap<>();

    /** No commit that was acknowledged before the question may be newer than the answer. */
    void sawHead(int table, RequestKind kind, long askedNanos, long snapshotId) {
        add(
                table,
                past -> past.firstAnswerAfter(snapshotId) < askedNanos
                        ? Optional.of("%s gave snapshot %d after a later one was acknowledged"
                                .formatted(kind.key(), snapshotId))
                        : Optional.empty());
    }

    /** Takes a whole reply to {@code GET head}. */
    void sawHead(int table, long askedNanos, JsonNode head) {
        long snapshotId = head.required("snapshot-id").asLong();
        sawHead(table, RequestKind.HEAD, askedNanos, snapshotId);
        sawTotal(table, snapshotId, head.required("total-records").asLong());
    }

    void sawTotal(int table, long snapshotId, long rows) {
        add(table, past -> past.compare("the head", past.allRows, snapshotId, rows));
    }

    void sawRows(int table, long snapshotId, Days days, long rows) {
        add(table, past -> past.compare("a listing of " + days, past.rowsIn(days), snapshotId, rows));
    }

    long count() {
        return byTable.values().stream().mapToLong(Queue::size).sum();
    }

    /** A commit that missed was acknowledged only by its resend, after all the reads. */
    List<String> problems(TimedRun writes) {
        Plan plan = writes.plan();
        Timings times = writes.writers().writeTimes();
        return problems(
                plan,
                writes.writers().ledger(),
                index -> times.nanos(index) < 0
                        ? Long.MAX_VALUE
                        : plan.commit(index).dueNanos() + times.nanos(index));
    }

    /** @param answeredNanos when a commit was acknowledged, on the run's clock */
    List<String> problems(Plan plan, Ledger ledger, IntToLongFunction answeredNanos) {
        Map<Integer, List<Integer>> commits = IntStream.range(0, plan.commits())
                .filter(index -> byTable.containsKey(plan.commit(index).table()))
                .boxed()
                .collect(Collectors.groupingBy(index -> plan.commit(index).table()));
        List<String> problems = new ArrayList<>();
        byTable.forEach((table, sightings) -> {
            Past past = new Past(plan, ledger, commits.getOrDefault(table, List.of()), answeredNanos);
            sightings.forEach(sighting ->
                    sighting.apply(past).ifPresent(problem -> problems.add("table " + table + ": " + problem)));
        });
        return problems;
    }

    private void add(int table, Function<Past, Optional<String>> sighting) {
        byTable.computeIfAbsent(table, _ -> new ConcurrentLinkedQueue<>()).add(sighting);
    }

    /** The rows of a table's first 0, 1, 2... acknowledged commits, and those of its commits of unknown outcome. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Rows(long[] sums, long inDoubt) {}

    /** One table's acknowledged commits, in the order of their snapshots. */
    private static final class Past {
        private final Plan plan;
        private final List<Integer> landed;
        private final List<Integer> inDoubt;
        private final long[] snapshotIds;
        private final long[] firstAnswerFrom;
        private final Map<Days, Rows> rowsByDays = new EnumMap<>(Days.class);
        private final Rows allRows;

        Past(Plan plan, Ledger ledger, List<Integer> commits, IntToLongFunction answeredNanos) {
            this.plan = plan;
            landed = commits.stream()
                    .filter(commit -> ledger.snapshotId(commit) > 0)
                    .sorted(Comparator.comparingLong(ledger::snapshotId))
                    .toList();
            inDoubt = commits.stream()
                    .filter(commit -> ledger.isUnknown(commit) || ledger.isForgotten(commit))
                    .toList();
            snapshotIds = landed.stream().mapToLong(ledger::snapshotId).toArray();
            firstAnswerFrom = new long[landed.size() + 1];
            firstAnswerFrom[landed.size()] = Long.MAX_VALUE;
            for (int at = landed.size() - 1; at >= 0; at--) {
                firstAnswerFrom[at] = Math.min(firstAnswerFrom[at + 1], answeredNanos.applyAsLong(landed.get(at)));
            }
            allRows = rows(_ -> true);
        }

        long firstAnswerAfter(long snapshotId) {
            return firstAnswerFrom[landedBy(snapshotId)];
        }

        Rows rowsIn(Days days) {
            return rowsByDays.computeIfAbsent(days, _ -> rows(days::has));
        }

        Optional<String> compare(String what, Rows rows, long snapshotId, long seen) {
            long expected = rows.sums()[landedBy(snapshotId)];
            return seen >= expected && seen <= expected + rows.inDoubt()
                    ? Optional.empty()
                    : Optional.of("%s had %d rows at snapshot %d, not %d".formatted(what, seen, snapshotId, expected));
        }

        private int landedBy(long snapshotId) {
            int found = Arrays.binarySearch(snapshotIds, snapshotId);
            return found < 0 ? -found - 1 : found + 1;
        }

        private Rows rows(Predicate<EventFile> which) {
            long[] sums = new long[landed.size() + 1];
            for (int at = 0; at < landed.size(); at++) {
                sums[at + 1] = sums[at] + rowsOf(landed.get(at), which);
            }
            return new Rows(
                    sums,
                    inDoubt.stream().mapToLong(commit -> rowsOf(commit, which)).sum());
        }

        private long rowsOf(int index, Predicate<EventFile> which) {
            Plan.Entry commit = plan.commit(index);
            return IntStream.range(0, commit.files())
                    .mapToObj(ordinal -> plan.file(commit, ordinal))
                    .filter(which)
                    .mapToLong(EventFile::rows)
                    .sum();
        }
    }
}
