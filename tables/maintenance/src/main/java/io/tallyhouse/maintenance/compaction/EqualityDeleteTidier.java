package io.tallyhouse.maintenance.compaction;

import io.tallyhouse.data.decoder.RowFile;
import io.tallyhouse.maintenance.Pages;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FileScan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.TypeUtil;

/**
 * Drops a partition's equality deletes that no data file is older than, and merges those that apply to the same data
 * files. Others cannot be merged: a key would be deleted from a file that was written after its delete.
 */
final class EqualityDeleteTidier {
    /** Small enough for {@link EqualityMatcher} to hold one. */
    private static final Tiers TIERS = new Tiers(4 << 20, 200_000);

    /** @param firstSequenceNumber that of the oldest delete that applies to the same data files */
    private record Run(long firstSequenceNumber, Set<Integer> equalityIds) {}

    private final Job job;
    private final PartitionFiles files;
    private final List<FileEntry> deletes;

    EqualityDeleteTidier(Job job, PartitionFiles files) {
        this.job = job;
        this.files = files;
        this.deletes = files.own(FileKind.EQUALITY_DELETES);
    }

    /** Whether {@link #write} may find something to do. */
    boolean isDue(boolean quiet) {
        if (deletes.isEmpty()) {
            return false;
        }
        if (reachOtherPartitions()) {
            return quiet || deletes.size() >= Tiers.FAN_IN;
        }
        List<FileEntry> dangling = new ArrayList<>();
        return !plan(quiet, dangling).isEmpty() || !dangling.isEmpty();
    }

    Replacement write(boolean quiet) {
        List<FileEntry> remove = new ArrayList<>();
        List<FileEntry> add = new ArrayList<>();
        for (List<FileEntry> inputs : plan(quiet, remove)) {
            List<Integer> ids = inputs.getFirst().getEqualityIdsList();
            Schema columns = TypeUtil.select(job.layout().schema(), Set.copyOf(ids));
            NewFile output = NewFile.of(job, files.id(), columns, inputs);
            if (copy(inputs, columns, output)) {
                remove.addAll(inputs);
                if (output.rows() > 0) {
                    add.add(output.finishEqualityDeletes(ids, inputs.getLast().getDataSequenceNumber()));
                }
            }
        }
        return new Replacement(remove, add);
    }

    /** Returns the merges, each oldest first, and adds to {@code dangling}. */
    private List<List<FileEntry>> plan(boolean quiet, List<FileEntry> dangling) {
        NavigableSet<Long> starts = runStarts();
        Map<Run, List<FileEntry>> runs = new LinkedHashMap<>();
        for (FileEntry delete : deletes) {
            Long start = starts.floor(delete.getDataSequenceNumber());
            Set<Integer> ids = Set.copyOf(delete.getEqualityIdsList());
            if (start == null) {
                dangling.add(delete);
            } else if (!job.isUnreadable(delete)
                    && ids.stream().allMatch(id -> job.layout().schema().findField(id) != null)) {
                runs.computeIfAbsent(new Run(start, ids), _ -> new ArrayList<>())
                        .add(delete);
            }
        }
        return runs.values().stream()
                .flatMap(run -> TIERS.merges(run, quiet).stream())
                .toList();
    }

    /** For each data file, the sequence number of the first delete after it. */
    private NavigableSet<Long> runStarts() {
        NavigableSet<Long> sequenceNumbers =
                deletes.stream().map(FileEntry::getDataSequenceNumber).collect(Collectors.toCollection(TreeSet::new));
        Iterable<FileEntry> reached = reachOtherPartitions()
                ? Pages.files(
                        job.catalog().tables(),
                        job.table(),
                        FileScan.newBuilder().setSnapshotId(job.snapshotId()))
                : files.data();
        NavigableSet<Long> starts = new TreeSet<>();
        for (FileEntry file : reached) {
            job.keepAlive();
            Long next = sequenceNumbers.higher(file.getDataSequenceNumber());
            if (file.getKind() == FileKind.DATA && next != null) {
                starts.add(next);
            }
        }
        return starts;
    }

    /** Deletes without a partition apply to the whole table, so only a scan of it shows which are still needed. */
    private boolean reachOtherPartitions() {
        return files.id().getPartition().isEmpty() && job.layout().specs().size() > 1;
    }

    private boolean copy(List<FileEntry> inputs, Schema columns, NewFile output) {
        boolean whole = true;
        for (RowFile input : job.open(inputs)) {
            whole &= job.tryReading(() -> {
                // Without this check, a column that the file lacks would be copied as nulls.
                var _ = input.keyColumns();
                input.forEachRow(columns, (key, _) -> output.add(key));
            });
        }
        return whole;
    }
}
