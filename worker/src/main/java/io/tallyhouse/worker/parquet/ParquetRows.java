package io.tallyhouse.worker.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.worker.parquet.Decoders.Decoder;
import java.io.IOException;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.types.TypeUtil;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.schema.MessageType;

/** The readings of a {@link RowFile}, as both the worker and its understudy do them. */
final class ParquetRows {
    private static final int ROWS_PER_KEEP_ALIVE = 4096;

    private interface Reading<T> {
        T from(ParquetFileReader parquet) throws IOException;
    }

    private final FileEntry entry;
    private final PageCodecs codecs;
    private final Decoders decoders;
    private final Runnable keepAlive;
    private final StoreInput input;

    ParquetRows(FileEntry entry, StoreInput input, PageCodecs codecs, Decoders decoders, Runnable keepAlive) {
        this.entry = entry;
        this.codecs = codecs;
        this.decoders = decoders;
        this.keepAlive = keepAlive;
        this.input = input;
    }

    void forEachRow(Schema schema, ObjIntConsumer<StructLike> each) {
        read(parquet -> {
            Decoder decoder = decoders.of(parquet.getFileMetaData().getSchema(), schema, entry.getSpecId());
            parquet.setRequestedSchema(decoder.columns());
            int position = 0;
            for (PageReadStore pages = parquet.readNextRowGroup(); pages != null; pages = parquet.readNextRowGroup()) {
                decoder.rows().setPageSource(pages);
                for (long left = pages.getRowCount(); left > 0; left--) {
                    if (position % ROWS_PER_KEEP_ALIVE == ROWS_PER_KEEP_ALIVE - 1) {
                        keepAlive.run();
                    }
                    each.accept(decoder.rows().read(null), position++);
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
        ParquetReadOptions options = ParquetReadOptions.builder(new PlainParquetConfiguration())
                .withCodecFactory(codecs)
                .withPageChecksumVerification(true)
                .withUseHadoopVectoredIo(false)
                .build();
        try {
            checkArgument(entry.getFormat().isEmpty() && entry.getKeyMetadata().isEmpty(), "it is not plain Parquet");
            try (ParquetFileReader parquet = ParquetFileReader.open(input, options)) {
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
