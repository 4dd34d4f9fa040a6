package io.tallyhouse.data.parquet;

import io.tallyhouse.data.columns.TableColumns;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.schema.MessageType;

/** Finds the files that store a column in a narrower type than their table's. */
public record NarrowColumns(Schema schema, TableColumns columns) {
    /** False for a file whose columns no reader can tell. */
    public boolean areIn(List<SchemaElement> footer) {
        MessageType stored;
        try {
            stored = columns.identify(RowReader.columns(footer), "the file");
        } catch (RuntimeException | StackOverflowError unreadable) {
            return false;
        }
        return stored.getColumns().stream()
                .map(ColumnDescriptor::getPrimitiveType)
                .anyMatch(column -> {
                    Type type = column.getId() == null
                            ? null
                            : schema.findType(column.getId().intValue());
                    return type != null && ColumnTypes.isNarrower(column, type);
                });
    }
}
