package io.tallyhouse.tests.random;

import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.tests.random.draw.Dice;
import io.tallyhouse.tests.random.draw.SchemaDraws;
import io.tallyhouse.tests.random.forms.JavaForms;
import io.tallyhouse.tests.random.model.Type;
import io.tallyhouse.tests.random.readers.Readers;
import io.tallyhouse.tests.random.steps.AllSteps;
import io.tallyhouse.tests.random.subject.Faults;
import io.tallyhouse.tests.random.subject.PyIcebergProcess;
import io.tallyhouse.tests.random.subject.StepCounts;
import io.tallyhouse.tests.random.subject.Subject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;

/** The life of one seed's table. It ends at the first step that fails, or the first reading that is wrong. */
final class Trial {
    private static final List<String> METRICS = List.of("truncate(16)", "truncate(2)", "full", "counts", "none");

    private record Stage(Runnable steps, String name) {}

    private final long seed;
    private final Dice dice;
    private final List<String> account = new ArrayList<>();

    Trial(long seed) {
        this.seed = seed;
        this.dice = new Dice(seed);
    }

    /** The report of its failure, if it fails. The table is then kept. */
    Optional<String> run(Tenant tenant, Catalog engine, PyIcebergProcess pyIceberg, StepCounts tally) {
        List<String> faults;
        try {
            SchemaDraws schemas = new SchemaDraws(dice);
            Type schema = schemas.table();
            Table table = create(tenant, schema);
            faults = live(new Subject(tenant, table, schema, pyIceberg, tally, account), engine, schemas);
            if (faults.isEmpty()) {
                tenant.dropTable(table.name());
                return Optional.empty();
            }
        } catch (RuntimeException failed) {
            faults = List.of("the last step fails: " + Faults.describe(failed));
        }
        return Optional.of("Seed %d failed:\n  %s\n  after these steps:\n    %s\n"
                .formatted(seed, String.join("\n  ", faults), String.join("\n    ", account)));
    }

    private Table create(Tenant tenant, Type schema) {
        Map<String, String> properties = new TreeMap<>(AllSteps.PROPERTIES);
        // Not drawn, so that a seed keeps its steps. Otherwise a DELETE writes such small files anew.
        if (seed % 2 == 1) {
            properties.put("write.delete.mode", "merge-on-read");
        }
        if (dice.oneIn(3)) {
            properties.put("write.metadata.metrics.default", dice.pick(METRICS));
        }
        account.add("create %s with %s".formatted(schema, properties));
        return tenant.createTable(
                TableIdentifier.of(Clicks.NAMESPACE, "seed" + seed),
                new Schema(JavaForms.type(schema).asStructType().fields()),
                PartitionSpec.unpartitioned(),
                properties);
    }

    private List<String> live(Subject subject, Catalog engine, SchemaDraws schemas) {
        Readers readers = new Readers(subject, engine, dice.fork());
        AllSteps steps = new AllSteps(subject, dice, schemas);
        steps.partition();
        IntStream.range(0, dice.between(3, 5)).forEach(_ -> steps.insert());
        Runnable change = () -> IntStream.range(0, dice.between(3, 12)).forEach(_ -> steps.any());
        for (Stage stage : List.of(
                new Stage(change, "before compaction"),
                new Stage(steps::compact, "after compaction"),
                new Stage(change, "after more changes"))) {
            stage.steps().run();
            List<String> faults = readers.faults(stage.name());
            if (!faults.isEmpty()) {
                return faults;
            }
        }
        return List.of();
    }
}
