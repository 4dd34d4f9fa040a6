package io.tallyhouse.worker.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Gathers one page of an audit, from any number of threads. */
final class Findings {
    private static final int MAX_LISTED_PROBLEMS = 1000;

    final LongAdder tables = new LongAdder();
    final LongAdder snapshots = new LongAdder();
    final LongAdder objects = new LongAdder();
    final LongAdder unsweptObjects = new LongAdder();

    private final List<Problem> problems = new ArrayList<>();
    private long problemCount;

    synchronized void report(Problem.Kind kind, String subject, String detail) {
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
