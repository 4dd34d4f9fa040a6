package io.tallyhouse.tests.deletes;

import static io.tallyhouse.tests.deletes.EditedTable.row;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.RequestException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Holds SQL, which applies deletes in DuckDB, to the same rows as the Java client, scan planning and compaction. */
class DeletesContractIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(1).with("maintenance.poll-ms", 50).with("compaction.quiet-seconds", 1);

    private static final Types.NestedField ID = required(1, "id", Types.LongType.get());
    private static final Schema REGIONS = new Schema(ID, optional(2, "region", Types.StringType.get()));
    private static final PartitionSpec BY_REGION =
            PartitionSpec.builderFor(REGIONS).identity("region").build();

    /** What becomes of a key's column after the delete. */
    enum Fate {
        KEPT,
        RENAMED,
        DROPPED,
        NAME_REUSED;

        void befall(EditedTable edited, List<String> columns) {
            if (this == RENAMED) {
                edited.table.updateSchema(change ->
                        columns.forEach(name -> change.renameColumn(name, "former_" + name.replace('.', '_'))));
            } else if (this != KEPT) {
                edited.table.updateSchema(change -> columns.forEach(change::deleteColumn));
            }
            if (this == NAME_REUSED) {
                edited.table.updateSchema(change -> columns.forEach(name -> {
                    int dot = name.lastIndexOf('.');
                    change.addColumn(
                            dot < 0 ? null : name.substring(0, dot), name.substring(dot + 1), Types.BooleanType.get());
                }));
            }
        }
    }

    /** @param spared is as close to {@code deleted} as a value gets */
    private record Key(Type type, Object deleted, Object spared) {}

    private static final List<Key> KEYS = List.of(
            new Key(Types.BooleanType.get(), false, true),
            new Key(Types.IntegerType.get(), Integer.MIN_VALUE, Integer.MIN_VALUE + 1),
            new Key(Types.LongType.get(), Long.MAX_VALUE, Long.MAX_VALUE - 1),
            new Key(Types.FloatType.get(), -0.0f, 0.0f),
            new Key(Types.FloatType.get(), Float.NaN, Float.POSITIVE_INFINITY),
            new Key(Types.DoubleType.get(), 0.0, -0.0),
            new Key(Types.DoubleType.get(), Double.NaN, 1.0),
            new Key(Types.DecimalType.of(38, 10), new BigDecimal("-1.0000000001"), new BigDecimal("-1.0000000000")),
            new Key(Types.DateType.get(), LocalDate.of(1969, 12, 31), LocalDate.EPOCH),
            new Key(Types.TimeType.get(), LocalTime.MIDNIGHT, LocalTime.ofNanoOfDay(1000)),
            new Key(
                    Types.TimestampType.withoutZone(),
                    LocalDateTime.parse("1969-12-31T23:59:59.999999"),
                    LocalDateTime.parse("1970-01-01T00:00:00")),
            new Key(
                    Types.TimestampType.withZone(),
                    OffsetDateTime.parse("2027-01-01T00:00:00Z"),
                    OffsetDateTime.parse("2027-01-01T00:00:00+01:00")),
            new Key(Types.StringType.get(), "a🚀", "A🚀"),
            new Key(Types.StringType.get(), "", " "),
            new Key(Types.UUIDType.get(), new UUID(-1, 0), new UUID(1, 0)),
            new Key(Types.FixedType.ofLength(2), new byte[] {-1, 0}, new byte[] {-1, 1}),
            new Key(Types.BinaryType.get(), ByteBuffer.wrap(new byte[] {-64, -1}), ByteBuffer.wrap(new byte[] {-64})));

    @ParameterizedTest
    @EnumSource
    void aKeyOfAnyTypeMatchesItsOwnValueAndNoOther(Fate fate) throws IOException {
        List<Types.NestedField> columns = new ArrayList<>(List.of(ID));
        KEYS.forEach(key -> columns.add(optional(columns.size() + 1, "k" + columns.size(), key.type())));
        EditedTable edited = unpartitioned(columns.toArray(Types.NestedField[]::new));
        List<List<?>> rows = new ArrayList<>();
        for (int column = 1; column <= KEYS.size(); column++) {
            rows.add(onlyIn(column, -column, KEYS.get(column - 1).deleted()));
            rows.add(onlyIn(column, column, KEYS.get(column - 1).spared()));
        }
        DataFile data = edited.append(rows.toArray(List[]::new));
        List<String> names =
                columns.stream().skip(1).map(Types.NestedField::name).toList();
        DeleteFile[] deletes = new DeleteFile[KEYS.size()];
        for (int key = 0; key < deletes.length; key++) {
            deletes[key] =
                    edited.keys(data, List.of(names.get(key)), row(KEYS.get(key).deleted()));
        }
        edited.commit(deletes);
        fate.befall(edited, names);

        assertThat(edited.plan().get(data.location())).hasSameSizeAs(deletes);
        edited.assertKeeps(LongStream.rangeClosed(1, KEYS.size()).toArray());
    }

    @ParameterizedTest
    @EnumSource
    void aNullKeyMatchesANullAtAnyDepthAndAFileFromBeforeItsColumn(Fate fate) throws IOException {
        Types.NestedField tags = optional(4, "tags", Types.ListType.ofOptional(5, Types.StringType.get()));
        EditedTable edited = unpartitioned(
                ID, optional(2, "s", Types.StructType.of(optional(3, "inner", Types.StructType.of(tags)))));
        edited.append(row(1L, null), row(2L, row(row(List.of("a", "b")))), row(3L, row((Object) null)));
        edited.table.updateSchema(change -> change.addColumn("s.inner", "k", Types.DateType.get()));
        DataFile data = edited.append(
                row(4L, null),
                row(5L, row((Object) null)),
                row(6L, row(row(null, null))),
                row(7L, row(row(null, LocalDate.EPOCH))));
        edited.commit(edited.keys(data, List.of("s.inner.k"), row(row(row((Object) null)))));
        fate.befall(edited, List.of("s.inner.k"));

        edited.assertKeeps(7);
    }

    @ParameterizedTest
    @EnumSource(names = {"KEPT", "DROPPED"})
    void aNullStructInADeleteMatchesAStructOfNullsInEachPartOfAKey(Fate fate) throws IOException {
        EditedTable edited = unpartitioned(
                ID,
                optional(2, "s", Types.StructType.of(optional(4, "k", Types.IntegerType.get()))),
                optional(3, "n", Types.IntegerType.get()));
        DataFile data = edited.append(
                row(1L, null, 1), row(2L, row((Object) null), 1), row(3L, row(7), 1), row(4L, null, null));
        edited.commit(edited.keys(data, List.of("n", "s.k"), row(null, 1), row(row(7), null)));
        fate.befall(edited, List.of("s"));

        edited.assertKeeps(3, 4);
    }

    @ParameterizedTest
    @EnumSource(names = {"KEPT", "DROPPED"})
    void keysMatchAcrossAWideningBothWays(Fate fate) throws IOException {
        EditedTable edited = unpartitioned(
                ID,
                optional(2, "i", Types.IntegerType.get()),
                optional(3, "f", Types.FloatType.get()),
                optional(4, "d", Types.DecimalType.of(3, 1)));
        List<String> key = List.of("i", "f", "d");
        BigDecimal half = new BigDecimal("0.5");
        DataFile narrow = edited.append(row(1L, -1, 0.1f, half), row(2L, 2, 0.1f, half), row(3L, 3, 0.1f, half));
        DeleteFile narrowKeys = edited.keys(narrow, key, row(-1, 0.1f, half));
        edited.table.updateSchema(change -> change.updateColumn("i", Types.LongType.get())
                .updateColumn("f", Types.DoubleType.get())
                .updateColumn("d", Types.DecimalType.of(30, 1)));
        edited.append(
                row(4L, -1L, (double) 0.1f, half),
                row(5L, 0xFFFF_FFFFL, (double) 0.1f, new BigDecimal("1e20").setScale(1)));
        edited.commit(narrowKeys, edited.keys(narrow, key, row(2L, (double) 0.1f, half), row(3L, 0.1, half)));
        fate.befall(edited, key);

        edited.assertKeeps(3, 5);
    }

    @ParameterizedTest
    @EnumSource
    void aDeleteStaysInItsPartitionAfterTheSpecChanges(Fate fate) throws IOException {
        EditedTable edited = new EditedTable(CLUSTER, REGIONS, BY_REGION);
        DataFile us = edited.append(row(7L, "US"), row(1L, "US"));
        DataFile none = edited.append(row(7L, null));
        DataFile eu = edited.append(row(8L, "EU"), row(7L, "EU"), row(2L, "EU"));
        DeleteFile keys = edited.keys(eu, List.of("id"), row(7L));
        DeleteFile positions = edited.positions(eu, 0, eu, us);
        edited.commit(keys, positions);
        edited.assertPlannedScanGives(1, 2, 7, 7);
        edited.table.updateSpec(change -> change.removeField("region"));
        fate.befall(edited, List.of("region"));

        assertThat(edited.plan())
                .containsOnly(
                        entry(us.location(), List.of()),
                        entry(none.location(), List.of()),
                        entry(eu.location(), List.of(keys.location(), positions.location())));
        edited.assertPlannedScanGives(1, 2, 7, 7);
        edited.assertKeeps(1, 2, 7, 7);
    }

    @ParameterizedTest
    @EnumSource(names = {"KEPT", "DROPPED"})
    void aKeyThatAFileDoesNotStoreComesFromItsPartition(Fate fate) throws IOException {
        EditedTable edited = new EditedTable(CLUSTER, REGIONS, BY_REGION);
        DataFile eu = edited.appendOnly(new Schema(ID), FileFormat.PARQUET, row("EU"), row(1L), row(2L));
        edited.commit(edited.keys(eu, List.of("id", "region"), row(1L, "EU"), row(2L, null)));
        edited.table.updateSpec(change -> change.removeField("region"));
        fate.befall(edited, List.of("region"));

        edited.assertKeeps(2);
    }

    @Test
    void aPartitionGivesAKeyOnlyInsideAStructThatTheRowHas() throws IOException {
        Types.NestedField other = optional(4, "other", Types.IntegerType.get());
        Schema schema =
                new Schema(ID, optional(2, "s", Types.StructType.of(optional(3, "k", Types.IntegerType.get()), other)));
        EditedTable edited = new EditedTable(
                CLUSTER,
                schema,
                PartitionSpec.builderFor(schema).identity("s.k").build());
        edited.appendOnly(new Schema(ID), FileFormat.PARQUET, row(7), row(1L));
        DataFile seven = edited.appendOnly(
                new Schema(ID, optional(2, "s", Types.StructType.of(other))),
                FileFormat.PARQUET,
                row(7),
                row(2L, null),
                row(3L, row(1)));
        edited.commit(edited.keys(seven, List.of("s.k"), row(row(7))));

        edited.assertKeeps(1, 2);
    }

    @Test
    void theJavaClientDeletesFromAvroFilesAlike() throws IOException {
        EditedTable edited = new EditedTable(CLUSTER, REGIONS, BY_REGION);
        DataFile eu = edited.appendOnly(new Schema(ID), FileFormat.AVRO, row("EU"), row(1L), row(2L), row(3L));
        edited.commit(edited.keys(eu, List.of("id", "region"), row(1L, "EU")), edited.positions(eu, 2, eu));

        assertThat(edited.clientRows()).containsExactly(EditedTable.record(REGIONS.asStruct(), row(2L, "EU")));
    }

    @Test
    void itRefusesAnOrcFileAndSaysWhatItLacks() {
        EditedTable edited = new EditedTable(CLUSTER, REGIONS, PartitionSpec.unpartitioned());
        DataFile stored = edited.table
                .write(List.of(EditedTable.record(edited.table.schema().asStruct(), row(1L, "EU"))))
                .getFirst();
        edited.commit(DataFiles.builder(edited.table.spec())
                .copy(stored)
                .withFormat(FileFormat.ORC)
                .build());

        assertThatThrownBy(edited::clientRows)
                .isInstanceOf(RequestException.class)
                .hasMessageContainingAll(stored.location(), "iceberg-orc");
    }

    @Test
    void onlyADeleteWithoutAPartitionReachesOtherSpecs() throws IOException {
        EditedTable edited = new EditedTable(CLUSTER, REGIONS, BY_REGION);
        edited.append(row(1L, "EU"), row(2L, "EU"));
        edited.table.updateSpec(change -> change.removeField("region").addField(Expressions.truncate("region", 2)));
        DataFile truncated = edited.append(row(1L, "EU"), row(3L, "EU"));
        edited.commit(edited.keys(truncated, List.of("id"), row(1L)));
        edited.table.updateSpec(change -> change.removeField("region_trunc_2"));
        DataFile plain = edited.append(row(4L, "EU"));
        edited.commit(edited.keys(plain, List.of("id"), row(2L), row(3L)));

        edited.assertKeeps(1, 4);
    }

    @Test
    void aSpecOfVoidFieldsIsNoPartitionAtAll() throws IOException {
        EditedTable edited = new EditedTable(
                CLUSTER,
                REGIONS,
                PartitionSpec.builderFor(REGIONS).alwaysNull("region").build());
        DataFile voided = edited.append(row(1L, "EU"), row(2L, "US"));
        edited.table.updateSpec(change -> change.addField("id"));
        edited.append(row(1L, "US"));
        edited.commit(edited.keys(voided, List.of("id"), row(1L)));

        edited.assertKeeps(2);
    }

    @Test
    void withinOneCommitPositionsApplyAndKeysDoNot() throws IOException {
        EditedTable edited = new EditedTable(CLUSTER, REGIONS, BY_REGION);
        DataFile first = edited.append(row(1L, "EU"), row(2L, "EU"));
        DataFile upserted = edited.write(row(3L, "EU"), row(1L, "EU"));
        edited.commit(
                upserted, edited.keys(first, List.of("id"), row(1L), row(4L)), edited.positions(first, 0, upserted));
        edited.append(row(4L, "EU"));

        edited.assertKeeps(1, 2, 4);
    }

    @Test
    void positionsThatStateTheirDataFileReachNoOther() throws IOException {
        EditedTable edited = new EditedTable(CLUSTER, REGIONS, BY_REGION);
        DataFile first = edited.append(row(1L, "EU"), row(2L, "EU"));
        DataFile second = edited.append(row(3L, "EU"), row(4L, "EU"), row(5L, "EU"));
        edited.commit(
                FileMetadata.deleteFileBuilder(edited.table.spec())
                        .copy(edited.positions(first, 0, first, second))
                        .withReferencedDataFile(first.location())
                        .build(),
                edited.positions(second, 2, second),
                edited.positions(second, 1L << 40, second));

        edited.assertKeeps(2, 3, 4);
    }

    @Test
    void aPlanLeavesOutKeysThatAFileCannotHold() throws IOException {
        EditedTable edited = unpartitioned(ID, optional(2, "n", Types.IntegerType.get()));
        DataFile low = edited.append(row(1L, 1), row(2L, null));
        DataFile high = edited.append(row(8L, 8), row(9L, 9));
        DeleteFile nine = edited.keys(low, List.of("id"), row(9L));
        DeleteFile fiveOrNull = edited.keys(low, List.of("n"), row(5), row((Object) null));
        edited.commit(nine, fiveOrNull);

        assertThat(edited.plan())
                .containsOnly(
                        entry(low.location(), List.of(fiveOrNull.location())),
                        entry(high.location(), List.of(nine.location())));
        edited.assertPlannedScanGives(1, 8);
        edited.assertKeeps(1, 8);
    }

    @Test
    void aDeleteThatReadersCouldNotAgreeOnIsRefused() throws IOException {
        EditedTable edited = new EditedTable(CLUSTER, REGIONS, BY_REGION);
        DataFile eu = edited.append(row(1L, "EU"));
        edited.table.updateSchema(
                change -> change.addColumn("s", Types.StructType.of(optional(9, "k", Types.IntegerType.get()))));
        DeleteFile byStruct = edited.keys(eu, List.of("s"), row(row(1)));
        assertThatThrownBy(() -> edited.commit(byStruct)).hasMessageContaining("an equality id of a struct");

        DeleteFile late = edited.keys(eu, List.of("s.k"), row(row(1)));
        edited.table.updateSchema(change -> change.deleteColumn("s"));
        assertThatThrownBy(() -> edited.commit(late)).hasMessageContaining("names no column, or a dropped one");

        edited.table.updateSpec(change -> change.removeField("region"));
        edited.table.updateSchema(change -> change.deleteColumn("region"));
        DataFile asNowListed = edited.table.files().dataFiles().getFirst();
        DeleteFile lost = edited.keys(asNowListed, List.of("id"), row(1L));
        assertThatThrownBy(() -> edited.commit(lost)).hasMessageContaining("a partition by a dropped column");
    }

    private static EditedTable unpartitioned(Types.NestedField... columns) {
        return new EditedTable(CLUSTER, new Schema(columns), PartitionSpec.unpartitioned());
    }

    private static List<?> onlyIn(int column, long id, Object value) {
        Object[] values = new Object[column + 1];
        values[0] = id;
        values[column] = value;
        return row(values);
    }
}
