package io.tallyhouse.iceberg.compat;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TablePaths;
import org.apache.iceberg.MetadataColumns;

/** PyIceberg never finds a partition with a NaN again. It finds such a partition's deletes only if their bounds name one file. */
final class NanDeletes {
    private NanDeletes() {}

    static FileEntry findable(TableId table, FileEntry entry) {
        if (entry.getReferencedPath().isEmpty() || !Partitions.hasNan(entry.getPartition())) {
            return entry;
        }
        ByteString location = ByteString.copyFromUtf8(TablePaths.uri(table, entry.getReferencedPath()));
        return entry.toBuilder()
                .clearColumns()
                .addColumns(ColumnMetrics.newBuilder()
                        .setFieldId(MetadataColumns.DELETE_FILE_PATH.fieldId())
                        .setLower(location)
                        .setUpper(location))
                .build();
    }
}
