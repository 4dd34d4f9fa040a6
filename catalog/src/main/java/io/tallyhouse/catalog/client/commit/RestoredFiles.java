package io.tallyhouse.catalog.client.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tallyhouse.catalog.protocol.tables.FileChanges.Addition;
import io.tallyhouse.catalog.protocol.tables.FileChanges.Removal;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.FileTotals;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.catalog.Totals;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The difference between a pinned snapshot and the head, a page at a time. It is right only if that head stays, which
 * the commit checks. All that it keeps of a file is a hash of its path, if the head gained the file after the snapshot.
 */
final class RestoredFiles {
    private static final int PAGE_FILES = 1_000;

    private final Tables tables;
    private final TableId table;
    private final Snapshot restored;
    private final Head head;

    /** Sorted. Some may be the snapshot's own files, which an earlier restore brought back. */
    private final long[] gained;

    private final long lost;
    private final Totals.Builder added = Totals.newBuilder();
    private final Totals.Builder removed = Totals.newBuilder();
    private final Set<Integer> specIds = new TreeSet<>();
    private final Map<Integer, Long> newestDataBySpec = new HashMap<>();
    private boolean deletesWentSince;

    RestoredFiles(Tables tables, TableId table, Snapshot restored, Head head) {
        this.tables = tables;
        this.table = table;
        this.restored = restored;
        this.head = head;
        this.gained = gainedFiles()
                .limit(CommitPlan.MAX_FILES + 1L)
                .mapToLong(RestoredFiles::hash)
                .sorted()
                .toArray();
        this.lost = files(restored.getTotals()) - files(head.getTotals()) + gained.length;
        if (Math.max(gained.length, lost) > CommitPlan.MAX_FILES) {
            throw Failure.TOO_LARGE.because("a restore brings back at most %d files, and removes at most as many"
                    .formatted(CommitPlan.MAX_FILES));
        }
    }

    int smallPartChanges() {
        return CommitParts.small(gained.length, lost);
    }

    /** Returns whether the changes leave the head with the snapshot's totals. */
    boolean addTo(CommitParts parts) {
        BitSet inBoth = new BitSet();
        changes(ChangeScan.Direction.REMOVED, true).forEach(file -> {
            deletesWentSince |= file.getKind() != FileKind.DATA;
            if (file.getAddedSnapshot() <= restored.getId()) {
                int place = Arrays.binarySearch(gained, hash(file));
                if (place >= 0) {
                    inBoth.set(place);
                } else {
                    revive(file, parts);
                }
            }
        });
        gainedFiles().forEach(file -> {
            int place = Arrays.binarySearch(gained, hash(file));
            if (place >= 0 && !inBoth.get(place)) {
                FileTotals.add(removed, file);
                parts.add(Removal.newBuilder().setPath(file.getPath()).build());
            }
        });
        return FileTotals.after(head.getTotals(), added.build(), removed.build())
                .equals(restored.getTotals());
    }

    /** Whether data files come back, and some snapshot since the restored one had other delete files than that. */
    boolean revivesWithOtherDeletes() {
        return added.getDataFiles() > 0
                && (deletesWentSince || removed.getDeleteFiles() > 0 || deletesWentUnrecorded());
    }

    /** A job may have begun at the oldest snapshot's parent, with which the record of that snapshot's removals has gone. */
    private boolean deletesWentUnrecorded() {
        return tables.snapshots(TableRef.byId(table), restored.getId(), 1).stream()
                .anyMatch(oldest -> oldest.getRemoved().getDeleteFiles() > 0);
    }

    /** Those of the files that come back. */
    Set<Integer> specIds() {
        return specIds;
    }

    /** For each spec of the data files that come back, their highest sequence number. */
    Map<Integer, Long> newestDataBySpec() {
        return newestDataBySpec;
    }

    private void revive(FileEntry file, CommitParts parts) {
        int ordinal = Math.toIntExact(added.getDataFiles() + added.getDeleteFiles());
        parts.add(Addition.newBuilder()
                .setRevived(true)
                .setFile(file.toBuilder().setOrdinal(ordinal))
                .build());
        FileTotals.add(added, file);
        specIds.add(file.getSpecId());
        if (file.getKind() == FileKind.DATA) {
            newestDataBySpec.merge(file.getSpecId(), file.getDataSequenceNumber(), Math::max);
        }
    }

    private Stream<FileEntry> gainedFiles() {
        return changes(ChangeScan.Direction.ADDED, false)
                .filter(file -> file.getRemovedSnapshot() == 0 || file.getRemovedSnapshot() > head.getSnapshotId());
    }

    private Stream<FileEntry> changes(ChangeScan.Direction direction, boolean withStatistics) {
        ChangeScan.Builder scan = ChangeScan.newBuilder()
                .setDirection(direction)
                .setAfterSnapshot(restored.getId())
                .setThroughSnapshot(head.getSnapshotId())
                .setWithoutStatistics(!withStatistics)
                .setLimit(PAGE_FILES);
        return Stream.iterate(
                        tables.changes(table, scan.build()),
                        Objects::nonNull,
                        page -> page.getNextPageToken().isEmpty()
                                ? null
                                : tables.changes(
                                        table,
                                        scan.setPageToken(page.getNextPageToken())
                                                .build()))
                .map(FilePage::getFilesList)
                .flatMap(List::stream);
    }

    private static long files(Totals totals) {
        return totals.getDataFiles() + totals.getDeleteFiles();
    }

    /** Two paths with one hash would leave the totals wrong, so they cannot make a wrong restore. */
    private static long hash(FileEntry file) {
        return Hashing.sha256().hashString(file.getPath(), UTF_8).asLong();
    }
}
