package io.tallyhouse.gateway.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SingleValueParser;
import org.apache.iceberg.types.Types;

/** Writes a file in the REST form that Iceberg's Java parser reads, bounds in hex, plus its sequence number. */
final class FileJson {
    private interface ValueWriter {
        void write(ColumnMetrics column) throws IOException;
    }

    private FileJson() {}

    static void write(TableId table, TableLayout layout, FileEntry file, JsonGenerator json) throws IOException {
        json.writeStartObject();
        json.writeStringField(
                "content", file.getKind().name().toLowerCase(Locale.ROOT).replace('_', '-'));
        json.writeStringField("file-path", TablePaths.uri(table, file.getPath()));
        json.writeStringField("file-format", FileEntries.format(file).name().toLowerCase(Locale.ROOT));
        json.writeNumberField("spec-id", file.getSpecId());
        writePartition(layout.spec(file.getSpecId()), file.getPartition(), json);
        json.writeNumberField("record-count", file.getRecordCount());
        json.writeNumberField("file-size-in-bytes", file.getSizeBytes());
        json.writeNumberField("data-sequence-number", file.getDataSequenceNumber());
        writeColumns(file, json);
        if (file.getSplitOffsetsCount() > 0) {
            json.writeObjectField("split-offsets", file.getSplitOffsetsList());
        }
        if (file.getEqualityIdsCount() > 0) {
            json.writeObjectField("equality-ids", file.getEqualityIdsList());
        }
        if (file.hasSortOrderId()) {
            json.writeNumberField("sort-order-id", file.getSortOrderId());
        }
        if (!file.getKeyMetadata().isEmpty()) {
            json.writeStringField("key-metadata", hex(file.getKeyMetadata()));
        }
        if (!file.getReferencedPath().isEmpty()) {
            json.writeStringField("referenced-data-file", TablePaths.uri(table, file.getReferencedPath()));
        }
        json.writeEndObject();
    }

    private static void writePartition(PartitionSpec spec, ByteString encoded, JsonGenerator json) throws IOException {
        json.writeArrayFieldStart("partition");
        List<Types.NestedField> fields = spec.partitionType().fields();
        if (!fields.isEmpty()) {
            PartitionData values = Partitions.decode(spec, encoded);
            for (int position = 0; position < fields.size(); position++) {
                SingleValueParser.toJson(fields.get(position).type(), values.get(position, Object.class), json);
            }
        }
        json.writeEndArray();
    }

    private static void writeColumns(FileEntry file, JsonGenerator json) throws IOException {
        writeMap(
                "column-sizes",
                file,
                ColumnMetrics::hasSizeBytes,
                column -> json.writeNumber(column.getSizeBytes()),
                json);
        writeMap(
                "value-counts",
                file,
                ColumnMetrics::hasValueCount,
                column -> json.writeNumber(column.getValueCount()),
                json);
        writeMap(
                "null-value-counts",
                file,
                ColumnMetrics::hasNullCount,
                column -> json.writeNumber(column.getNullCount()),
                json);
        writeMap(
                "nan-value-counts",
                file,
                ColumnMetrics::hasNanCount,
                column -> json.writeNumber(column.getNanCount()),
                json);
        writeMap(
                "lower-bounds",
                file,
                ColumnMetrics::hasLower,
                column -> json.writeString(hex(column.getLower())),
                json);
        writeMap(
                "upper-bounds",
                file,
                ColumnMetrics::hasUpper,
                column -> json.writeString(hex(column.getUpper())),
                json);
    }

    private static void writeMap(
            String field, FileEntry file, Predicate<ColumnMetrics> known, ValueWriter value, JsonGenerator json)
            throws IOException {
        List<ColumnMetrics> columns =
                file.getColumnsList().stream().filter(known).toList();
        if (columns.isEmpty()) {
            return;
        }
        json.writeObjectFieldStart(field);
        json.writeArrayFieldStart("keys");
        for (ColumnMetrics column : columns) {
            json.writeNumber(column.getFieldId());
        }
        json.writeEndArray();
        json.writeArrayFieldStart("values");
        for (ColumnMetrics column : columns) {
            value.write(column);
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    private static String hex(ByteString bytes) {
        return HexFormat.of().withUpperCase().formatHex(bytes.toByteArray());
    }
}
