package io.tallyhouse.maintenance;

import io.tallyhouse.data.columns.NameMappings;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.TableFileIO;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.BaseFileScanTask;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericDeleteFilter;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types;

/** Reads a snapshot with Iceberg's generic reader and delete filter, which share no code with compaction. */
public record StockReader(ObjectStore store, TableId table, TableLayout layout, List<Schema> pastSchemas) {
    public record Row(FileEntry file, long position, Record values) {
        public long id() {
            return ((Number) values.getField("id")).longValue();
        }
    }

    List<Row> read(List<FileEntry> files) {
        List<Row> rows = new ArrayList<>();
        for (FileEntry data : files) {
            if (data.getKind() == FileKind.DATA) {
                read(data, files, rows);
            }
        }
        return rows;
    }

    private void read(FileEntry data, List<FileEntry> files, List<Row> rows) {
        FileIO io = new TableFileIO(store, table);
        DataFile file = FileEntries.toDataFile(table, layout, data);
        DeleteFile[] deletes = files.stream()
                .filter(delete -> covers(delete, data))
                .map(delete -> FileEntries.toDeleteFile(table, layout, delete))
                .toArray(DeleteFile[]::new);
        List<Types.NestedField> columns = columnsEver();
        columns.add(MetadataColumns.ROW_POSITION);
        Schema schema = new Schema(columns);
        GenericDeleteFilter filter =
                new GenericDeleteFilter(io, new BaseFileScanTask(file, deletes, "", "", null), schema, schema);
        String mapping =
                NameMappings.of(layout.schema(), layout.definition().getNames()).orElseThrow();
        try (CloseableIterable<Record> records = filter.filter(Parquet.read(io.newInputFile(file.location()))
                .project(schema)
                .withNameMapping(NameMappingParser.fromJson(mapping))
                .createReaderFunc(type -> GenericParquetReaders.buildReader(schema, type))
                .build())) {
            for (Record record : records) {
                Record values = GenericRecord.create(layout.schema());
                for (int position = 0; position < values.size(); position++) {
                    values.set(position, record.get(position));
                }
                rows.add(new Row(data, (Long) record.get(columns.size() - 1), values));
            }
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** The present columns, then the dropped ones, which equality deletes may still match on. */
    private List<Types.NestedField> columnsEver() {
        List<Types.NestedField> columns = new ArrayList<>(layout.schema().columns());
        for (Schema past : pastSchemas) {
            for (Types.NestedField column : past.columns()) {
                if (columns.stream().noneMatch(known -> known.fieldId() == column.fieldId())) {
                    columns.add(
                            Types.NestedField.optional(column.fieldId(), "dropped" + column.fieldId(), column.type()));
                }
            }
        }
        return columns;
    }

    private boolean covers(FileEntry delete, FileEntry data) {
        boolean beside =
                delete.getSpecId() == data.getSpecId() && delete.getPartition().equals(data.getPartition());
        long newerBy = delete.getDataSequenceNumber() - data.getDataSequenceNumber();
        return switch (delete.getKind()) {
            case POSITION_DELETES ->
                beside && newerBy >= 0 && List.of("", data.getPath()).contains(delete.getReferencedPath());
            case EQUALITY_DELETES ->
                newerBy > 0 && (beside || layout.spec(delete.getSpecId()).isUnpartitioned());
            default -> false;
        };
    }
}
