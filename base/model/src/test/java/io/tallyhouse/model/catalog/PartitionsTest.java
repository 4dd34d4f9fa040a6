package io.tallyhouse.model.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class PartitionsTest {
    static Stream<List<Object>> ascendingValues() {
        return Stream.of(
                List.of(Types.BooleanType.get(), false, true),
                List.of(Types.IntegerType.get(), Integer.MIN_VALUE, -1, 0, 256, Integer.MAX_VALUE),
                List.of(Types.TimestampType.withZone(), Long.MIN_VALUE, -1L, 0L, Long.MAX_VALUE),
                List.of(Types.FloatType.get(), Float.NEGATIVE_INFINITY, -1.5f, -0f, 0f, 0.1f, Float.NaN),
                List.of(Types.DoubleType.get(), -1e300, -1e-300, 0d, 2d),
                List.of(
                        Types.DecimalType.of(38, 1),
                        new BigDecimal("-" + "9".repeat(37) + ".9"),
                        new BigDecimal("-0.1"),
                        new BigDecimal("0.0"),
                        new BigDecimal("1" + "0".repeat(30) + ".0")),
                List.of(Types.StringType.get(), "", "\0", "\0\0", "a", "a\0b", "ab", "é", "😀"),
                List.of(Types.UUIDType.get(), new UUID(0, 1), new UUID(1, 0)),
                List.of(Types.BinaryType.get(), ByteBuffer.wrap(new byte[] {0}), ByteBuffer.wrap(new byte[] {-1, 0})));
    }

    @ParameterizedTest
    @MethodSource("ascendingValues")
    void encodingsSortAsTheirValuesAndDecodeToThem(List<Object> typeAndValues) {
        PartitionSpec spec = spec((Type) typeAndValues.getFirst());
        List<Object> values = new ArrayList<>(typeAndValues);
        values.set(0, null);

        List<ByteString> encoded =
                values.stream().map(value -> encode(spec, value)).toList();

        assertThat(encoded)
                .isSortedAccordingTo(ByteString.unsignedLexicographicalComparator())
                .doesNotHaveDuplicates();
        assertThat(encoded.stream()
                        .map(bytes -> Partitions.decode(spec, bytes).get(0, Object.class))
                        .toList())
                .isEqualTo(values);
        assertThat(encoded)
                .allSatisfy(bytes -> assertThat(Partitions.decode(spec, bytes).get(1, Integer.class))
                        .isEqualTo(5));
    }

    @Test
    void wideningAColumnKeepsItsPartitions() {
        assertThat(encode(spec(Types.IntegerType.get()), -7)).isEqualTo(encode(spec(Types.LongType.get()), -7L));
        assertThat(encode(spec(Types.FloatType.get()), 0.5f)).isEqualTo(encode(spec(Types.DoubleType.get()), 0.5d));
    }

    private static PartitionSpec spec(Type type) {
        Schema schema = new Schema(
                Types.NestedField.optional(1, "first", type),
                Types.NestedField.optional(2, "second", Types.IntegerType.get()));
        return PartitionSpec.builderFor(schema)
                .identity("first")
                .identity("second")
                .build();
    }

    private static ByteString encode(PartitionSpec spec, Object value) {
        PartitionData partition = new PartitionData(spec.partitionType());
        partition.set(0, value);
        partition.set(1, 5);
        return Partitions.encode(spec, partition);
    }
}
