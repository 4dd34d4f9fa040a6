package io.tallyhouse.model.catalog;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Converts between Iceberg's description of a file and the catalog's. Sequence numbers are the caller's to carry. */
public final class FileEntries {
    private static final int MAX_LIST_LENGTH = 10_000;

    /** Small enough that a table's totals cannot overflow. */
    private static final long MAX_RECORDS = 1L << 38;

    private static final int DELETED_PATH = MetadataColumns.DELETE_FILE_PATH.fieldId();
    public static final Map<Integer, Type> POSITION_DELETE_COLUMNS = ImmutableMap.of(
            MetadataColumns.DELETE_FILE_POS.fieldId(), Types.LongType.get(), DELETED_PATH, Types.StringType.get());

    private FileEntries() {}

    /** Checks all that can be checked without I/O; a bad file is {@code INVALID}. */
    public static FileEntry of(TableId table, TableLayout layout, ContentFile<?> file) {
        return of(table, layout, file, new IcebergMetrics(file));
    }

    /** For a file whose statistics are not in Iceberg's maps. */
    public static FileEntry of(TableId table, TableLayout layout, ContentFile<?> file, FileMetrics.Source metrics) {
        PartitionSpec spec = layout.spec(file.specId());
        require(
                file.content() == FileContent.DATA || !hasLostValue(spec, file.partition(), layout.schema()),
                file,
                "deletes for a partition by a dropped column; rewrite the data files, or delete under the present spec");
        Partitions.requireStorable(spec, file.partition());
        return entry(table, layout, file, metrics, Partitions.encode(spec, file.partition()));
    }

    /** For a file that joins others, in their partition as it is stored. */
    public static FileEntry inPartition(TableId table, TableLayout layout, ContentFile<?> file, ByteString partition) {
        return entry(table, layout, file, new IcebergMetrics(file), partition);
    }

    private static FileEntry entry(
            TableId table, TableLayout layout, ContentFile<?> file, FileMetrics.Source metrics, ByteString partition) {
        FileEntry.Builder entry = FileEntry.newBuilder()
                .setPath(TablePaths.committable(table, file.location()))
                .setFormat(formatName(file))
                .setSpecId(file.specId())
                .setPartition(partition)
                .setRecordCount(file.recordCount())
                .setSizeBytes(file.fileSizeInBytes());
        require(file.recordCount() >= 0 && file.recordCount() <= MAX_RECORDS, file, "an impossible record count");
        require(entry.getPartition().size() <= Partitions.MAX_BYTES, file, "partition values of over 2 KB");
        // Split offsets only speed up planning, so too many are dropped.
        if (file.splitOffsets() != null && file.splitOffsets().size() <= MAX_LIST_LENGTH) {
            entry.addAllSplitOffsets(file.splitOffsets());
        }
        if (file.keyMetadata() != null) {
            require(file.keyMetadata().remaining() <= MAX_LIST_LENGTH, file, "key metadata of over 10 KB");
            entry.setKeyMetadata(ByteString.copyFrom(file.keyMetadata().duplicate()));
        }
        if (file.sortOrderId() != null) {
            entry.setSortOrderId(file.sortOrderId());
        }
        switch (file.content()) {
            case DATA -> entry.addAllColumns(columns(layout, metrics));
            case POSITION_DELETES -> describePositionDeletes(table, (DeleteFile) file, metrics, entry);
            case EQUALITY_DELETES -> describeEqualityDeletes(layout, file, metrics, entry);
            default -> throw Failure.INVALID.because("'%s' is not a data or delete file".formatted(file.location()));
        }
        return entry.build();
    }

    /** For many files, use one {@link ContentFiles}. */
    public static DataFile toDataFile(TableId table, TableLayout layout, FileEntry entry) {
        return new ContentFiles(table, layout::spec).data(entry);
    }

    public static DeleteFile toDeleteFile(TableId table, TableLayout layout, FileEntry entry) {
        return new ContentFiles(table, layout::spec).deletes(entry);
    }

    public static FileFormat format(FileEntry entry) {
        return entry.getFormat().isEmpty() ? FileFormat.PARQUET : FileFormat.fromString(entry.getFormat());
    }

    private static String formatName(ContentFile<?> file) {
        return switch (file.format()) {
            case PARQUET -> "";
            case AVRO, ORC -> file.format().name();
            default ->
                throw Failure.INVALID.because("file '%s' is not Parquet, Avro or ORC".formatted(file.location()));
        };
    }

    private static void describePositionDeletes(
            TableId table, DeleteFile file, FileMetrics.Source metrics, FileEntry.Builder entry) {
        entry.setKind(FileKind.POSITION_DELETES).addAllColumns(FileMetrics.of(metrics, POSITION_DELETE_COLUMNS));
        String referenced = file.referencedDataFile();
        for (ColumnMetrics column : entry.getColumnsList()) {
            if (referenced == null
                    && column.getFieldId() == DELETED_PATH
                    && column.hasLower()
                    && column.getLower().equals(column.getUpper())) {
                referenced = column.getLower().toStringUtf8();
            }
        }
        if (referenced != null) {
            entry.setReferencedPath(TablePaths.committable(table, referenced));
        }
    }

    private static void describeEqualityDeletes(
            TableLayout layout, ContentFile<?> file, FileMetrics.Source metrics, FileEntry.Builder entry) {
        List<Integer> ids = file.equalityFieldIds() == null ? List.of() : file.equalityFieldIds();
        require(!ids.isEmpty() && ids.size() <= MAX_LIST_LENGTH, file, "no usable equality-ids");
        for (int fieldId : ids) {
            Type type = layout.schema().findType(fieldId);
            // Compaction leaves a dropped column's values out, so a new delete by it would match different rows after.
            require(type != null, file, "an equality id that names no column, or a dropped one");
            require(
                    type.isPrimitiveType() && layout.schema().accessorForField(fieldId) != null,
                    file,
                    "an equality id of a struct, list or map, or inside a list or map");
        }
        entry.setKind(FileKind.EQUALITY_DELETES).addAllEqualityIds(ids).addAllColumns(columns(layout, metrics));
    }

    /**
     * A file with a column that the table never had may be numbered for another table. Its statistics would then be of other
     * columns, and let a filter skip it in silence. Without them every read reaches its footer, and refuses it if so.
     */
    private static List<ColumnMetrics> columns(TableLayout layout, FileMetrics.Source file) {
        List<ColumnMetrics> columns = FileMetrics.of(file, layout.measuredColumns());
        // Ingest describes its files by the schema that their commit brings.
        int lastColumnId =
                Math.max(layout.definition().getLastColumnId(), layout.schema().highestFieldId());
        return FileMetrics.namesUnknownColumn(file, lastColumnId) ? List.of() : columns;
    }

    /** Writers see null for a dropped column in every partition, so their deletes would miss the rows that they mean. */
    private static boolean hasLostValue(PartitionSpec spec, StructLike partition, Schema schema) {
        return IntStream.range(0, spec.fields().size()).anyMatch(position -> {
            PartitionField field = spec.fields().get(position);
            return !field.transform().isVoid()
                    && schema.findField(field.sourceId()) == null
                    && partition.get(position, Object.class) == null;
        });
    }

    private static void require(boolean condition, ContentFile<?> file, String problem) {
        if (!condition) {
            throw Failure.INVALID.because("file '%s' has %s".formatted(file.location(), problem));
        }
    }
}
