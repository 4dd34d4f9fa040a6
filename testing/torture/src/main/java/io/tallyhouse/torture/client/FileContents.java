package io.tallyhouse.torture.client;

import com.google.common.hash.Hashing;
import io.tallyhouse.bench.data.EventFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;

/** A Parquet file's digest and row ids, or for a position delete the files that it names. */
record FileContents(String digest, List<Integer> rows, List<String> targets) {
    private static final Schema IDS = new Schema(
            TorturedTable.SCHEMA.findField(EventFile.ID_COLUMN).asOptional(),
            MetadataColumns.DELETE_FILE_PATH.asOptional());

    static String digest(byte[] bytes) {
        return Hashing.murmur3_128().hashBytes(bytes).toString();
    }

    static FileContents of(byte[] parquet) {
        List<Integer> ids = new ArrayList<>();
        List<String> targets = new ArrayList<>();
        try (CloseableIterable<Record> rows = Parquet.read(new InMemoryInputFile(parquet))
                .project(IDS)
                .createReaderFunc(stored -> GenericParquetReaders.buildReader(IDS, stored))
                .build()) {
            for (Record row : rows) {
                if (row.get(1) instanceof String target) {
                    targets.add(target);
                } else {
                    ids.add(row.get(0, Long.class).intValue());
                }
            }
        } catch (IOException damaged) {
            throw new UncheckedIOException(damaged);
        }
        return new FileContents(digest(parquet), ids, targets);
    }
}
