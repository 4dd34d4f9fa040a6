package io.tallyhouse.simulation.clients;

import com.google.common.collect.Streams;
import io.tallyhouse.data.parquet.RowWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types;

/** Real Parquet files whose rows are numbers, so that the checks can follow each row through merges. */
final class NumberedRows {
    static final Schema SCHEMA = new Schema(Types.NestedField.optional(1, "number", Types.LongType.get()));

    /** All runs count from one, and share the cost of encoding. */
    private static final Map<Long, byte[]> FILES = new ConcurrentHashMap<>();

    private NumberedRows() {}

    static byte[] fileOf(long row) {
        return FILES.computeIfAbsent(row, _ -> {
            InMemoryOutputFile file = new InMemoryOutputFile();
            RowWriter writer = new RowWriter(file, SCHEMA, MetricsConfig.getDefault(), 1);
            writer.add(GenericRecord.create(SCHEMA).copy("number", row));
            writer.finish();
            return file.toByteArray();
        });
    }

    static List<Long> rowsOf(byte[] file) {
        try (CloseableIterable<Record> rows = Parquet.read(new InMemoryInputFile(file))
                .project(SCHEMA)
                .createReaderFunc(columns -> GenericParquetReaders.buildReader(SCHEMA, columns))
                .build()) {
            return Streams.stream(rows).map(row -> row.get(0, Long.class)).toList();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}
