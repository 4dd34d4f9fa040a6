package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.assertRefused;
import static io.tallyhouse.catalog.table.EventsTable.draft;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.PartitionId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;

final class FileListingTest {
    private final EventsTable table = new EventsTable(Map.of());

    @Test
    void pruningKeepsExactlyTheFilesThatMayHoldAMatch() {
        Random random = new Random(7);
        Map<String, int[]> files = new LinkedHashMap<>();
        for (int each = 0; each < 200; each++) {
            int[] file = {random.nextInt(-10, 10), random.nextInt(-10, 10)};
            files.put("f" + each, file);
            table.append(table.data("f" + each, file[0], file[1], file[1]));
        }
        for (int each = 0; each < 300; each++) {
            Expression filter = anyFilter(random, 3);
            Evaluator rows = new Evaluator(EventsTable.SCHEMA.asStruct(), filter);
            List<String> matching = files.keySet().stream()
                    .filter(path -> rows.eval(row(files.get(path))))
                    .toList();

            List<String> listed =
                    table
                            .files(FileScan.newBuilder()
                                    .setFilterJson(ExpressionParser.toJson(filter))
                                    .setLimit(17))
                            .stream()
                            .map(FileEntry::getPath)
                            .toList();

            assertThat(listed).as("%s", filter).containsAll(matching).doesNotHaveDuplicates();
            // A disjunction over both columns prunes neither partitions nor bounds.
            if (!filter.toString().contains(" or ") && !filter.toString().contains("not(")) {
                assertThat(listed).as("%s", filter).hasSameSizeAs(matching);
            }
        }
    }

    @Test
    void aPageOfALongFilterLooksAtFewerFiles() {
        table.append(IntStream.range(0, 300)
                .mapToObj(each -> table.data("f" + each, 1, each, each))
                .toArray(FileEntry[]::new));
        FileScan.Builder scan = FileScan.newBuilder().setFilterJson(ExpressionParser.toJson(anyAmountOf(299, 1323)));

        assertThat(table.catalog.tables().files(table.ref, scan.build()).getFilesList())
                .isEmpty();
        assertThat(table.files(scan)).extracting(FileEntry::getPath).containsExactly("f299");
    }

    private static Expression anyAmountOf(long from, long until) {
        long middle = (from + until) / 2;
        return middle == from
                ? Expressions.equal("amount", from)
                : Expressions.or(anyAmountOf(from, middle), anyAmountOf(middle, until));
    }

    @Test
    void aListingStaysOnItsSnapshotWhileFilesAreRemoved() {
        table.append(
                IntStream.range(0, 6).mapToObj(each -> table.data("f" + each)).toArray(FileEntry[]::new));
        FilePage first = table.catalog
                .tables()
                .files(table.ref, FileScan.newBuilder().setLimit(3).build());
        table.commitAfterReading(1, draft(Operation.OVERWRITE, List.of(table.data("new")), "f1", "f4"));

        List<FileEntry> rest = table.files(FileScan.newBuilder().setPageToken(first.getNextPageToken()));

        assertThat(Stream.concat(first.getFilesList().stream(), rest.stream()).map(FileEntry::getPath))
                .containsExactly("f0", "f1", "f2", "f3", "f4", "f5");
    }

    @Test
    void onePartitionComesWithItsDeletesAndCanSkipOldFiles() {
        FileEntry old = table.data("old", 2, 0, 9);
        table.append(old, table.data("before", 1, 0, 9), table.data("after", 3, 0, 9));
        table.commitAfterReading(
                1,
                draft(
                        Operation.OVERWRITE,
                        List.of(
                                table.data("new", 2, 0, 9),
                                table.equalityDeletes("here", 2),
                                table.equalityDeletes("there", 3))));
        FileScan.Builder scan =
                FileScan.newBuilder().setPartition(PartitionId.newBuilder().setPartition(old.getPartition()));

        assertThat(table.files(scan.clone()).stream().map(FileEntry::getPath)).containsExactly("here", "old", "new");
        assertThat(table.files(scan.setDataAddedAfter(1)).stream().map(FileEntry::getPath))
                .containsExactly("here", "new");
    }

    @Test
    void badFiltersAndTokensAreRefused() {
        assertRefused(
                Failure.INVALID,
                "nope",
                () -> table.files(
                        FileScan.newBuilder().setFilterJson(ExpressionParser.toJson(Expressions.equal("nope", 1)))));
        assertRefused(
                Failure.INVALID,
                "filter",
                () -> table.files(FileScan.newBuilder().setFilterJson("{")));
        assertRefused(
                Failure.INVALID,
                "token",
                () -> table.files(FileScan.newBuilder().setPageToken(ByteString.copyFromUtf8("x"))));
        assertRefused(Failure.NOT_FOUND, "no snapshot 9", () -> table.paths(9));
    }

    private static PartitionData row(int[] file) {
        PartitionData row = new PartitionData(EventsTable.SCHEMA.asStruct());
        row.set(0, file[0]);
        row.set(1, (long) file[1]);
        return row;
    }

    private static Expression anyFilter(Random random, int depth) {
        String column = random.nextBoolean() ? "day" : "amount";
        int value = random.nextInt(-11, 11);
        return switch (random.nextInt(depth == 0 ? 5 : 9)) {
            case 0 -> Expressions.lessThan(column, value);
            case 1 -> Expressions.lessThanOrEqual(column, value);
            case 2 -> Expressions.greaterThan(column, value);
            case 3 -> Expressions.equal(column, value);
            case 4 -> Expressions.in(column, value, value + 3);
            case 5 -> Expressions.not(anyFilter(random, depth - 1));
            case 6 -> Expressions.or(anyFilter(random, depth - 1), anyFilter(random, depth - 1));
            default -> Expressions.and(anyFilter(random, depth - 1), anyFilter(random, depth - 1));
        };
    }
}
