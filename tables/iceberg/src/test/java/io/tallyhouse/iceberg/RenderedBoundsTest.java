package io.tallyhouse.iceberg;

import static org.apache.iceberg.expressions.Expressions.equal;
import static org.apache.iceberg.expressions.Expressions.isNull;
import static org.apache.iceberg.expressions.Expressions.lessThan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.data.partition.Partition;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableRef;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** Iceberg's Java library prunes by what is rendered, in the present schema or in a snapshot's own. */
class RenderedBoundsTest {
    private final MemoryLake lake = new MemoryLake();
    private TableRef table;

    @Test
    void anIntIsShownAsALongAndStillTravelsInTime() {
        widen(Types.IntegerType.get(), -7, Types.LongType.get(), 1L << 40);

        assertThat(MemoryLake.tasks(lake.engine(table).newScan().includeColumnStats()))
                .extracting(task -> task.file().lowerBounds().get(1).remaining())
                .containsExactly(Long.BYTES, Long.BYTES);
    }

    @Test
    void aFloatIsShownAsADoubleAndStillTravelsInTime() {
        widen(Types.FloatType.get(), -0.5f, Types.DoubleType.get(), 1e300);

        assertThat(MemoryLake.tasks(lake.engine(table).newScan().includeColumnStats()))
                .extracting(task -> task.file().lowerBounds().get(1).remaining())
                .containsExactly(Double.BYTES, Double.BYTES);
    }

    @Test
    void aTruncationBelowTheLeastIntIsShownTrulyOnceTheColumnIsALong() {
        create(Types.IntegerType.get(), spec -> spec.truncate("v", 100));
        append(0, 5, 2);
        long ordinary = lake.engine(table).currentSnapshot().snapshotId();
        String old = append(Integer.MIN_VALUE, Integer.MIN_VALUE + 1, 2);
        long overflowed = lake.engine(table).currentSnapshot().snapshotId();
        assertThat(MemoryLake.paths(scan().filter(lessThan("v", 0)))).containsExactly(old);

        lake.engine(table)
                .updateSchema()
                .updateColumn("v", Types.LongType.get())
                .commit();
        assertThat(MemoryLake.paths(scan().filter(equal("v", Integer.MIN_VALUE))))
                .containsExactly(old);
        String added = append(-2147483700L, (long) Integer.MIN_VALUE, 2);

        assertThat(MemoryLake.paths(scan().filter(equal("v", Integer.MIN_VALUE))))
                .containsExactlyInAnyOrder(old, added);
        assertThat(MemoryLake.tasks(scan().filter(lessThan("v", 0))))
                .extracting(task -> task.partition().get(0, Long.class))
                .containsExactly(-2147483700L, -2147483700L);
        assertThat(MemoryLake.paths(scan().useSnapshot(ordinary).filter(equal("v", 5))))
                .hasSize(1);
        assertThat(MemoryLake.paths(scan().useSnapshot(overflowed))).hasSize(2);
        assertThatThrownBy(() -> MemoryLake.paths(scan().useSnapshot(overflowed).filter(lessThan("v", 0))))
                .hasMessageContaining("Wrong class");
    }

    @Test
    void aFileOfUuidsOnBothSidesOfTheSignIsFound() {
        UUID low = new UUID(0x2bL << 56, 0);
        UUID high = new UUID(0xd4L << 56, 0);
        create(Types.UUIDType.get(), spec -> spec);
        String path = append(low, high, 2);

        assertThat(MemoryLake.paths(scan().filter(equal("v", low)))).containsExactly(path);
        assertThat(MemoryLake.paths(scan().filter(equal("v", high)))).containsExactly(path);
    }

    @Test
    void aManifestOfUuidPartitionsShowsNoCrossedRange() {
        create(Types.UUIDType.get(), spec -> spec.identity("v"));
        // Enough for one stored manifest, and one file more.
        for (long first = 0; first < 18; first++) {
            UUID key = new UUID((first == 1 ? 0xd4 : first) << 56, 0);
            append(key, key, 2);
        }

        Table engine = lake.engine(table);
        assertThat(engine.currentSnapshot().allManifests(engine.io()))
                .extracting(manifest -> manifest.partitions() == null)
                .containsExactly(false, true);
        assertThat(MemoryLake.paths(scan().filter(equal("v", new UUID(0xd4L << 56, 0)))))
                .hasSize(1);
    }

    @Test
    void rowsThatAWriterDidNotCountMayBeNull() {
        create(Types.DoubleType.get(), spec -> spec);
        append(1.0, 2.0, 2);
        String undercounted = append(1.0, 2.0, 3);

        assertThat(MemoryLake.paths(scan().filter(isNull("v")))).containsExactly(undercounted);
    }

    @Test
    void aStoredDecimalThatOutgrewItsFieldIsExplainedAndMendedByWidening() {
        create(Types.DecimalType.of(3, 1), spec -> spec.truncate("v", 10));
        PartitionSpec spec = lake.engine(table).spec();
        String path = lake.upload(table, "data/old.parquet");
        FileEntry.Builder entry = FileEntry.newBuilder()
                .setPath("data/old.parquet")
                .setSizeBytes(1)
                .setRecordCount(1)
                .setPartition(Partitions.encode(spec, new Partition(List.of(new BigDecimal("-100.0")))));
        lake.catalog
                .commits()
                .commit(
                        table,
                        Commit.newBuilder()
                                .addSnapshots(SnapshotDraft.newBuilder().addAdd(entry))
                                .build());

        assertThatThrownBy(() -> MemoryLake.paths(scan()))
                .hasStackTraceContaining("does not fit decimal(3, 1); widen the column");
        lake.engine(table)
                .updateSchema()
                .updateColumn("v", Types.DecimalType.of(4, 1))
                .commit();
        assertThat(MemoryLake.paths(scan().filter(equal("v", new BigDecimal("-99.5")))))
                .containsExactly(path);
    }

    private void widen(Type narrow, Object small, Type.PrimitiveType wide, Object large) {
        create(narrow, spec -> spec.identity("v"));
        String old = append(small, small, 2);
        Table stale = lake.engine(table);
        long before = stale.currentSnapshot().snapshotId();

        lake.engine(table).updateSchema().updateColumn("v", wide).commit();
        assertThat(MemoryLake.paths(scan().filter(equal("v", small)))).containsExactly(old);
        String added = append(large, large, 2);

        assertThat(MemoryLake.paths(scan().filter(equal("v", small)))).containsExactly(old);
        assertThat(MemoryLake.paths(scan().filter(equal("v", large)))).containsExactly(added);
        assertThat(MemoryLake.paths(scan().useSnapshot(before).filter(equal("v", small))))
                .containsExactly(old);
        assertThat(MemoryLake.paths(stale.newScan().filter(equal("v", small)))).containsExactly(old);
    }

    private void create(Type type, UnaryOperator<PartitionSpec.Builder> fields) {
        Schema schema = new Schema(Types.NestedField.optional(1, "v", type));
        table = lake.memory.createTable(
                schema, fields.apply(PartitionSpec.builderFor(schema)).build(), Map.of());
    }

    private TableScan scan() {
        return lake.engine(table).newScan();
    }

    /** A file with statistics of two values, in the partition of the first. */
    private String append(Object lower, Object upper, long rows) {
        PartitionSpec spec = lake.engine(table).spec();
        Type type = spec.schema().findType(1);
        String path = lake.upload(table, "data/" + UUID.randomUUID() + ".parquet");
        DataFiles.Builder file = DataFiles.builder(spec)
                .withPath(path)
                .withFileSizeInBytes(1)
                .withSplitOffsets(List.of(0L))
                .withMetrics(new Metrics(
                        rows,
                        null,
                        Map.of(1, 2L),
                        Map.of(1, 0L),
                        Map.of(1, 0L),
                        Map.of(1, Conversions.toByteBuffer(type, lower)),
                        Map.of(1, Conversions.toByteBuffer(type, upper))));
        if (spec.isPartitioned()) {
            file.withPartition(new Partition(List.of(lower)));
        }
        lake.engine(table).newFastAppend().appendFile(file.build()).commit();
        return path;
    }
}
