package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.tallyhouse.iceberg.avro.ManifestInput;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.MetadataUpdate.AddPartitionSpec;
import org.apache.iceberg.MetadataUpdate.AddSchema;
import org.apache.iceberg.MetadataUpdate.AddSortOrder;
import org.apache.iceberg.MetadataUpdate.RemovePartitionSpecs;
import org.apache.iceberg.MetadataUpdate.SetCurrentSchema;
import org.apache.iceberg.MetadataUpdate.SetDefaultPartitionSpec;
import org.apache.iceberg.MetadataUpdate.SetDefaultSortOrder;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EvolutionTest {
    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of());
    private final Table engine = lake.engine(table);

    @Test
    void legalChangesLandBesideNativeCommits() {
        DataFile before = lake.append(table, 4);
        engine.updateSchema()
                .addColumn("place", Types.StructType.of(NestedField.required(1, "city", Types.StringType.get())))
                .renameColumn("name", "title")
                .updateColumn("day", Types.LongType.get())
                .makeColumnOptional("id")
                .commit();
        engine.replaceSortOrder().asc("title").commit();

        assertThat(engine.schema().findField("place.city").isRequired()).isTrue();
        assertThat(engine.sortOrder().isSorted()).isTrue();
        assertThat(MemoryLake.paths(engine.newScan().filter(Expressions.equal("day", 1L))))
                .containsExactly(before.location());
    }

    @Test
    void illegalChangesAreRefusedWithTheirCause() {
        engine.updateSchema()
                .addColumn("gone", Types.StringType.get())
                .addColumn("tags", Types.MapType.ofOptional(1, 2, Types.IntegerType.get(), Types.StringType.get()))
                .commit();
        engine.updateSchema().deleteColumn("gone").commit();
        Type longKeys = Types.MapType.ofOptional(6, 7, Types.LongType.get(), Types.StringType.get());
        Type nestedName = Types.StructType.of(engine.schema().findField("name"));

        assertRefused(
                1, NestedField.required(1, "id", Types.IntegerType.get()), "'id' cannot change type from long to int");
        assertRefused(3, NestedField.required(3, "name", Types.StringType.get()), "'name' cannot become required");
        assertRefused(
                0, NestedField.required(9, "more", Types.StringType.get()), "'more' is new, so it cannot be required");
        assertRefused(0, NestedField.optional(4, "back", Types.LongType.get()), "id 4 of a dropped column");
        assertRefused(5, NestedField.optional(5, "tags", longKeys), "keys cannot change");
        assertRefused(3, NestedField.optional(9, "box", nestedName), "cannot move");
        assertRefused(
                2,
                NestedField.optional(9, "other", Types.LongType.get()),
                "Cannot find source column for partition field");
        engine.updateSpec().addField("part", Expressions.bucket("id", 3)).commit();
        assertRefused(0, NestedField.optional(9, "part", Types.StringType.get()), "part");
        assertRefused(0, NestedField.optional(9, "any", Types.VariantType.get()), "not supported until v3");
    }

    @Test
    void filesKeepTheirPartitionsAfterThePartitionColumnIsDropped() {
        DataFile old = lake.append(table, 2);
        engine.refresh();
        engine.updateSpec().removeField("day").commit();
        engine.updateSchema().deleteColumn("day").commit();
        lake.append(table, 1);
        DataFile last = lake.append(table, 1);
        lake.commit(table, Operation.DELETE, List.of(), List.of(last));
        lake.collectAfter(Duration.ofDays(2), table);
        engine.refresh();

        assertThat(MemoryLake.paths(engine.newScan())).hasSize(2).contains(old.location());
        PartitionSpec byDay =
                PartitionSpec.builderFor(MemoryLake.SCHEMA).identity("day").build();
        List<Object> days = new ArrayList<>();
        engine.currentSnapshot().allManifests(engine.io()).stream()
                .filter(manifest -> manifest.partitionSpecId() == 0)
                .forEach(manifest -> ManifestInput.ofOwnFiles()
                        .forEachLive(
                                manifest,
                                engine.io().newInputFile(manifest.path()),
                                byDay,
                                entry -> days.add(entry.file().partition().get(0, Object.class))));
        assertThat(days).containsExactly(2);

        engine.newDelete().deleteFile(old.location()).commit();
        assertThat(MemoryLake.paths(engine.newScan())).hasSize(1);
    }

    @Test
    void aPartitionFieldsIdCannotGetASecondMeaning() {
        PartitionSpec clashing = PartitionSpec.builderFor(engine.schema())
                .withSpecId(1)
                .bucket("id", 3)
                .build();

        assertThatThrownBy(() -> EngineOperations.of(engine).send(List.of(), List.of(new AddPartitionSpec(clashing))))
                .hasMessageContaining("partition field id 1000")
                .extracting("failure")
                .isEqualTo(Failure.INVALID);
        assertThat(lake.engine(table).specs()).containsOnlyKeys(0);
    }

    @Test
    void aSpecIsUnlistedOnlyOnceItHasNoFiles() {
        DataFile old = lake.append(table, 1);
        engine.refresh();
        engine.updateSpec().addField(Expressions.bucket("id", 3)).commit();
        List<MetadataUpdate> removal = List.of(new RemovePartitionSpecs(Set.of(0)));
        assertThatThrownBy(() -> EngineOperations.of(engine).send(List.of(), removal))
                .hasMessageContaining("still in use");

        engine.newDelete().deleteFile(old).commit();
        engine.newAppend().appendFile(lake.dataFile(table, 1)).commit();
        engine.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanExpiredMetadata(true)
                .commit();

        assertThat(engine.specs()).containsOnlyKeys(1);
        assertThat(MemoryLake.paths(engine.newScan())).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"append", "large append", "restore"})
    void aRemovedSpecIsListedAgainWithItsFiles(String way) {
        DataFile old = lake.append(table, 1);
        List<DataFile> late = Stream.generate(() -> lake.dataFile(table, 2))
                .limit(way.equals("large append") ? 600 : 1)
                .toList();
        engine.refresh();
        engine.updateSpec().addField(Expressions.bucket("id", 3)).commit();
        engine.updateProperties()
                .set("history.expire.max-snapshots-to-keep", "7")
                .commit();
        engine.newDelete().deleteFile(old).commit();
        DataFile kept = lake.append(table, 3);
        EngineOperations.of(engine).send(List.of(), List.of(new RemovePartitionSpecs(Set.of(0))));
        assertThat(lake.engine(table).specs()).containsOnlyKeys(1);

        List<DataFile> expected = new ArrayList<>();
        if (way.equals("restore")) {
            lake.catalog.commits().restore(table, 1, List.of());
            expected.add(old);
        } else {
            lake.commit(table, Operation.APPEND, late, List.of());
            expected.add(kept);
            expected.addAll(late);
        }

        engine.refresh();
        assertThat(engine.specs()).containsOnlyKeys(0, 1);
        assertThat(engine.spec().specId()).isEqualTo(1);
        assertThat(MemoryLake.paths(engine.newScan()))
                .containsExactlyInAnyOrderElementsOf(Lists.transform(expected, DataFile::location));
        for (int id = 0; id < 10; id++) {
            lake.append(table, id);
        }
        lake.collectAfter(Duration.ofDays(2), table);
        assertThat(lake.engine(table).snapshots()).as("retention is as it was").hasSize(7);
    }

    @Test
    void thePartThatWasAddedLastMayBeOneThatTheTableHas() {
        Schema schema = engine.schema();
        PartitionSpec spec = engine.spec();
        engine.replaceSortOrder().asc(Expressions.truncate("name", 2)).commit();
        SortOrder order = engine.sortOrder();
        engine.replaceSortOrder().desc("id").commit();
        engine.updateSpec().removeField("day").commit();
        engine.updateSchema().renameColumn("name", "title").commit();

        EngineOperations.of(engine)
                .send(
                        List.of(),
                        List.of(
                                new AddSchema(schema),
                                new SetCurrentSchema(-1),
                                new AddPartitionSpec(spec),
                                new SetDefaultPartitionSpec(-1),
                                new AddSortOrder(order),
                                new SetDefaultSortOrder(-1)));

        Table after = lake.engine(table);
        assertThat(after.schema().sameSchema(schema)).isTrue();
        assertThat(after.spec()).isEqualTo(spec);
        assertThat(after.sortOrder().orderId()).isEqualTo(order.orderId());
    }

    @Test
    void aNewPartitionFieldMayTakeTheNameOfAColumnThatTheSameCommitDrops() {
        engine.updateSchema().addColumn("id_bucket", Types.IntegerType.get()).commit();
        Schema without = engine.updateSchema().deleteColumn("id_bucket").apply();
        PartitionSpec spec = PartitionSpec.builderFor(without)
                .withSpecId(1)
                .identity("day")
                .bucket("id", 3)
                .build();

        EngineOperations.of(engine)
                .send(
                        List.of(),
                        List.of(
                                new AddSchema(without),
                                new SetCurrentSchema(-1),
                                new AddPartitionSpec(spec),
                                new SetDefaultPartitionSpec(-1)));

        assertThat(lake.engine(table).spec()).isEqualTo(spec);
    }

    @Test
    void noColumnTakesTheNameOfAFieldOfARemovedSpecWhichMayBeListedAgain() {
        engine.updateSpec().addField("part", Expressions.bucket("id", 3)).commit();
        engine.updateSpec().removeField("part").removeField("day").commit();
        EngineOperations.of(engine).send(List.of(), List.of(new RemovePartitionSpecs(Set.of(1))));
        engine.refresh();
        assertThat(engine.specs()).doesNotContainKey(1);

        assertThatThrownBy(engine.updateSchema().addColumn("part", Types.StringType.get())::commit)
                .hasMessageContaining("a column has the name of a field of partition spec 1");
    }

    private void assertRefused(int withoutId, NestedField with, String cause) {
        Schema before = engine.schema();
        Schema next = new Schema(Stream.concat(
                        before.columns().stream().filter(field -> field.fieldId() != withoutId), Stream.of(with))
                .toList());
        assertThatThrownBy(() -> EngineOperations.of(engine)
                        .send(List.of(), List.of(new AddSchema(next), new SetCurrentSchema(-1))))
                .hasMessageContaining(cause)
                .extracting("failure")
                .isEqualTo(Failure.INVALID);
        assertThat(lake.engine(table).schema().sameSchema(before)).isTrue();
    }
}
