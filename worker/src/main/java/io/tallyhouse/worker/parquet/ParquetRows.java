package io.tallyhouse.worker.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.worker.parquet.Decoders.Decoder;
import java.io.IOException;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.types.TypeUtil;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.schema.MessageType;

/** The readings of a {@link RowFile}, as its reader process does them. */
final class ParquetRows {
    interface Sink {
        void accept(StructLike row) throws IOException;
    }

    private interface Reading<T> {
        T from(ParquetFileReader parquet) throws IOException;
    }

    private final FileEntry entry;
    private final PageCodecs codecs;
    private final Decoders decoders;
    private final ParquetInput input;

    ParquetRows(FileEntry entry, ParquetInput input, PageCodecs codecs, Decoders decoders) {
        this.entry = entry;
        this.codecs = codecs;
        this.decoders = decoders;
        this.input = input;
    }

    void forEachRow(Schema schema, Sink each) {
        read(parquet -> {
            Decoder decoder = decoders.of(parquet.getFileMetaData().getSchema(), schema, entry.getSpecId());
            parquet.setRequestedSchema(decoder.columns());
            int position = 0;
            for (PageReadStore pages = parquet.readNextRowGroup(); pages != null; pages = parquet.readNextRowGroup()) {
                decoder.rows().setPageSource(pages);
                for (long left = pages.getRowCount(); left > 0; left--) {
                    each.accept(decoder.rows().read(null));
                    position++;
                }
            }
            checkArgument(position == entry.getRecordCount(), "it gave %s rows", position);
            return position;
        });
    }

    Schema equalityColumns() {
        return read(parquet -> {
            MessageType file = decoders.withIds(parquet.getFileMetaData().getSchema());
            Set<Integer> ids = Set.copyOf(entry.getEqualityIdsList());
            Schema columns = TypeUtil.select(ParquetSchemaUtil.convertAndPrune(file), ids);
            checkArgument(TypeUtil.getProjectedIds(columns).containsAll(ids), "it lacks an equality column");
            return RawStrings.in(RawStrings.retype(columns, ColumnTypes::widest));
        });
    }

    private <T> T read(Reading<T> reading) {
        try {
            checkArgument(entry.getFormat().isEmpty() && entry.getKeyMetadata().isEmpty(), "it is not plain Parquet");
            try (ParquetFileReader parquet = ParquetFileReader.open(input, codecs.readOptions())) {
                checkFooter(parquet);
                return reading.from(parquet);
            }
        } catch (IOException | RuntimeException | LinkageError | StackOverflowError problem) {
            // The errors come of a codec that is not installed, and of endless nesting.
            throw UnreadableFileException.blame(entry, problem);
        }
    }

    private void checkFooter(ParquetFileReader parquet) {
        long rows = parquet.getRecordCount();
        checkArgument(rows == entry.getRecordCount(), "it has %s rows, not %s", rows, entry.getRecordCount());
        checkArgument(rows <= Integer.MAX_VALUE, "it has %s rows", rows);
    }
}
