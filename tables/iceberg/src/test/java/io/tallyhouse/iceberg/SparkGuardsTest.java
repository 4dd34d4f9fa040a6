package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.tallyhouse.iceberg.compat.SparkGuards;
import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.iceberg.render.ManifestLists;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.DeleteFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.ReplacePartitions;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.ScanTaskParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A guarded client's commits must leave the table as a plain client's would. Real Spark is in {@code SparkIT}. */
class SparkGuardsTest {
    private static final String JAVA = "aws-sdk-java/2.54.17 md/io#sync ua/2.1 lang/java#25.0.3";
    private static final String FLINK = JAVA + " md/scala/2.12.20";
    private static final String SPARK = JAVA + " md/scala/2.13.17";
    private static final int NAME = 3;
    private static final ByteBuffer BOUND = Conversions.toByteBuffer(Types.StringType.get(), "a");

    private final MemoryLake lake = new MemoryLake();
    private TableRef table = lake.create(Map.of());
    private int files;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aPlainClientSeesTruePartitionsAndBoundsAfterAnyOfItsCommits(long seed) {
        Random random = new Random(seed);
        List<DataFile> live = new ArrayList<>();
        for (int step = 0; step < 60; step++) {
            DataFile file = file(random.nextBoolean() ? null : random.nextInt(2));
            Table engine = guarded();
            switch (live.isEmpty() ? 9 : random.nextInt(10)) {
                case 0 ->
                    engine.newOverwrite()
                            .deleteFile(live.remove(random.nextInt(live.size())))
                            .addFile(file)
                            .commit();
                case 1 -> {
                    DataFile planned =
                            MemoryLake.tasks(engine.newScan()).getFirst().file();
                    engine.newRewrite().deleteFile(planned).addFile(file).commit();
                    live.removeIf(gone -> gone.location().equals(planned.location()));
                }
                case 2 -> {
                    Transaction both = engine.newTransaction();
                    both.newAppend().appendFile(file(day(file))).commit();
                    both.newReplacePartitions().addFile(file).commit();
                    both.commitTransaction();
                    live.removeIf(gone -> Objects.equals(day(gone), day(file)));
                }
                case 3 -> {
                    engine.rewriteManifests().clusterBy(_ -> 0).commit();
                    lake.commit(table, Operation.APPEND, List.of(file), List.of());
                }
                default -> engine.newAppend().appendFile(file).commit();
            }
            live.add(file);

            assertThat(MemoryLake.tasks(lake.engine(table).newScan().includeColumnStats()))
                    .map(task -> facts(task.file()))
                    .containsExactlyInAnyOrderElementsOf(Lists.transform(live, SparkGuardsTest::facts));
            assertThat(MemoryLake.tasks(guarded().newScan().includeColumnStats()))
                    .hasSameSizeAs(live)
                    .allMatch(task -> task.spec().isUnpartitioned() == (day(task.file()) == null))
                    .noneMatch(task -> task.file().lowerBounds().containsKey(NAME));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void everyNodeServesTheSameList(int count) {
        lake.commit(
                table,
                Operation.APPEND,
                Stream.generate(() -> file(null)).limit(count).toList(),
                List.of());
        String list = new PromisedNames.ListName(1, 0, true).path();

        assertThat(lake.node.renderedObjects().resolve(table.id(), list, ""))
                .isPresent()
                .isEqualTo(lake.newNode().renderedObjects().resolve(table.id(), list, ""));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void aNullPartitionsEqualityDeletesStayInItAndSparkMayNotDropIt(int others) {
        DataFile ofNull = file(null);
        lake.commit(table, Operation.APPEND, List.of(ofNull), List.of());
        lake.commit(
                table,
                Operation.APPEND,
                Stream.generate(() -> file(1)).limit(others).toList(),
                List.of());
        Table job = guarded();
        DataFile planned = MemoryLake.tasks(job.newScan().filter(Expressions.isNull("day")))
                .getFirst()
                .file();
        RewriteFiles overtaken =
                job.newRewrite().validateFromSnapshot(2).deleteFile(planned).addFile(file(null));

        lake.commit(
                table,
                Operation.DELETE,
                List.of(lake.deleteFile(table, ofNull).ofEqualityDeletes(1).build()),
                List.of());

        assertThat(MemoryLake.tasks(guarded().newScan()))
                .filteredOn(task -> !task.deletes().isEmpty())
                .map(task -> task.file().location())
                .containsExactly(ofNull.location());
        assertThatThrownBy(overtaken::commit).isInstanceOf(ValidationException.class);
        assertThatThrownBy(() -> deleteAsSpark(Expressions.notEqual("day", 1)))
                .hasMessageContaining("may have misjudged");
        deleteAsSpark(Expressions.equal("day", 1));
        assertThat(MemoryLake.paths(guarded().newScan())).containsExactly(ofNull.location());
    }

    @Test
    void anEqualityDeleteLandsBesideANullPartition() {
        DataFile other = file(1);
        DataFile ofNull = file(null);
        lake.commit(table, Operation.APPEND, List.of(ofNull, other), List.of());

        for (DataFile beside : List.of(other, ofNull)) {
            guarded()
                    .newRowDelta()
                    .addDeletes(
                            lake.deleteFile(table, beside).ofEqualityDeletes(1).build())
                    .commit();
        }

        assertThat(MemoryLake.tasks(guarded().newScan()))
                .hasSize(2)
                .allMatch(task -> task.deletes().size() == 1);
    }

    @Test
    void sparkCanEmptyAPartitionOfNegativeZeroButNotMisjudgeIt() {
        Schema schema = new Schema(Types.NestedField.optional(1, "p", Types.DoubleType.get()));
        table = lake.memory.createTable(
                schema, PartitionSpec.builderFor(schema).identity("p").build(), Map.of());
        lake.commit(
                table,
                Operation.APPEND,
                List.of(inPartition(-0.0).withRecordCount(1).build()),
                List.of());

        assertThatThrownBy(() -> deleteAsSpark(Expressions.lessThan("p", 0.0)))
                .hasMessageContaining("may have misjudged");
        KnownBug.stillFails("may have misjudged", () -> deleteAsSpark(Expressions.alwaysTrue()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"append", "drop", "mark", "append only"})
    void aDynamicOverwritesChecksSeeANullPartition(String conflict) {
        DataFile ofNull = file(null);
        lake.commit(table, Operation.APPEND, List.of(ofNull), List.of());
        ReplacePartitions overwrite = guarded()
                .newReplacePartitions()
                .addFile(file(null))
                .validateFromSnapshot(1)
                .validateNoConflictingData()
                .validateNoConflictingDeletes();
        switch (conflict) {
            case "append" -> lake.commit(table, Operation.APPEND, List.of(file(null)), List.of());
            case "drop" -> lake.engine(table).newDelete().deleteFile(ofNull).commit();
            case "mark" -> deleteByPosition(ofNull);
            default -> overwrite.validateAppendOnly();
        }

        assertThatThrownBy(overwrite::commit).isInstanceOf(ValidationException.class);
    }

    /** Neither keeps a manifest, so only the cookie says which lists each has seen. */
    @Test
    void soDoTheyWhileAnotherOverwriteOfTheSameClientRetries() {
        DataFile ofNull = file(null);
        lake.commit(table, Operation.APPEND, List.of(ofNull), List.of());
        Table client = guarded();
        Runnable isRefused = () -> assertThatThrownBy(client.newReplacePartitions()
                        .addFile(file(null))
                        .validateFromSnapshot(1)
                        .validateNoConflictingDeletes()::commit)
                .isInstanceOf(ValidationException.class);
        lake.engine(table).newDelete().deleteFile(ofNull).commit();

        EngineOperations.of(client).beforeNextCommit(isRefused);
        isRefused.run();
        assertThat(MemoryLake.tasks(lake.engine(table).newScan())).isEmpty();
    }

    /** The job plans while an equality delete keeps the partition under its true spec. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRewriteSeesChangedDeletesAfterItsPartitionIsRelisted(boolean byPosition) {
        DataFile older = file(null);
        DataFile newer = file(null);
        DeleteFile byKey = lake.deleteFile(table, older).ofEqualityDeletes(1).build();
        lake.commit(table, Operation.APPEND, List.of(older), List.of());
        lake.commit(table, Operation.OVERWRITE, List.of(newer, byKey), List.of());
        RewriteFiles overtaken = guarded()
                .newRewrite()
                .validateFromSnapshot(2)
                .dataSequenceNumber(2)
                .deleteFile(byPosition ? newer : older)
                .addFile(file(null));

        lake.commit(table, Operation.OVERWRITE, List.of(), List.of(byKey));
        if (byPosition) {
            deleteByPosition(newer);
        }
        guarded().newAppend().appendFile(file(1)).commit();

        assertThatThrownBy(overtaken::commit).isInstanceOf(ValidationException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {JAVA, FLINK})
    void otherEnginesReadAndReplaceNullPartitionsAsIfUnguarded(String userAgent) {
        Table engine = client(userAgent);
        engine.newAppend().appendFile(file(null)).appendFile(file(1)).commit();
        assertThat(MemoryLake.tasks(engine.newScan().includeColumnStats()))
                .hasSize(2)
                .allSatisfy(task -> {
                    assertThat(ScanTaskParser.toJson(task)).contains("\"spec-id\":0");
                    assertThat(task.file().lowerBounds().containsKey(NAME)).isEqualTo(userAgent.equals(JAVA));
                });
        DataFile replacement = file(null);

        engine.newDelete().deleteFromRowFilter(Expressions.equal("day", 1)).commit();
        engine.newReplacePartitions().addFile(replacement).commit();

        assertThat(MemoryLake.paths(engine.newScan())).containsExactly(replacement.location());
    }

    @ParameterizedTest
    @ValueSource(strings = {JAVA, SPARK})
    void aWriterCausesOnlyItsOwnSeriesToBeRendered(String userAgent) {
        Table engine = client(userAgent);
        for (int day = 0; day < 3; day++) {
            engine.newAppend()
                    .set(userAgent.equals(SPARK) ? "spark.app.id" : "app", "1")
                    .appendFile(file(day))
                    .commit();
        }

        assertThat(Stream.of(ManifestLists.FIRST_NOTE_NAME, "guarded-" + ManifestLists.FIRST_NOTE_NAME))
                .filteredOn(name -> lake.catalog
                        .tables()
                        .latestRendering(table.id(), name, 3)
                        .isPresent())
                .singleElement()
                .matches(name -> name.startsWith("guarded") == userAgent.equals(SPARK));
    }

    @Test
    void aSparkThatIsTakenForAnotherEngineMayNotDropNulls() {
        lake.commit(table, Operation.APPEND, List.of(file(null), file(1)), List.of());
        BiFunction<String, Expression, DeleteFiles> delete = (userAgent, condition) ->
                client(userAgent).newDelete().set("spark.app.id", "local-1").deleteFromRowFilter(condition);

        assertThatThrownBy(delete.apply(FLINK, Expressions.notEqual("day", 1))::commit)
                .hasMessageContaining("may have misjudged");
        assertThatThrownBy(delete.apply(
                        JAVA, Expressions.and(Expressions.equal("day", 1), Expressions.notEqual("name", "b")))::commit)
                .hasMessageContaining("may have misjudged");
        delete.apply(FLINK, Expressions.equal("day", 1)).commit();
        assertThat(MemoryLake.tasks(guarded().newScan())).hasSize(1);
    }

    @Test
    void aJavaProgramSeesOnlyTheTablesOwnSpecs() {
        KnownBug.stillFails(
                "the specs",
                () -> assertThat(client(JAVA).specs()).as("the specs").containsOnlyKeys(0));
    }

    /** The delete file does not say which data files it names. */
    private void deleteByPosition(DataFile beside) {
        lake.commit(
                table,
                Operation.DELETE,
                List.of(lake.deleteFile(table, beside).ofPositionDeletes().build()),
                List.of());
    }

    private void deleteAsSpark(Expression condition) {
        guarded()
                .newDelete()
                .set("spark.app.id", "local-1")
                .deleteFromRowFilter(condition)
                .commit();
    }

    private Table guarded() {
        return client(SPARK);
    }

    private Table client(String userAgent) {
        return new BaseTable(new EngineOperations(lake.node, lake.store, table, SparkGuards.ALL, userAgent), "guarded");
    }

    /** One of its two names is null. */
    private DataFile file(Integer day) {
        Map<Integer, ByteBuffer> bounds = Map.of(1, Conversions.toByteBuffer(Types.LongType.get(), 1L), NAME, BOUND);
        return inPartition(day)
                .withMetrics(
                        new Metrics(2L, null, Map.of(1, 2L, NAME, 2L), Map.of(1, 0L, NAME, 1L), null, bounds, bounds))
                .build();
    }

    private DataFiles.Builder inPartition(Object value) {
        PartitionSpec spec = lake.engine(table).spec();
        PartitionData partition = new PartitionData(spec.partitionType());
        partition.set(0, value);
        return DataFiles.builder(spec)
                .withPath(lake.upload(table, "data/of-" + files++ + ".parquet"))
                .withPartition(partition)
                .withFileSizeInBytes(1);
    }

    private static Integer day(DataFile file) {
        return file.partition().get(0, Integer.class);
    }

    private static List<Object> facts(DataFile file) {
        return Arrays.asList(
                file.location(), file.specId(), day(file), file.lowerBounds().get(NAME));
    }
}
