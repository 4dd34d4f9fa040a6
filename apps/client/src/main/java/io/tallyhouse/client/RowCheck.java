package io.tallyhouse.client;

import io.tallyhouse.model.Failure;
import java.util.function.Consumer;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Types.NestedField;

/** Parquet's writer goes by position, so a row built for another schema would land in the wrong columns. */
public record RowCheck(Schema schema) implements Consumer<Record> {
    @Override
    public void accept(Record row) {
        if (!row.struct().equals(schema.asStruct())) {
            throw Failure.INVALID.because("a row has the columns " + row.struct() + ", but the table has "
                    + schema.asStruct() + "; build rows with the table's schema()");
        }
        for (int position = 0; position < row.size(); position++) {
            NestedField column = schema.columns().get(position);
            if (column.isRequired() && row.get(position) == null) {
                throw Failure.INVALID.because("a row has no value for the required column " + column.name());
            }
        }
    }
}
