package io.tallyhouse.gateway.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TableLayout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SingleValueParser;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Types;

/** Writes a file in the REST form that Iceberg's Java parser reads, bounds in hex, plus its sequence number. */
record FileJson(String location, TableLayout layout, JsonGenerator json) {
    private static final HexFormat HEX = HexFormat.of().withUpperCase();

    private interface ValueWriter {
        void write(ColumnMetrics column) throws IOException;
    }

    void writeAll(String field, Iterable<FileEntry> files) throws IOException {
        json.writeArrayFieldStart(field);
        for (FileEntry file : files) {
            write(file);
        }
        json.writeEndArray();
    }

    private void write(FileEntry file) throws IOException {
        json.writeStartObject();
        json.writeStringField(
                "content", file.getKind().name().toLowerCase(Locale.ROOT).replace('_', '-'));
        json.writeStringField("file-path", location + file.getPath());
        json.writeStringField("file-format", FileEntries.format(file).name().toLowerCase(Locale.ROOT));
        json.writeNumberField("spec-id", file.getSpecId());
        writePartition(layout.spec(file.getSpecId()), file.getPartition());
        json.writeNumberField("record-count", file.getRecordCount());
        json.writeNumberField("file-size-in-bytes", file.getSizeBytes());
        json.writeNumberField("data-sequence-number", file.getDataSequenceNumber());
        writeColumns(file);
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
            json.writeStringField("referenced-data-file", location + file.getReferencedPath());
        }
        json.writeEndObject();
    }

    private void writePartition(PartitionSpec spec, ByteString encoded) throws IOException {
        json.writeArrayFieldStart("partition");
        List<Types.NestedField> fields = spec.partitionType().fields();
        if (!fields.isEmpty()) {
            StructLike values = Partitions.values(spec, encoded);
            for (int position = 0; position < fields.size(); position++) {
                SingleValueParser.toJson(fields.get(position).type(), values.get(position, Object.class), json);
            }
        }
        json.writeEndArray();
        // A value whose column was dropped has no type and shows as null, yet still decides which deletes apply.
        if (fields.stream().anyMatch(field -> field.type() instanceof Types.UnknownType)) {
            json.writeStringField("partition-key", HEX.formatHex(encoded.toByteArray()));
        }
    }

    private void writeColumns(FileEntry file) throws IOException {
        writeMap("column-sizes", file, ColumnMetrics::hasSizeBytes, column -> json.writeNumber(column.getSizeBytes()));
        writeMap(
                "value-counts", file, ColumnMetrics::hasValueCount, column -> json.writeNumber(column.getValueCount()));
        writeMap(
                "null-value-counts",
                file,
                ColumnMetrics::hasNullCount,
                column -> json.writeNumber(column.getNullCount()));
        writeMap(
                "nan-value-counts", file, ColumnMetrics::hasNanCount, column -> json.writeNumber(column.getNanCount()));
        writeMap("lower-bounds", file, ColumnMetrics::hasLower, column -> json.writeString(hex(column.getLower())));
        writeMap("upper-bounds", file, ColumnMetrics::hasUpper, column -> json.writeString(hex(column.getUpper())));
    }

    private void writeMap(String field, FileEntry file, Predicate<ColumnMetrics> known, ValueWriter value)
            throws IOException {
        List<ColumnMetrics> columns = new ArrayList<>(file.getColumnsCount());
        for (ColumnMetrics column : file.getColumnsList()) {
            if (known.test(column)) {
                columns.add(column);
            }
        }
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
        return HEX.formatHex(bytes.toByteArray());
    }
}
