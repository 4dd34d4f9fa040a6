package io.tallyhouse.iceberg.compat;

import com.google.protobuf.ByteString;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.iceberg.DeleteTargets;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.StructLike;

/** Completes the work of {@link NullPartitionLists} for one commit of Spark 4.1, or of another user of Iceberg 1.12. */
public final class GuardedCommits {
    private static final String SPARK_SUMMARY_KEY = "spark.app.id";

    private final TableListing head;
    private final TableLayout layout;
    private final DeleteTargets files;

    /** By location, the data files that the commit may drop and whose partitions Iceberg misjudges. */
    private final Map<String, PartitionId> doubtful = new HashMap<>();

    public GuardedCommits(Tables tables, TableListing head, TableLayout layout) {
        this.head = head;
        this.layout = layout;
        this.files = new DeleteTargets(scan -> tables.files(TableRef.byId(head.table()), scan), head.snapshotId());
    }

    /** Takes a file that the commit may drop. */
    public void note(ContentFile<?> file) {
        if (head.guards().coverManifests() && file.content() == FileContent.DATA) {
            PartitionSpec spec = layout.spec(file.specId());
            ByteString values = Partitions.encode(spec, file.partition());
            if (NullPartitionLists.nullFields(spec, values) != 0 || hasNegativeZero(file.partition())) {
                doubtful.put(
                        file.location(),
                        PartitionId.newBuilder()
                                .setSpecId(spec.specId())
                                .setPartition(values)
                                .build());
            }
        }
    }

    public void complete(List<SnapshotDraft.Builder> drafts) {
        for (int index = 0; head.guards().coverManifests() && index < drafts.size(); index++) {
            SnapshotDraft.Builder draft = drafts.get(index);
            if (Boolean.parseBoolean(draft.getSummaryMap().get(SnapshotSummary.REPLACE_PARTITIONS_PROP))) {
                replaceNullPartitions(draft, drafts.subList(0, index));
            } else if (draft.getOperation() == Operation.DELETE && draft.containsSummary(SPARK_SUMMARY_KEY)) {
                refuseUnguardedDrops(draft);
            }
        }
    }

    /** A dynamic overwrite looks for a partition's files under the true spec, and so has missed those of a null one. */
    private void replaceNullPartitions(SnapshotDraft.Builder draft, List<SnapshotDraft.Builder> earlier) {
        Set<PartitionId> replaced = draft.getAddList().stream()
                .filter(file -> Partitions.nullFields(file.getPartition()) != 0)
                .map(DeleteScope::partitionOf)
                .collect(Collectors.toSet());
        Set<String> missed = new LinkedHashSet<>();
        if (head.snapshotId() > 0) {
            replaced.forEach(partition -> files.forEachIn(partition, file -> missed.add(file.getPath())));
        }
        for (SnapshotDraft.Builder before : earlier) {
            before.getRemoveList().forEach(missed::remove);
            before.getAddList().stream()
                    .filter(file -> replaced.contains(DeleteScope.partitionOf(file)))
                    .forEach(file -> missed.add(file.getPath()));
        }
        draft.getRemoveList().forEach(missed::remove);
        draft.addAllRemove(missed);
    }

    /** The commit does not carry its condition, so a rightful drop of such a file is refused too. */
    private void refuseUnguardedDrops(SnapshotDraft.Builder draft) {
        if (draft.getRemoveList().stream()
                .map(path -> doubtful.get(TablePaths.uri(head.table(), path)))
                .filter(Objects::nonNull)
                .distinct()
                .anyMatch(this::isUnguarded)) {
            throw Failure.UNSUPPORTED.because(
                    "this DELETE drops a file whose partition has a NULL or -0.0, which Spark may have"
                            + " misjudged. Run it in Tallyhouse's SQL, or set spark.sql.optimizer.excludedRules="
                            + "org.apache.spark.sql.execution.datasources.v2.OptimizeMetadataOnlyDeleteFromTable and the catalog's header."
                            + SparkGuards.HEADER + "=selects");
        }
    }

    private boolean isUnguarded(PartitionId partition) {
        PartitionSpec spec = layout.spec(partition.getSpecId());
        BooleanSupplier hasEqualityDeletes = () -> head.snapshotId() > 0
                && files.equalityDeletes().stream()
                        .map(DeleteScope::partitionOf)
                        .anyMatch(partition::equals);
        return hasNegativeZero(Partitions.values(spec, partition.getPartition()))
                || !NullPartitionLists.canRelist(
                        spec, NullPartitionLists.nullFields(spec, partition.getPartition()), hasEqualityDeletes);
    }

    private static boolean hasNegativeZero(StructLike partition) {
        return IntStream.range(0, partition.size())
                .mapToObj(position -> partition.get(position, Object.class))
                .anyMatch(value -> Objects.equals(value, -0.0) || Objects.equals(value, -0.0f));
    }
}
