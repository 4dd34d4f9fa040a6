package io.tallyhouse.maintenance.audit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Gathers one page of an audit, from any number of threads. */
final class Findings {
    private static final int MAX_LISTED_PROBLEMS = 1000;
    private static final int MAX_REMEMBERED_KEYS = 50_000;

    final LongAdder tables = new LongAdder();
    final LongAdder snapshots = new LongAdder();
    final LongAdder objects = new LongAdder();
    final LongAdder unsweptObjects = new LongAdder();

    private final List<Problem> problems = new ArrayList<>();
    private final Set<String> reportedKeys = new HashSet<>();
    private long problemCount;

    synchronized void report(Problem.Kind kind, String subject, String detail) {
        // A lost file shows in each snapshot that holds it, and in its row.
        boolean ofObject = kind != Problem.Kind.WRONG_TOTALS;
        if (ofObject && reportedKeys.contains(subject)) {
            return;
        }
        if (ofObject && reportedKeys.size() < MAX_REMEMBERED_KEYS) {
            reportedKeys.add(subject);
        }
        if (problemCount++ < MAX_LISTED_PROBLEMS) {
            problems.add(new Problem(kind, subject, detail));
        }
    }

    synchronized AuditPage toPage(@Nullable String nextPageToken) {
        return new AuditPage(
                tables.sum(),
                snapshots.sum(),
                objects.sum(),
                unsweptObjects.sum(),
                problemCount,
                problems,
                nextPageToken);
    }
}
