package io.tallyhouse.data.merge;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.data.columns.EscapedNames;
import io.tallyhouse.data.columns.MisleadingStatistics;
import io.tallyhouse.data.parquet.FooterColumn;
import io.tallyhouse.data.parquet.MeasuredFile;
import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.data.parquet.Struct;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileMetrics;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.model.catalog.TableLayout;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.schema.MessageType;

/**
 * What a merge has made, with the schema and the statistics that a {@link RowWriter} would give the same rows.
 *
 * @param entry lacks its path, its partition and its sequence number
 */
public record MergedFile(ByteString content, FileEntry entry) {
    /** In the form that readers parse, to know whether to trust the statistics. */
    private static final String WRITER = "tallyhouse version 1.0.0 (build columns)";

    private static final int MAX_FOOTER_BOUND_BYTES = 2048;

    static MessageType schemaOf(TableLayout layout) {
        return ParquetSchemaUtil.convert(EscapedNames.distinct(layout.schema()), "table");
    }

    static MergedFile of(TableLayout layout, MessageType schema, List<ColumnValues> columns) throws IOException {
        int rows = columns.getFirst().rows();
        FileMetaData footer = footerOf(schema);
        MetricsConfig modes = RowWriter.statistics(layout.definition(), layout.schema());
        Metrics metrics = FooterColumn.emptyMetrics(rows, columns.size());
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.writeBytes(ParquetFileWriter.MAGIC);
        long start = out.size();
        RowGroup group = new RowGroup(new ArrayList<>(), 0, rows).setFile_offset(start);
        try (ChunkEncoder chunks = new ChunkEncoder(out, rows)) {
            for (int index = 0; index < columns.size(); index++) {
                ColumnValues column = columns.get(index);
                NestedField field = layout.schema().columns().get(index);
                Extremes extremes = new Extremes(column);
                ColumnMetaData chunk = chunks.write(column)
                        .setType(footer.schema.get(index + 1).type)
                        .setStatistics(statistics(column, extremes, field.type()));
                if (field.type().typeId() == Type.TypeID.UUID) {
                    MisleadingStatistics.hideDictionary(chunk);
                }
                group.addToColumns(new ColumnChunk(0).setMeta_data(chunk));
                group.total_byte_size += chunk.total_uncompressed_size;
                measure(metrics, field, modes.columnMode(field.fieldId()), chunk, extremes);
            }
        }
        int footerStart = out.size();
        group.setTotal_compressed_size(footerStart - start);
        Util.writeFileMetaData(footer.setNum_rows(rows).setRow_groups(List.of(group)), out);
        BytesUtils.writeIntLittleEndian(out, out.size() - footerStart);
        out.writeBytes(ParquetFileWriter.MAGIC);
        MeasuredFile measured = new MeasuredFile("", 0, new Struct(List.of()), out.size(), metrics, List.of(start));
        return new MergedFile(
                UnsafeByteOperations.unsafeWrap(out.toByteArray()),
                FileEntry.newBuilder()
                        .setRecordCount(rows)
                        .setSizeBytes(out.size())
                        .addSplitOffsets(start)
                        .setSortOrderId(SortOrder.unsorted().orderId())
                        .addAllColumns(FileMetrics.of(
                                measured, Maps.filterKeys(layout.measuredColumns(), id -> id != RowNumbers.FIELD_ID)))
                        .build());
    }

    private static FileMetaData footerOf(MessageType schema) {
        var described = new org.apache.parquet.hadoop.metadata.FileMetaData(schema, Map.of(), WRITER);
        return new ParquetMetadataConverter()
                .toParquetMetadata(ParquetFileWriter.CURRENT_VERSION, new ParquetMetadata(described, List.of()))
                .setColumn_orders(
                        Collections.nCopies(schema.getFieldCount(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
    }

    /** Readers disagree on the order of UUIDs, and on whether a NaN lies within bounds. */
    private static Statistics statistics(ColumnValues column, Extremes extremes, Type type) {
        Statistics statistics = new Statistics().setNull_count(column.nulls.cardinality());
        if (extremes.exist() && extremes.nans() == 0 && type.typeId() != Type.TypeID.UUID) {
            byte[] least = extremes.inFooter(false);
            byte[] greatest = extremes.inFooter(true);
            if (Math.max(least.length, greatest.length) <= MAX_FOOTER_BOUND_BYTES) {
                statistics.setMin_value(least).setMax_value(greatest);
            }
        }
        return statistics;
    }

    private static void measure(
            Metrics metrics,
            NestedField field,
            MetricsModes.MetricsMode mode,
            ColumnMetaData chunk,
            Extremes extremes) {
        ByteString lower = extremes.exist() ? extremes.inEntry(false, field.type()) : null;
        ByteString upper = extremes.exist() ? extremes.inEntry(true, field.type()) : null;
        boolean isBounded =
                lower != null && upper != null && Bounds.fits(field.type(), lower) && Bounds.fits(field.type(), upper);
        new FooterColumn(chunk.total_compressed_size, chunk.statistics.null_count, isBounded ? lower : null, upper)
                .addTo(metrics, field.fieldId(), field.type(), mode);
        if (extremes.isFloating() && !(mode instanceof MetricsModes.None)) {
            metrics.nanValueCounts().put(field.fieldId(), extremes.nans());
        }
    }
}
