package io.tallyhouse.bench.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.tallyhouse.client.http.RestJson;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.parquet.ParquetUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventFileTest {
    private static final long NOON_ON_5_JANUARY_2027 =
            Instant.parse("2027-01-05T12:00:00Z").toEpochMilli() * 1000;

    @ParameterizedTest
    @CsvSource({"0,2,1", "7,10,4", "49999999,100,300"})
    void parquetsOwnReaderFindsTheRowsAndStatisticsThatTheCommitClaims(int serial, int columns, int rows)
            throws IOException {
        EventFile file = new EventFile(serial, NOON_ON_5_JANUARY_2027, columns, rows);
        Schema schema = EventFile.schema(columns);
        InputFile stored = new InMemoryInputFile(file.parquet());
        StringBuilder json = new StringBuilder();
        file.describe(json, "s3://tallyhouse/t", (int) stored.getLength(), null);
        ContentFile<?> claimed =
                ContentFileParser.fromJson(RestJson.MAPPER.readTree(json.toString()), EventFile.spec(schema));

        List<Record> read;
        try (CloseableIterable<Record> reader = Parquet.read(stored)
                .project(schema)
                .createReaderFunc(type -> GenericParquetReaders.buildReader(schema, type))
                .build()) {
            read = Streams.stream(reader).toList();
        }

        assertThat(read)
                .map(row -> row.getField(EventFile.ID_COLUMN))
                .containsExactlyElementsOf(EventFile.ids(serial, rows).boxed().toList());
        assertThat(EventFile.serialOf(claimed.location())).contains(serial);
        assertThat(claimed.partition().get(0, Integer.class))
                .isEqualTo(LocalDate.of(2027, 1, 5).toEpochDay());
        for (Metrics truth :
                List.of(measure(schema, read), ParquetUtil.fileMetrics(stored, MetricsConfig.getDefault()))) {
            assertThat(claimed.recordCount()).isEqualTo(truth.recordCount());
            assertThat(claimed.valueCounts()).isEqualTo(truth.valueCounts());
            assertThat(claimed.nullValueCounts()).isEqualTo(truth.nullValueCounts());
            assertThat(claimed.lowerBounds()).hasSize(columns).isEqualTo(truth.lowerBounds());
            assertThat(claimed.upperBounds()).isEqualTo(truth.upperBounds());
        }
    }

    /** From the rows themselves, not from a footer that we wrote. */
    private static Metrics measure(Schema schema, List<Record> rows) throws IOException {
        FileAppender<Record> copy = Parquet.write(new InMemoryOutputFile())
                .schema(schema)
                .createWriterFunc(GenericParquetWriter::create)
                .build();
        try (copy) {
            copy.addAll(rows);
        }
        return copy.metrics();
    }
}
