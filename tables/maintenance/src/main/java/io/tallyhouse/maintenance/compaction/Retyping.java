package io.tallyhouse.maintenance.compaction;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import io.tallyhouse.data.columns.Footers;
import io.tallyhouse.data.columns.StatedMetrics;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.data.parquet.NarrowColumns;
import io.tallyhouse.maintenance.Pages;
import io.tallyhouse.maintenance.compaction.PartitionCompaction.Outcome;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.NarrowFiles;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * One turn of rewriting the files that store a column in the type that it had before it was widened. PyIceberg 0.11 and 0.12
 * convert a filter's constants to each file's own types, and so miss or add rows in those. See
 * journal/bugs/pyiceberg-filters-by-a-former-type.md. It also rewrites those whose statistics an earlier release took on trust,
 * if their footers do not bear them out, since engines are shown those as they are.
 */
final class Retyping {
    private final Job job;
    private final PartitionLister lister;
    private final Tiers tiers;
    private final Instant turnEnds;
    private final TableColumns columns;
    private final NarrowColumns narrowColumns;
    private boolean hasWidened;
    private boolean hasAdvanced;

    Retyping(Job job, PartitionLister lister, Tiers tiers, Instant turnEnds) {
        this.job = job;
        this.lister = lister;
        this.tiers = tiers;
        this.turnEnds = turnEnds;
        this.columns = TableColumns.of(job.layout());
        this.narrowColumns = new NarrowColumns(job.layout().schema(), columns);
    }

    /**
     * @param left is moved past the snapshots whose files are done
     * @param tolerating runs the work on one partition, and passes over a failure that waiting will not cure
     */
    Outcome run(NarrowFiles.Builder left, Function<Supplier<Outcome>, Outcome> tolerating) {
        hasWidened = !left.getAreOnlyUnproved();
        Iterable<FileEntry> added = Pages.additions(
                job.catalog().tables(), job.table(), left.getAfterSnapshot(), left.getThroughSnapshot());
        for (List<FileEntry> page : Iterables.partition(added, Pages.SIZE)) {
            job.keepAlive();
            Map<PartitionId, List<FileEntry>> partitions = page.stream()
                    .filter(file -> file.getKind() == FileKind.DATA && file.getRemovedSnapshot() == 0)
                    .collect(Collectors.groupingBy(DeleteScope::partitionOf));
            for (List<FileEntry> files : partitions.values()) {
                Outcome outcome = tolerating.apply(() -> rewrite(files));
                if (outcome != Outcome.SETTLED) {
                    return outcome;
                }
            }
            long done = page.getLast().getAddedSnapshot() - 1;
            hasAdvanced |= done > left.getAfterSnapshot();
            left.setAfterSnapshot(done);
        }
        left.setAfterSnapshot(left.getThroughSnapshot());
        return Outcome.SETTLED;
    }

    private Outcome rewrite(List<FileEntry> ofOnePartition) {
        Supplier<PartitionFiles> partition =
                Suppliers.memoize(() -> lister.list(job, DeleteScope.partitionOf(ofOnePartition.getFirst())));
        for (List<FileEntry> some : tiers.pack(ofOnePartition, 1)) {
            // A turn that has only looked goes on, or the next one would stop at the same place.
            if ((hasAdvanced || job.hasWritten())
                    && job.context().clock().instant().isAfter(turnEnds)) {
                return Outcome.UNFINISHED;
            }
            List<FileEntry> misleading = some.stream().filter(this::misleads).toList();
            if (misleading.isEmpty()) {
                continue;
            }
            if (misleading.stream().anyMatch(job::isReserved)
                    || !partition.get().hasAllDeletes()) {
                return Outcome.UNSETTLED;
            }
            Optional<FileMerge> merge =
                    FileMerge.write(job, misleading, partition.get().deletes(), 1, Optional.empty());
            if (merge.isPresent() && !new MergeCommit(job, merge.get()).land()) {
                return Outcome.OVERTAKEN;
            }
        }
        return Outcome.SETTLED;
    }

    private boolean misleads(FileEntry file) {
        job.keepAlive();
        ObjectStore store = job.context().store();
        // Compaction measured its own files by their rows.
        boolean mayBeMisstated = !file.getStatisticsProved()
                && file.getColumnsCount() > 0
                && !file.getPath().startsWith(TablePaths.COMPACTED);
        return (hasWidened || mayBeMisstated)
                && Footers.hasTableColumns(file)
                && store.stat(TablePaths.key(job.table(), file.getPath()))
                        .flatMap(object -> Footers.schema(store, object, () -> {}))
                        .filter(footer -> narrowColumns.areIn(footer.elements())
                                || (mayBeMisstated
                                        && StatedMetrics.mayMislead(
                                                file,
                                                footer,
                                                columns,
                                                job.layout().schema())))
                        .isPresent();
    }
}
