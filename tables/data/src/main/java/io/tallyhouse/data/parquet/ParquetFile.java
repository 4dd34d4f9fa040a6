package io.tallyhouse.data.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import io.tallyhouse.data.deletes.KeyColumns;
import io.tallyhouse.data.deletes.RowSource;
import io.tallyhouse.data.pages.OwnSchemaCopy;
import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.RowNumbers;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.parquet.ParquetValueReader;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** An open Parquet file. A column that does not read as the table's throws {@link IllegalArgumentException}. */
public final class ParquetFile implements RowSource, Closeable {
    private final RowReader reader;
    private final FileEntry entry;
    private final PartitionSpec spec;
    private final SeekableInputStream content;
    private final StoredFile stored;
    private @Nullable Decoder ofWholeRows;

    ParquetFile(RowReader reader, FileEntry entry, PartitionSpec spec, SeekableInputStream content) throws IOException {
        this.reader = reader;
        this.entry = entry;
        this.spec = spec;
        this.content = content;
        this.stored = new StoredFile(content, entry.getSizeBytes());
    }

    @Override
    public FileEntry entry() {
        return entry;
    }

    /** As the footer has it, whatever the commit said. */
    public long rowCount() {
        long rows = 0;
        for (RowGroup group : stored.footer().row_groups) {
            rows += group.num_rows;
        }
        return rows;
    }

    @Override
    public Schema keyColumns() {
        return KeyColumns.of(
                entry, ParquetSchemaUtil.convertAndPrune(reader.identify(stored.footer(), entry)), reader.schema());
    }

    @Override
    public void forEachRow(Schema schema, ObjIntConsumer<StructLike> each) {
        Rows rows = new Rows(
                schema.equals(reader.schema()) ? wholeRows() : reader.decoder(stored.footer(), schema, entry, spec),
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
        Predicate<BlockMetaData> mayMatch = filter.rowGroups(decoder.file());
        List<BlockMetaData> groups = RowReader.converted(stored.footer()).getBlocks();
        return new Rows(decoder, group -> mayMatch.test(groups.get(group)), isDeleted);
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
                    (id <= lastColumnId || id == RowNumbers.FIELD_ID)
                            && reader.schema().findField(id) == null,
                    "column %s has the id %s, which the table has not given to a field in that place",
                    column.getName(),
                    id);
        }
    }

    /** Writes a file that has this one's own schema, and closes the stream. */
    public void copyWithout(IntPredicate isLeftOut, OutputStream out) throws IOException {
        var footer = RowReader.converted(stored.footer()).getFileMetaData();
        List<RowGroup> groups = stored.footer().row_groups.stream()
                .filter(group -> group.num_rows != 0)
                .toList();
        checkArgument(groups.stream().allMatch(group -> group.num_rows > 0), "it has a negative count of rows");
        OwnSchemaCopy.write(
                footer,
                Lists.transform(groups, group -> pages(group, footer.getSchema().getColumns())),
                RowWriter.ROW_GROUP_ROWS,
                isLeftOut,
                out);
    }

    @Override
    public void close() throws IOException {
        content.close();
    }

    /** With the table's field ids. */
    MessageType columns() {
        return wholeRows().file();
    }

    private PageReadStore pages(RowGroup group, List<ColumnDescriptor> columns) {
        try {
            return stored.pages(group, columns, reader.codecs());
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private Decoder wholeRows() {
        if (ofWholeRows == null) {
            ofWholeRows = reader.decoder(stored.footer(), reader.schema(), entry, spec);
        }
        return ofWholeRows;
    }

    private final class Rows extends AbstractIterator<StructLike> {
        private final Decoder decoder;
        private final ParquetValueReader<StructLike> values;
        private final IntPredicate isWanted;
        private final IntPredicate isDeleted;
        private int nextGroup;
        private int groupEnd;
        private int position;

        Rows(Decoder decoder, IntPredicate isWanted, IntPredicate isDeleted) {
            this.decoder = decoder;
            this.values = decoder.begin(entry);
            this.isWanted = isWanted;
            this.isDeleted = isDeleted;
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
            List<RowGroup> groups = stored.footer().row_groups;
            while (nextGroup < groups.size()) {
                RowGroup group = groups.get(nextGroup++);
                long rows = group.num_rows;
                checkArgument(rows >= 0 && rows <= Integer.MAX_VALUE - groupEnd, "it has too many rows");
                position = groupEnd;
                groupEnd += (int) rows;
                if (rows > 0 && isWanted.test(nextGroup - 1)) {
                    values.setPageSource(pages(group, decoder.columns()));
                    return true;
                }
            }
            return false;
        }
    }
}
