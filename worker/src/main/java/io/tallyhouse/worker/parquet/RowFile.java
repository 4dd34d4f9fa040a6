package io.tallyhouse.worker.parquet;

import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.worker.parquet.proto.Rehearsal;
import io.tallyhouse.worker.parquet.proto.Rehearsal.Reading;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.StructLike;

/**
 * A tenant's file, which may hold anything. It gives exactly the rows that were committed, in Iceberg's internal types
 * but with strings as bytes, or throws {@link UnreadableFileException}. Each reading is first tried by an understudy.
 */
public final class RowFile {
    private final FileEntry entry;
    private final TableLayout layout;
    private final ParquetRows rows;
    private final Consumer<Rehearsal.Builder> rehearse;

    RowFile(FileEntry entry, TableLayout layout, ParquetRows rows, Consumer<Rehearsal.Builder> rehearse) {
        this.entry = entry;
        this.layout = layout;
        this.rows = rows;
        this.rehearse = rehearse;
    }

    public FileEntry entry() {
        return entry;
    }

    /** Passes each row and its position. A row that {@code each} throws on also makes the file unreadable. */
    public void forEachRow(Schema schema, ObjIntConsumer<StructLike> each) {
        rehearse.accept(
                schema.equals(layout.schema())
                        ? rehearsal(Reading.WHOLE_ROWS)
                        : rehearsal(Reading.SOME_COLUMNS).setColumnsJson(SchemaParser.toJson(schema)));
        rows.forEachRow(schema, each);
    }

    /**
     * The columns that this equality delete file matches on. They come from the file, because the table may have dropped
     * them, and in their widest types, so that data files from before and after a widening both read as them.
     */
    public Schema equalityColumns() {
        rehearse.accept(rehearsal(Reading.EQUALITY_COLUMNS));
        return rows.equalityColumns();
    }

    private Rehearsal.Builder rehearsal(Reading reading) {
        return Rehearsal.newBuilder().setFile(entry).setReading(reading);
    }
}
