package io.tallyhouse.maintenance.compaction;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.tallyhouse.maintenance.Pages;
import io.tallyhouse.maintenance.PinnedHead;
import io.tallyhouse.model.catalog.ChangeScan.Direction;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * Lands a merge. Position deletes that reached its inputs meanwhile make the catalog refuse it, and under a stream of
 * them starting again would never end. So it carries them over to the output, which takes only as long as they are.
 */
final class MergeCommit {
    private static final int CATCH_UPS = 20;

    private final Job job;
    private final FileMerge merge;
    private final Set<String> needed;
    private final Set<String> carried = new HashSet<>();
    private final DeletedRows late;

    MergeCommit(Job job, FileMerge merge) {
        this.job = job;
        this.merge = merge;
        this.needed = Streams.concat(merge.inputs().stream(), merge.deletes().stream())
                .map(FileEntry::getPath)
                .collect(Collectors.toSet());
        this.late = new DeletedRows(job, merge.inputs());
    }

    boolean land() {
        boolean landed = commit(job.snapshotId(), List.of());
        // Sorted rows cannot be followed by position. Their partition is no longer quiet, so its next merge will not
        // sort.
        for (int round = 0; !landed && !merge.isSorted() && round < CATCH_UPS; round++) {
            job.keepAlive();
            try (PinnedHead now =
                    new PinnedHead(job.catalog().pins(), job.context().clock(), job.table())) {
                long head = now.snapshot().getId();
                List<FileEntry> lateDeletes = lateDeletes(head);
                if (!inputsUnchanged(head) || !carryOver(lateDeletes)) {
                    break;
                }
                landed = commit(head, lateDeletes);
            }
        }
        return landed;
    }

    private boolean commit(long readSnapshot, List<FileEntry> lateDeletes) {
        List<FileEntry> remove = new ArrayList<>(merge.inputs());
        for (FileEntry delete : Iterables.concat(merge.deletes(), lateDeletes)) {
            if (!delete.getReferencedPath().isEmpty()) {
                remove.add(delete);
            }
        }
        RoaringBitmap moved = merge.positionsInOutput(late);
        List<FileEntry> deletes = moved.isEmpty()
                ? List.of()
                : List.of(NewFile.positionDeletes(job, merge.output().orElseThrow(), moved));
        List<FileEntry> add =
                Streams.concat(merge.output().stream(), deletes.stream()).toList();
        return new Replacement(remove, add).commit(job, readSnapshot);
    }

    /** Whether the inputs, and the deletes that were applied to them, have all been live up to that snapshot. */
    private boolean inputsUnchanged(long snapshotId) {
        return !Iterables.any(changes(Direction.REMOVED, snapshotId), file -> needed.contains(file.getPath()));
    }

    /** The delete files of that snapshot which apply to the inputs, are new, and would not apply to the output. */
    private List<FileEntry> lateDeletes(long snapshotId) {
        return Streams.stream(changes(Direction.ADDED, snapshotId))
                .filter(file -> file.getRemovedSnapshot() == 0 || file.getRemovedSnapshot() > snapshotId)
                .filter(file -> file.getKind() == FileKind.POSITION_DELETES
                        || (file.getKind() == FileKind.EQUALITY_DELETES
                                && file.getDataSequenceNumber() <= job.snapshotId()))
                .filter(delete -> PartitionFiles.appliesToAny(delete, merge.inputs()))
                .toList();
    }

    /** Reads those that an earlier round has not. Fails if one of an earlier round's has been taken back. */
    private boolean carryOver(List<FileEntry> lateDeletes) {
        Set<String> paths = lateDeletes.stream().map(FileEntry::getPath).collect(Collectors.toSet());
        if (!paths.containsAll(carried)
                || lateDeletes.stream().anyMatch(file -> file.getKind() != FileKind.POSITION_DELETES)) {
            return false;
        }
        late.addPositionDeletes(lateDeletes.stream()
                .filter(delete -> !carried.contains(delete.getPath()))
                .toList());
        carried.addAll(paths);
        return lateDeletes.stream().noneMatch(job::isUnreadable);
    }

    private Iterable<FileEntry> changes(Direction direction, long throughSnapshot) {
        return Pages.changes(job.catalog().tables(), job.table(), direction, job.snapshotId(), throughSnapshot);
    }
}
