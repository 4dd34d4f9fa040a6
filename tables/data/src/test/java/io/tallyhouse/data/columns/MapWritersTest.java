package io.tallyhouse.data.columns;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.data.parquet.PostedFooter;
import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.data.parquet.Struct;
import io.tallyhouse.model.store.Receipt;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.Schema;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class MapWritersTest {
    static Stream<Arguments> keys() {
        return Stream.of(
                Arguments.of(Types.StringType.get(), ByteBuffer.wrap(new byte[] {'a'}), false),
                Arguments.of(Types.LongType.get(), 1L, false),
                Arguments.of(Types.DoubleType.get(), 0.0, true),
                Arguments.of(Types.BinaryType.get(), ByteBuffer.wrap(new byte[] {1}), true));
    }

    @ParameterizedTest
    @MethodSource("keys")
    void javasMapsAreDecodedOnlyIfItMayTellEqualKeysApart(Type keyType, Object key, boolean isDecoded) {
        Schema schema = new Schema(
                Types.NestedField.optional(1, "m", Types.MapType.ofOptional(2, 3, keyType, Types.LongType.get())));
        InMemoryOutputFile file = new InMemoryOutputFile();
        RowWriter writer = new RowWriter(file, schema, MetricsConfig.getDefault(), 1);
        writer.add(new Struct(List.of(Map.of(key, 1L))));
        var _ = writer.finish();

        assertThat(PostedFooter.of(file.toByteArray()).mayRepeatKeys()).isEqualTo(isDecoded);
        Receipt.Builder receipt = Receipt.newBuilder();
        Numbering.describe(file.toByteArray(), receipt);
        assertThat(receipt.hasSchemaDigest()).isNotEqualTo(isDecoded);
        assertThat(receipt.hasNumbering() ? OptionalLong.of(receipt.getNumbering()) : OptionalLong.empty())
                .isEqualTo(isDecoded ? OptionalLong.empty() : OptionalLong.of(Numbering.of(schema)));
    }
}
