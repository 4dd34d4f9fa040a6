package io.tallyhouse.query.engine.scan;

import io.tallyhouse.model.Failure;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the files that one statement's listings keep on the node's heap, however many scans it makes. */
final class ListedFiles {
    private static final int MAX_FILES = 250_000;

    private final AtomicLong kept = new AtomicLong();

    void keep(int files) {
        if (kept.addAndGet(files) > MAX_FILES) {
            throw Failure.TOO_LARGE.because(
                    "the statement's scans list over 250,000 files at once; narrow them, or wait for compaction");
        }
    }

    void drop(int files) {
        kept.addAndGet(-files);
    }
}
