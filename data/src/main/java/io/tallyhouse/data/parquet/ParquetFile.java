package io.tallyhouse.data.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.AbstractIterator;
import io.tallyhouse.data.deletes.KeyColumns;
import io.tallyhouse.data.deletes.RowSource;
import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.model.catalog.FileEntry;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.parquet.ParquetValueReader;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** An open Parquet file. A column that does not read as the table's throws {@link IllegalArgumentException}. */
public final class ParquetFile implements RowSource, Closeable {
    private final RowReader reader;
    private final FileEntry entry;
    private final PartitionSpec spec;
    private final ParquetFileReader parquet;
    private final MessageType stored;
    private @Nullable Decoder ofWholeRows;

    ParquetFile(RowReader reader, FileEntry entry, PartitionSpec spec, ParquetFileReader parquet) {
        this.reader = reader;
        this.entry = entry;
        this.spec = spec;
        this.parquet = parquet;
        this.stored = parquet.getFileMetaData().getSchema();
    }

    @Override
    public FileEntry entry() {
        return entry;
    }

    /** As the footer has it, whatever the commit said. */
    public long rowCount() {
        return parquet.getRecordCount();
    }

    @Override
    public Schema keyColumns() {
        return KeyColumns.of(entry, ParquetSchemaUtil.convertAndPrune(reader.identify(stored, entry)), reader.schema());
    }

    @Override
    public void forEachRow(Schema schema, ObjIntConsumer<StructLike> each) {
        Rows rows = new Rows(
                schema.equals(reader.schema()) ? wholeRows() : reader.decoder(stored, schema, entry, spec),
                _ -> true,
                _ -> false);
        while (rows.hasNext()) {
            StructLike row = rows.next();
            each.accept(row, rows.position - 1);
        }
    }

    /** The rows in the table's schema, without deleted ones and without row groups in which none can match. */
    public Iterator<StructLike> rows(Filter filter, IntPredicate isDeleted) {
        Decoder decoder = wholeRows();
        return new Rows(decoder, filter.rowGroups(decoder.file()), isDeleted);
    }

    /** Throws unless a copy in the table's schema would change no value, and leave out only dropped columns. */
    public void requireExactCopy(int lastColumnId) {
        checkArgument(
                wholeRows().converted().isEmpty(),
                "a copy would change %s",
                wholeRows().converted());
        for (var column : wholeRows().skipped()) {
            checkArgument(column.getId() != null, "the table has no column %s", column.getName());
            int id = column.getId().intValue();
            checkArgument(
                    id <= lastColumnId && reader.schema().findField(id) == null,
                    "column %s has the id %s, which the table has not given to a field in that place",
                    column.getName(),
                    id);
        }
    }

    @Override
    public void close() throws IOException {
        parquet.close();
    }

    private Decoder wholeRows() {
        if (ofWholeRows == null) {
            ofWholeRows = reader.decoder(stored, reader.schema(), entry, spec);
        }
        return ofWholeRows;
    }

    private final class Rows extends AbstractIterator<StructLike> {
        private final ParquetValueReader<StructLike> values;
        private final Predicate<BlockMetaData> isWanted;
        private final IntPredicate isDeleted;
        private int nextGroup;
        private int groupEnd;
        private int position;

        Rows(Decoder decoder, Predicate<BlockMetaData> isWanted, IntPredicate isDeleted) {
            this.values = decoder.begin(entry);
            this.isWanted = isWanted;
            this.isDeleted = isDeleted;
            parquet.setRequestedSchema(decoder.columns());
        }

        @Override
        protected @Nullable StructLike computeNext() {
            while (position < groupEnd || openGroup()) {
                StructLike row = values.read(null);
                if (!isDeleted.test(position++)) {
                    return row;
                }
            }
            return endOfData();
        }

        private boolean openGroup() {
            while (nextGroup < parquet.getRowGroups().size()) {
                BlockMetaData group = parquet.getRowGroups().get(nextGroup++);
                long rows = group.getRowCount();
                checkArgument(rows >= 0 && rows <= Integer.MAX_VALUE - groupEnd, "it has too many rows");
                position = groupEnd;
                groupEnd += (int) rows;
                if (rows > 0 && isWanted.test(group)) {
                    try {
                        values.setPageSource(parquet.readRowGroup(nextGroup - 1));
                        return true;
                    } catch (IOException problem) {
                        throw new UncheckedIOException(problem);
                    }
                }
            }
            return false;
        }
    }
}
