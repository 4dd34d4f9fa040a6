package io.tallyhouse.data.decoder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowSorterTest {
    private static final Types.StructType USER = Types.StructType.of(optional(3, "name", Types.StringType.get()));
    private static final Schema SCHEMA = new Schema(optional(1, "id", Types.LongType.get()), optional(2, "user", USER));

    /** By their bytes, which for the first two is not the order of Java's strings. */
    private static final List<String> FALLING_NAMES = Arrays.asList("😀", "ｚ", "é", "b", "ab", "a", "", null);

    @ParameterizedTest
    @ValueSource(longs = {20_000, Long.MAX_VALUE})
    void sortsByNestedFieldsInAnyMemory(long memoryBytes) {
        List<StructLike> rows = new ArrayList<>();
        for (long id = 0; id < 800; id++) {
            String name = FALLING_NAMES.get((int) id / 100);
            GenericRecord row = GenericRecord.create(SCHEMA);
            row.set(0, id);
            row.set(1, name == null ? null : GenericRecord.create(USER).copy("name", UTF_8.encode(name)));
            rows.add(row);
        }
        Collections.shuffle(rows, new Random(1));
        SortOrder order = SortOrder.builderFor(SCHEMA)
                .desc("user.name", NullOrder.NULLS_LAST)
                .asc("id")
                .build();

        List<Long> ids = new ArrayList<>();
        try (RowSorter sorter = sorter(order, memoryBytes)) {
            rows.forEach(sorter::add);
            sorter.forEachInOrder(row -> ids.add(row.get(0, Long.class)));
        }

        assertThat(ids).isEqualTo(LongStream.range(0, 800).boxed().toList());
    }

    @Test
    void sortsLongRowsThatTakeManyTimesTheHeap() throws Exception {
        Process sort = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx64m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        LongRows.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(sort.getInputStream().readAllBytes(), UTF_8))
                .contains(LongStream.range(0, LongRows.COUNT).boxed().toList().toString());
    }

    static final class LongRows {
        static final int COUNT = 400;

        private LongRows() {}

        public static void main(String[] arguments) {
            List<Long> ids = new ArrayList<>();
            try (RowSorter sorter =
                    sorter(SortOrder.builderFor(SCHEMA).asc("id").build(), 2 << 20)) {
                for (long id = COUNT - 1; id >= 0; id--) {
                    sorter.add(GenericRecord.create(SCHEMA)
                            .copy(
                                    "id",
                                    id,
                                    "user",
                                    GenericRecord.create(USER).copy("name", ByteBuffer.allocate(1 << 20))));
                }
                sorter.forEachInOrder(row -> ids.add(row.get(0, Long.class)));
            }
            System.out.println(ids);
        }
    }

    private static RowSorter sorter(SortOrder order, long memoryBytes) {
        return new RowSorter(RowOrder.of(order).orElseThrow(), memoryBytes, () -> {});
    }

    @Test
    void anOrderWithATransformIsNotUsed() {
        assertThat(RowOrder.of(SortOrder.builderFor(SCHEMA)
                        .asc(Expressions.bucket("id", 4))
                        .build()))
                .isEmpty();
    }
}
