package io.tallyhouse.iceberg;

import static org.apache.iceberg.expressions.Expressions.equal;
import static org.apache.iceberg.expressions.Expressions.greaterThan;
import static org.apache.iceberg.expressions.Expressions.lessThan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.data.partition.Partition;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.DateTimeUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 0.1.0 put March of 44 BC and of AD 44 in one file, under the partition of either. */
class MixedErasTest {
    private static final Type TIME = Types.TimestampType.withZone();
    private static final Schema SCHEMA = new Schema(Types.NestedField.optional(1, "t", TIME));
    private static final long BC = micros("-0043-03-15T12:00Z");
    private static final long AD = micros("0044-03-15T12:00Z");

    private final MemoryLake lake = new MemoryLake();
    private final List<DataFile> added = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void aListingFindsTheRowsOfBothEras(boolean byMonth, boolean isFiledAsBc) {
        TableRef table = tableWithFile(byMonth, isFiledAsBc ? BC : AD);

        for (Expression filter :
                List.of(equal("t", BC), equal("t", AD), lessThan("t", BC + 1), greaterThan("t", AD - 1))) {
            assertThat(listed(table, filter)).as("%s", filter).isOne();
        }
        assertThat(listed(table, equal("t", micros("0010-03-15T12:00Z")))).isZero();
        assertThat(listed(table, greaterThan("t", AD))).isZero();
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void anEngineThatReadsManifestsIsRefusedWhileTheFileIsLive(boolean byMonth, boolean isFiledAsBc) {
        TableRef table = tableWithFile(byMonth, isFiledAsBc ? BC : AD);
        long misfiledIn = lake.engine(table).currentSnapshot().snapshotId();
        assertThatThrownBy(() -> MemoryLake.paths(lake.engine(table).newScan().filter(equal("t", BC))))
                .hasStackTraceContaining("'data/both.parquet' has rows of another partition");

        lake.commit(table, Operation.DELETE, List.of(), added);

        assertThat(MemoryLake.paths(lake.engine(table).newScan())).isEmpty();
        assertThatThrownBy(() -> MemoryLake.paths(lake.engine(table).newScan().useSnapshot(misfiledIn)))
                .hasStackTraceContaining("has rows of another partition");
    }

    /** Iceberg lets bounds be wider than the rows, and until 0.11 its library filed dates before 1970 one year late. */
    @ParameterizedTest
    @CsvSource({"0,1969-12-01,1970-06-01", "-4,1965-03-01,1965-03-01"})
    void aNewTableStaysReadableWhenAnotherColumnIsWidened(int year, String lower, String upper) {
        TableRef table = tableWithSoundFile(0, year, lower, upper);
        assertEngineFindsTheFile(table, upper);

        lake.engine(table)
                .updateSchema()
                .updateColumn("id", Types.LongType.get())
                .commit();

        assertEngineFindsTheFile(table, upper);
    }

    @Test
    void soDoesOneThatAnEarlierReleaseWidened() {
        TableRef table = tableWithSoundFile(1, 0, "1969-12-01", "1970-06-01");

        KnownBug.stillFails("has rows of another partition", () -> assertEngineFindsTheFile(table, "1970-06-01"));
    }

    private void assertEngineFindsTheFile(TableRef table, String day) {
        assertThat(MemoryLake.paths(lake.engine(table).newScan().filter(equal("d", day))))
                .hasSize(1);
    }

    private TableRef tableWithSoundFile(int edition, int year, String lower, String upper) {
        Type date = Types.DateType.get();
        Schema schema = new Schema(
                Types.NestedField.optional(1, "d", date), Types.NestedField.optional(2, "id", Types.IntegerType.get()));
        PartitionSpec spec = PartitionSpec.builderFor(schema).year("d").build();
        DefinitionChange.Builder first = Definitions.first(schema, spec, SortOrder.unsorted(), Map.of()).toBuilder();
        first.getNextBuilder().getViewBuilder().setEdition(edition);
        TableRef table = lake.memory.createTable(1, first.build());
        DataFile file = DataFiles.builder(spec)
                .withPath(lake.upload(table, "data/sound.parquet"))
                .withFileSizeInBytes(1)
                .withPartition(new Partition(List.of(year)))
                .withMetrics(new Metrics(
                        1L,
                        null,
                        null,
                        Map.of(1, 0L),
                        null,
                        Map.of(1, Conversions.toByteBuffer(date, DateTimeUtil.isoDateToDays(lower))),
                        Map.of(1, Conversions.toByteBuffer(date, DateTimeUtil.isoDateToDays(upper)))))
                .build();
        lake.commit(table, Operation.APPEND, List.of(file), List.of());
        return table;
    }

    private int listed(TableRef table, Expression filter) {
        FileScan scan = FileScan.newBuilder()
                .setFilterJson(ExpressionParser.toJson(filter))
                .build();
        return lake.catalog.tables().files(table, scan).getFilesCount();
    }

    @SuppressWarnings("unchecked")
    private TableRef tableWithFile(boolean byMonth, long filedBy) {
        PartitionSpec.Builder fields = PartitionSpec.builderFor(SCHEMA);
        PartitionSpec spec = (byMonth ? fields.month("t") : fields.year("t")).build();
        DefinitionChange.Builder ofFirstRelease =
                Definitions.first(SCHEMA, spec, SortOrder.unsorted(), Map.of()).toBuilder();
        ofFirstRelease.getNextBuilder().clearView();
        TableRef table = lake.memory.createTable(1, ofFirstRelease.build());
        Transform<Long, Integer> period =
                (Transform<Long, Integer>) spec.fields().getFirst().transform();
        DataFile file = DataFiles.builder(spec)
                .withPath(lake.upload(table, "data/both.parquet"))
                .withFileSizeInBytes(1)
                .withPartition(new Partition(List.of(period.bind(TIME).apply(filedBy))))
                .withMetrics(new Metrics(
                        2L,
                        null,
                        null,
                        Map.of(1, 0L),
                        null,
                        Map.of(1, Conversions.toByteBuffer(TIME, BC)),
                        Map.of(1, Conversions.toByteBuffer(TIME, AD))))
                .build();
        added.add(file);
        lake.commit(table, Operation.APPEND, added, List.of());
        return table;
    }

    private static long micros(String time) {
        return DateTimeUtil.microsFromTimestamptz(OffsetDateTime.parse(time));
    }
}
