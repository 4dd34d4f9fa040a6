package io.tallyhouse.maintenance.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TablePaths;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class RowAuditTest {
    private final Warehouse warehouse = new Warehouse();
    private final StockTable table = warehouse.createTable(Map.of());

    @Test
    void namesEachMisfiledFileOfACommitOnceOverManyPages() {
        table.partitionBy("id");
        List<FileEntry> files = LongStream.range(0, 12)
                .mapToObj(id -> table.writer.inPartition(id % 3 == 0 ? id + 1 : -id, rowsWithIds(-id)))
                .toList();
        table.appendUnproved(files.toArray(FileEntry[]::new));

        assertThat(problems())
                .containsExactlyInAnyOrderElementsOf(Stream.of(0, 3, 6, 9)
                        .map(index -> "MISFILED " + key(files.get(index)))
                        .toList());
    }

    @Test
    void evenIfAnotherColumnOfItsSpecHasBeenDropped() {
        PartitionSpec spec = PartitionSpec.builderFor(StockTable.EVENTS)
                .withSpecId(1)
                .identity("id")
                .identity("region")
                .build();
        table.alter(definition -> definition.addSpecIds(1), Definitions.part(spec));
        List<FileEntry> files = LongStream.of(1, 2)
                .mapToObj(id -> rowsWithIds(id).toBuilder()
                        .setSpecId(1)
                        .setPartition(Partitions.encode(spec, StockTable.record(spec.partitionType(), 1L, "text")))
                        .build())
                .toList();
        table.appendUnproved(files.toArray(FileEntry[]::new));
        table.evolve(StockTable.EVENTS.findField("id"));

        assertThat(problems()).containsExactly("MISFILED " + key(files.getLast()));
    }

    @Test
    void namesAFileWhoseBoundsHideARow() {
        table.append(withUpperBound(rowsWithIds(1, 5), 5));
        FileEntry untrue = table.appendUnseen(withUpperBound(rowsWithIds(1, 5), 4));

        assertThat(problems()).containsExactly("WRONG_STATISTICS " + key(untrue));
    }

    @Test
    void namesAFileWhoseOwnFooterDoes() {
        long greatest = 0x7766554433221100L;
        FileEntry sound = table.append(rowsWithIds(1, greatest));
        byte[] content = warehouse
                .store
                .readWhole(warehouse.store.find(key(sound)).orElseThrow().sized())
                .toByteArray();
        content[new String(content, StandardCharsets.ISO_8859_1).lastIndexOf("DUfw")]--;
        FileEntry untrue = table.append(table.writer.bytes(content, 2));

        assertThat(problems()).containsExactly("WRONG_STATISTICS " + key(untrue));
    }

    @Test
    void namesATableWhosePartitionFieldsShareAnId() {
        warehouse.memory.byEarlierRules(() -> {
            for (int id = 1; id <= 2; id++) {
                PartitionSpec spec = PartitionSpec.builderFor(StockTable.EVENTS)
                        .withSpecId(id)
                        .bucket("id", id)
                        .build();
                table.alter(
                        definition -> definition.addSpecIds(spec.specId()),
                        DefinitionPart.newBuilder()
                                .setKind(DefinitionPart.Kind.SPEC)
                                .setId(id)
                                .setJson(PartitionSpecParser.toJson(spec))
                                .build());
            }
            return table;
        });

        assertThat(problems()).containsExactly("CLASHING_PARTITIONS " + table.id);
    }

    private FileEntry rowsWithIds(long... ids) {
        return table.writer.data(
                LongStream.of(ids).mapToObj(id -> table.row(id, "text")).toList());
    }

    private static FileEntry withUpperBound(FileEntry file, long bound) {
        return file.toBuilder()
                .clearColumns()
                .addColumns(ColumnMetrics.newBuilder()
                        .setFieldId(1)
                        .setOrder(BoundOrder.LITTLE_ENDIAN_INTEGER)
                        .setUpper(ByteString.copyFrom(Conversions.toByteBuffer(Types.LongType.get(), bound))))
                .build();
    }

    private String key(FileEntry file) {
        return TablePaths.key(table.id, file.getPath());
    }

    /** The clock runs so fast that each page has one file. */
    private List<String> problems() {
        AtomicLong seconds = new AtomicLong();
        Audit audit = new Audit(warehouse.catalog, warehouse.files, () -> Instant.ofEpochSecond(seconds.addAndGet(60)));
        return Stream.iterate(
                        audit.page("", true),
                        Objects::nonNull,
                        page -> page.nextPageToken() == null ? null : audit.page(page.nextPageToken(), true))
                .flatMap(page -> page.problems().stream())
                .map(problem -> problem.kind() + " " + problem.subject())
                .toList();
    }
}
