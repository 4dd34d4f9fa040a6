package io.tallyhouse.data.columns;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tallyhouse.data.thrift.RandomFooters;
import io.tallyhouse.model.store.Receipt;
import java.io.IOException;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.Random;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types.IntegerType;
import org.apache.iceberg.types.Types.ListType;
import org.apache.iceberg.types.Types.MapType;
import org.apache.iceberg.types.Types.StringType;
import org.apache.iceberg.types.Types.StructType;
import org.junit.jupiter.api.Test;

class NumberingTest {
    /** Nodes of two releases check each other's receipts. The hash was taken from the code of 0.7.0. */
    @Test
    void receiptsOfAllKindsOfFootersAreThoseThatEarlierReleasesGave() throws IOException {
        RandomFooters footers = new RandomFooters(new Random(1));
        Hasher all = Hashing.farmHashFingerprint64().newHasher();
        for (int footer = 0; footer < 2_000; footer++) {
            byte[] sound = footers.next();
            Receipt.Builder receipt = Receipt.newBuilder();
            Numbering.describe(RandomFooters.withTrailer(footer % 2 == 0 ? sound : footers.damage(sound)), receipt);
            all.putBytes(receipt.build().toByteArray());
        }
        assertThat(all.hash()).hasToString("466b46d4e38a9512");
    }

    @Test
    void aFileHasItsTablesNumberingOnlyIfEveryIdIsInItsPlace() throws IOException {
        long ofTable = Numbering.of(schema(1, 2, 5, 6));

        assertThat(numberingIn(file(schema(1, 2, 5, 6)))).hasValue(ofTable);
        assertThat(numberingIn(file(schema(2, 1, 5, 6))).orElseThrow()).isNotIn(ofTable, Numbering.NONE);
        assertThat(numberingIn(file(schema(1, 2, 6, 5))).orElseThrow()).isNotIn(ofTable, Numbering.NONE);
    }

    @Test
    void partOfAFooterSaysNothing() throws IOException {
        byte[] file = file(schema(1, 2, 5, 6));

        for (int length = 0; length < 100; length++) {
            assertThat(numberingIn(Arrays.copyOfRange(file, file.length - length, file.length)))
                    .isEmpty();
        }
    }

    private static OptionalLong numberingIn(byte[] tail) {
        Receipt.Builder receipt = Receipt.newBuilder();
        Numbering.describe(tail, receipt);
        return receipt.hasNumbering() ? OptionalLong.of(receipt.getNumbering()) : OptionalLong.empty();
    }

    private static Schema schema(int tags, int counts, int fromX, int toX) {
        return new Schema(
                optional(tags, "tags", ListType.ofOptional(7, StringType.get())),
                optional(counts, "counts", MapType.ofOptional(8, 9, StringType.get(), IntegerType.get())),
                optional(3, "from", StructType.of(optional(fromX, "x", IntegerType.get()))),
                optional(4, "to", StructType.of(optional(toX, "x", IntegerType.get()))));
    }

    private static byte[] file(Schema schema) throws IOException {
        InMemoryOutputFile file = new InMemoryOutputFile();
        try (FileAppender<Record> rows = Parquet.write(file)
                .schema(schema)
                .createWriterFunc(GenericParquetWriter::create)
                .build()) {
            rows.add(GenericRecord.create(schema));
        }
        return file.toByteArray();
    }
}
