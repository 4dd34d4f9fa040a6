package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.draft;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.replication.MemoryRows;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A chunk's bounds may save a listing work, but must never change its answer. */
final class ChunkPruningTest {
    private final EventsTable table = new EventsTable(EventsTable.keepingLast(1));

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void aFilterKeepsTheFilesThatItWouldKeepOneByOne(int seed) {
        Random random = new Random(seed);
        for (int commit = 0, value = 0; commit < 12; commit++) {
            FileEntry[] files = new FileEntry[1 + random.nextInt(90)];
            for (int each = 0; each < files.length; each++, value += 10) {
                files[each] = oddNowAndThen(
                        table.data("f" + value, random.nextInt(3), value, value + random.nextInt(30)), random);
            }
            long head = table.append(files);
            table.commitAfterReading(
                    head, draft(Operation.DELETE, List.of(), files[random.nextInt(files.length)].getPath()));
            table.collect();
        }
        IntStream.range(0, seed).forEach(each -> table.append(table.data("young" + each, random.nextInt(4), 0, 9)));
        List<FileEntry> all = table.files(FileScan.newBuilder());
        for (int day = 0; day < 4; day++) {
            ByteString partition = table.data("day" + day, day, 0, 0).getPartition();
            assertThat(table.files(FileScan.newBuilder()
                            .setFilterJson(ExpressionParser.toJson(Expressions.equal("day", day)))))
                    .isEqualTo(all.stream()
                            .filter(file -> file.getPartition().equals(partition))
                            .toList());
        }
        for (int each = 0; each < 200; each++) {
            long value = random.nextInt(6_000);
            Expression filter = switch (random.nextInt(5)) {
                case 0 -> Expressions.lessThan("amount", value);
                case 1 -> Expressions.greaterThanOrEqual("amount", value);
                case 2 -> Expressions.notEqual("amount", value);
                case 3 -> Expressions.isNull("amount");
                default -> Expressions.equal("amount", value);
            };
            FileScan.Builder scan = FileScan.newBuilder()
                    .setFilterJson(ExpressionParser.toJson(filter))
                    .setLimit(1 + random.nextInt(200));
            assertThat(table.files(scan))
                    .as("%s", filter)
                    .isEqualTo(all.stream()
                            .filter(Filter.of(EventsTable.SCHEMA, filter).files())
                            .toList());
        }
    }

    @Test
    void anErasedValueDoesNotLiveOnAsAChunksBound() {
        long secret = 0x1122334455667788L;
        table.append(IntStream.range(0, 50)
                .mapToObj(each -> table.data("f" + each, 1, 0, each == 7 ? secret : 9))
                .toArray(FileEntry[]::new));
        assertThat(rowsHolding(secret)).isPositive();
        table.commitAfterReading(1, draft(Operation.DELETE, List.of(), "f7"));
        table.collect();
        assertThat(rowsHolding(secret)).isZero();
    }

    private long rowsHolding(long value) {
        MemoryRows rows = table.memory.groups().rows(1);
        byte[] bound = Longs.toByteArray(Long.reverseBytes(value));
        return rows.keys().stream()
                .filter(key -> Bytes.indexOf(rows.get(key), bound) >= 0)
                .count();
    }

    private static FileEntry oddNowAndThen(FileEntry file, Random random) {
        FileEntry.Builder odd = file.toBuilder();
        ColumnMetrics column = file.getColumns(0);
        switch (random.nextInt(120)) {
            case 0 -> odd.clearColumns();
            case 1 -> odd.getColumnsBuilder(0).clearLower();
            case 2 -> odd.getColumnsBuilder(0).clearUpper();
            case 3 -> odd.getColumnsBuilder(0).setLower(column.getUpper()).setUpper(column.getLower());
            default -> {}
        }
        return odd.build();
    }
}
