package io.tallyhouse.cli.transfer;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.BaseFileScanTask;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.ResidualEvaluator;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Types;

/** Equality deletes with a UUID in their key. Iceberg's library compares such bounds as signed, and so overlooks them. */
final class UuidDeletes {
    private final Table table;
    private final List<DeleteFile> deletes = new ArrayList<>();

    UuidDeletes(Table table) throws IOException {
        this.table = table;
        List<ManifestFile> manifests = table.currentSnapshot() == null
                ? List.of()
                : table.currentSnapshot().deleteManifests(table.io());
        for (ManifestFile manifest : manifests) {
            try (ManifestReader<DeleteFile> files =
                    ManifestFiles.readDeleteManifest(manifest, table.io(), table.specs())) {
                for (DeleteFile file : files) {
                    if (hasUuidKey(file)) {
                        deletes.add(file.copyWithoutStats());
                    }
                }
            }
        }
    }

    /** With all those that are in scope, whatever their bounds. */
    FileScanTask complete(FileScanTask task) {
        return deletes.isEmpty()
                ? task
                : new BaseFileScanTask(
                        task.file(),
                        Stream.concat(
                                        task.deletes().stream().filter(delete -> !hasUuidKey(delete)),
                                        deletes.stream().filter(delete -> applies(delete, task)))
                                .toArray(DeleteFile[]::new),
                        SchemaParser.toJson(task.schema()),
                        PartitionSpecParser.toJson(task.spec()),
                        ResidualEvaluator.unpartitioned(task.residual()));
    }

    private boolean hasUuidKey(DeleteFile delete) {
        return delete.equalityFieldIds() != null
                && delete.equalityFieldIds().stream()
                        .anyMatch(id -> table.schemas().values().stream()
                                .anyMatch(schema -> schema.findType(id) instanceof Types.UUIDType));
    }

    private boolean applies(DeleteFile delete, FileScanTask task) {
        return delete.dataSequenceNumber() > task.file().dataSequenceNumber()
                && (requireNonNull(table.specs().get(delete.specId())).isUnpartitioned()
                        || (delete.specId() == task.file().specId()
                                && Comparators.forType(task.spec().partitionType())
                                                .compare(delete.partition(), task.partition())
                                        == 0));
    }
}
