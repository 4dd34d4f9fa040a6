package io.tallyhouse.data.columns;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.store.Receipt;
import java.io.IOException;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SingleValueParser;
import org.apache.iceberg.data.GenericDataUtil;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatedMetricsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            boolean       | false | true
            int           | -7 | 300
            long          | -7 | 5000000000
            float         | 0.0 | 1.5
            double        | -2.5 | -0.0
            decimal(9,2)  | "-1.28" | "1.28"
            decimal(38,2) | "-1.28" | "1.28"
            date          | "1969-01-01" | "2027-01-01"
            time          | "01:00:00" | "23:00:00"
            timestamp     | "1969-01-01T00:00:00" | "2027-01-01T00:00:00"
            string        | "a text of over sixteen characters" | "über sechzehn Zeichen lang"
            binary        | "01" | "FF00"
            uuid          | "10000000-0000-4000-8000-000000000000" | "20000000-0000-4000-8000-000000000000"
            """)
    void whatIcebergsWriterStatesIsKeptWithoutAReadAndNarrowerBoundsAreNot(String name, String least, String greatest)
            throws IOException {
        Type type = Types.fromPrimitiveString(name);
        Schema schema = new Schema(Types.NestedField.optional(1, "v", type));
        InMemoryOutputFile file = new InMemoryOutputFile();
        FileAppender<Record> writer = Parquet.write(file)
                .schema(schema)
                .createWriterFunc(GenericParquetWriter::create)
                .build();
        try (writer) {
            for (String value : new String[] {least, "null", greatest}) {
                writer.add(GenericRecord.create(schema)
                        .copy("v", GenericDataUtil.internalToGeneric(type, SingleValueParser.fromJson(type, value))));
            }
        }
        Metrics metrics = writer.metrics();
        ColumnMetrics stated = ColumnMetrics.newBuilder()
                .setFieldId(1)
                .setOrder(Bounds.orderOf(type))
                .setValueCount(3)
                .setNullCount(1)
                .setLower(ByteString.copyFrom(metrics.lowerBounds().get(1)))
                .setUpper(ByteString.copyFrom(metrics.upperBounds().get(1)))
                .build();

        assertBelieved(true, file, stated.toBuilder());
        assertBelieved(false, file, stated.toBuilder().setLower(stated.getUpper()));
        assertBelieved(false, file, stated.toBuilder().setUpper(stated.getLower()));
        assertBelieved(false, file, stated.toBuilder().setNullCount(0));
    }

    private static void assertBelieved(boolean expected, InMemoryOutputFile file, ColumnMetrics.Builder stated) {
        FileEntry entry =
                FileEntry.newBuilder().setRecordCount(3).addColumns(stated).build();
        Footers.Stored footer = Footers.schemaIn(file.toByteArray()).orElseThrow();
        Receipt.Builder receipt = Receipt.newBuilder();
        Numbering.describe(file.toByteArray(), receipt);

        assertThat(StatedMetrics.proved(entry, footer.metrics(), footer.root())).hasSize(expected ? 1 : 0);
        assertThat(StatedMetrics.areConfirmed(entry, receipt.build())).isEqualTo(expected);
    }
}
