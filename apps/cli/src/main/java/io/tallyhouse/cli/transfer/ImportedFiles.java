package io.tallyhouse.cli.transfer;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.hash.HashCode;
import com.google.common.io.BaseEncoding;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Head;
import io.tallyhouse.client.Snapshot;
import io.tallyhouse.client.Table;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.iceberg.SnapshotSummary;

/** How snapshots' summaries name the files of an import, for imports that lack this machine's logs. */
final class ImportedFiles {
    private static final String KEY = "imported-files";
    private static final String ATTEMPT = "import-key";
    /** The id of the import whose last files this snapshot names. */
    private static final String COMPLETES = "import-completed";

    private static final int MARK_BYTES = 6;
    private static final int MARK_CHARS = 8;
    /** A summary can have 64 KiB. */
    private static final int MAX_MARKS = 8_000;

    private final NavigableSet<String> marks = new TreeSet<>();

    private final Table table;

    ImportedFiles(ImportSource source, Table table) {
        this.table = table;
        source.pieces().stream()
                .gather(Gatherers.mapConcurrent(SourceFiles.LOOKUPS_AT_ONCE, ImportSource.Piece::fingerprint))
                .forEach(piece -> marks.add(BaseEncoding.base64Url()
                        .encode(HashCode.fromString(piece).asBytes(), 0, MARK_BYTES)));
    }

    String text() {
        return marks.stream().limit(MAX_MARKS).collect(Collectors.joining());
    }

    /** Empty for an attempt of release 0.4.0, which must be resent as it was. */
    static Map<String, String> summaryOf(ImportLog.Attempt attempt) {
        String named = attempt.marks();
        return named == null
                ? Map.of()
                : ImmutableMap.of(KEY, named, ATTEMPT, attempt.key().toString());
    }

    /** Names the files for which the import's own summary had no room, in snapshots that add no rows. */
    void recordTheRest(long snapshotId) {
        if (marks.size() >= MAX_MARKS) {
            for (List<String> more : Iterables.partition(Iterables.skip(marks, MAX_MARKS), MAX_MARKS)) {
                if (more.size() < MAX_MARKS) {
                    record(ImmutableMap.of(KEY, String.join("", more), COMPLETES, Long.toString(snapshotId)));
                    return;
                }
                record(Map.of(KEY, String.join("", more)));
            }
            record(Map.of(COMPLETES, Long.toString(snapshotId)));
        }
    }

    /** The snapshot that the attempt made, unless the table has since been emptied or restored to before it. */
    Optional<Long> snapshotOf(ImportLog.Attempt attempt) {
        return table.imports()
                .filter(snapshot ->
                        attempt.key().toString().equals(snapshot.summary().get(ATTEMPT)))
                .map(Snapshot::snapshotId)
                .findFirst();
    }

    /**
     * Refuses the source unless the table is sure to have no rows of it. Nothing shows which rows an edit has kept, and an
     * engine's overwrite empties the table before it puts them back. So an emptying counts only if all rows since are imported.
     *
     * @param isLogged whether this machine knows all the files of a snapshot's import
     */
    void requireNew(LongPredicate isLogged) {
        Head head = table.head();
        Set<String> completed = new HashSet<>();
        long importedRows = 0;
        long oldestImport = head.snapshotId();
        for (long through = head.snapshotId(); through > 0; ) {
            long emptying = 0;
            for (Snapshot past : (Iterable<Snapshot>) table.imports(through)::iterator) {
                Optional.ofNullable(past.summary().get(COMPLETES)).ifPresent(completed::add);
                requireNotIn(past, id -> completed.contains(Long.toString(id)) || isLogged.test(id));
                if (past.summary().containsKey(ATTEMPT)) {
                    importedRows += count(past, SnapshotSummary.ADDED_RECORDS_PROP);
                    oldestImport = past.snapshotId();
                }
                emptying = count(past, SnapshotSummary.TOTAL_DATA_FILES_PROP) == 0 ? past.snapshotId() : 0;
            }
            if (emptying > through) {
                throw refusal("a node of an earlier release cannot say what was imported before the table was emptied");
            }
            if (emptying != 0
                    && through == head.snapshotId()
                    && importedRows == head.totalRecords()
                    && (importedRows == 0 || !table.isEditedSince(oldestImport))) {
                return;
            }
            through = emptying - 1;
        }
    }

    private void requireNotIn(Snapshot past, LongPredicate isKnownInFull) {
        List<String> named =
                Splitter.fixedLength(MARK_CHARS).splitToList(past.summary().getOrDefault(KEY, ""));
        if (named.stream().anyMatch(marks::contains)) {
            throw refusal(
                    "some of the files were already imported, in snapshot %d, and the table may still have their rows"
                            .formatted(past.snapshotId()));
        }
        // It names those that sort first.
        if (named.size() == MAX_MARKS
                && past.summary().containsKey(ATTEMPT)
                && marks.higher(named.getLast()) != null
                && !isKnownInFull.test(past.snapshotId())) {
            throw refusal(
                    "the table names only %d of the files that snapshot %d imported, so these may be among the others"
                            .formatted(MAX_MARKS, past.snapshotId()));
        }
    }

    private void record(Map<String, String> summary) {
        while (true) {
            long head = table.head().snapshotId();
            try {
                table.commit(Commit.append(List.of()).withSummary(summary).unimportedSince(head));
                return;
            } catch (RequestException refused) {
                if (refused.failure() != Failure.CONFLICT || !isOvertakenSince(head)) {
                    throw refused;
                }
            }
        }
    }

    boolean isOvertakenSince(long snapshotId) {
        return table.imports().limit(1).anyMatch(last -> last.snapshotId() > snapshotId);
    }

    private static long count(Snapshot snapshot, String name) {
        return Long.parseLong(snapshot.summary().getOrDefault(name, "0"));
    }

    private static RequestException refusal(String doubt) {
        return Failure.INVALID.because(doubt + "; if the table lacks their rows, or you want them twice, give --again");
    }
}
