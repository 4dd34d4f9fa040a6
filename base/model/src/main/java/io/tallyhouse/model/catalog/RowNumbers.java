package io.tallyhouse.model.catalog;

import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/**
 * A row's number is the id of the snapshot that last wrote it. A new file's rows have that of its commit. A file into which rows
 * were copied stores theirs in a column, as in Iceberg's format 3. See journal/design/new-rows.md.
 */
public final class RowNumbers {
    public static final String NAME = MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER.name();
    public static final int FIELD_ID = MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER.fieldId();

    private RowNumbers() {}

    /** With the numbers as its last column. A column of the table's own keeps their name. */
    public static Schema appendedTo(Schema schema) {
        String name = NAME;
        while (schema.asStruct().caseInsensitiveField(name) != null) {
            name += "_";
        }
        List<Types.NestedField> columns = new ArrayList<>(schema.columns());
        columns.add(Types.NestedField.optional(FIELD_ID, name, Types.LongType.get()));
        return new Schema(schema.schemaId(), columns, schema.identifierFieldIds());
    }

    /** For copying rows. The numbers get no statistics in the catalog. */
    public static TableLayout appendedTo(TableLayout layout) {
        return new TableLayout(
                layout.definition(), appendedTo(layout.schema()), layout.specs(), layout.measuredColumns());
    }

    public static boolean areIn(Schema schema) {
        return schema.asStruct().field(FIELD_ID) != null;
    }

    /** No row of the file has a higher number, and one that stores none has this. Zero until it is committed. */
    public static long newest(FileEntryOrBuilder file) {
        return file.getNewestRowNumber() == 0 ? file.getAddedSnapshot() : file.getNewestRowNumber();
    }
}
