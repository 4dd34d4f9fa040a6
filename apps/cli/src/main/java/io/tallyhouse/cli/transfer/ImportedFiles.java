package io.tallyhouse.cli.transfer;

import com.google.common.base.Splitter;
import com.google.common.hash.HashCode;
import com.google.common.io.BaseEncoding;
import io.tallyhouse.client.Snapshot;
import io.tallyhouse.model.Failure;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** How a snapshot's summary names the files of its import, for imports that lack this machine's logs. */
final class ImportedFiles {
    private static final String KEY = "imported-files";
    private static final int MARK_BYTES = 6;
    private static final int MARK_CHARS = 8;
    /** A summary can have 64 KiB. */
    private static final int MAX_MARKS = 8_000;

    private final Set<String> marks = new TreeSet<>();

    ImportedFiles(List<String> pieces) {
        pieces.forEach(piece -> marks.add(
                BaseEncoding.base64Url().encode(HashCode.fromString(piece).asBytes(), 0, MARK_BYTES)));
    }

    static boolean isImport(Snapshot snapshot) {
        return snapshot.summary().containsKey(KEY);
    }

    Map<String, String> summary() {
        return Map.of(KEY, marks.stream().limit(MAX_MARKS).collect(Collectors.joining()));
    }

    void requireNoneIn(Snapshot snapshot) {
        if (Splitter.fixedLength(MARK_CHARS)
                .splitToStream(snapshot.summary().getOrDefault(KEY, ""))
                .anyMatch(marks::contains)) {
            throw Failure.INVALID.because(
                    "some of the files were already imported, in snapshot %d; to add all the files a second time, give --again"
                            .formatted(snapshot.snapshotId()));
        }
    }
}
