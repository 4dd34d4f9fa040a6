package io.tallyhouse.bench.torture.client;

import com.google.common.hash.Hashing;
import io.tallyhouse.bench.data.EventFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;

/** A Parquet file's digest and row ids. */
record FileContents(String digest, List<Integer> rows) {
    private static final Schema IDS = Subject.SCHEMA.select(EventFile.ID_COLUMN);

    static String digest(byte[] bytes) {
        return Hashing.murmur3_128().hashBytes(bytes).toString();
    }

    static FileContents of(byte[] parquet) {
        List<Integer> ids = new ArrayList<>();
        try (CloseableIterable<Record> rows = Parquet.read(new InMemoryInputFile(parquet))
                .project(IDS)
                .createReaderFunc(stored -> GenericParquetReaders.buildReader(IDS, stored))
                .build()) {
            rows.forEach(row -> ids.add(row.get(0, Long.class).intValue()));
        } catch (IOException damaged) {
            throw new UncheckedIOException(damaged);
        }
        return new FileContents(digest(parquet), ids);
    }
}
