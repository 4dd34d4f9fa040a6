package io.tallyhouse.data.deletes;

import io.tallyhouse.model.catalog.FileEntry;
import java.util.function.ObjIntConsumer;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;

/** A file's rows in Iceberg's internal types, but with strings as bytes, wherever they are decoded. */
public interface RowSource {
    FileEntry entry();

    /** Passes each row and its position. */
    void forEachRow(Schema schema, ObjIntConsumer<StructLike> each);

    /** The {@link KeyColumns} of this equality delete file. */
    Schema keyColumns();
}
