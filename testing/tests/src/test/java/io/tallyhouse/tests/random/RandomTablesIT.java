package io.tallyhouse.tests.random;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.tests.random.model.Kind;
import io.tallyhouse.tests.random.model.Transform;
import io.tallyhouse.tests.random.subject.StepCounts;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Random tables give every reader the rows that a plain model gives. {@code -Drandom.seed=N} runs other seeds. */
class RandomTablesIT {
    /** Together they draw every type, transform and step, and catch the journal's planted faults. */
    private static final long[] SEEDS = {
        1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 26, 29, 31, 59, 70, 10397, 10911, 420159, 420274
    };

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3)
            .with("compaction.quiet-seconds", 1)
            .with("compaction.erase-seconds", 4)
            .with("maintenance.poll-ms", 200)
            .with("ingest.batch-ms", 10);

    private final StepCounts tally = new StepCounts();

    @Test
    void fixedSeedsReachEveryTypeStepAndReader() throws Exception {
        assertThat(run(LongStream.of(SEEDS))).as("the seeds that failed").isEmpty();

        assertThat(expectedCounts())
                .allSatisfy(
                        (what, least) -> assertThat(tally.get(what)).as(what).isGreaterThanOrEqualTo(least));
    }

    @Test
    @Timeout(value = 365, unit = TimeUnit.DAYS)
    @EnabledIfSystemProperty(named = "random.seed", matches = ".+")
    void chosenSeeds() throws Exception {
        long first = Long.getLong("random.seed");
        Instant end = Instant.now().plus(Duration.ofMinutes(Long.getLong("random.minutes", 0)));

        assertThat(run(LongStream.iterate(
                        first, seed -> seed == first || Instant.now().isBefore(end), seed -> seed + 1)))
                .as("the seeds that failed")
                .isEmpty();
    }

    private SortedSet<Long> run(LongStream seeds) throws Exception {
        TenantCredentials credentials = CLUSTER.newTenant();
        URI url = CLUSTER.nodes().getFirst().url();
        return new Trials(CLUSTER.client().tenant(credentials), credentials, url, tally).run(seeds);
    }

    private static Map<String, Long> expectedCounts() {
        Map<String, Long> least = new TreeMap<>();
        for (String reader : List.of("SQL", "T/files", "T/plan", "the Java client", "PyIceberg", "PyIceberg's plan")) {
            least.put("filters through %s before compaction".formatted(reader), (long) SEEDS.length);
            least.put("filters through %s after compaction".formatted(reader), 2L * SEEDS.length);
            least.put("rows through " + reader, 100L * SEEDS.length);
        }
        least.put("rows through Java's plan", 10L * SEEDS.length);
        Stream.of(
                        "files compacted",
                        "files pruned by T/files",
                        "files pruned by T/plan",
                        "rows through SQL's time travel")
                .forEach(what -> least.put(what, 4L * SEEDS.length));
        Stream.of(Kind.values()).forEach(kind -> least.put("checks of type " + kind, 1L));
        Stream.of(Transform.Name.values()).forEach(name -> least.put("partition values of " + name, 1L));
        Stream.of(
                        "SQL insert",
                        "client append",
                        "ingest",
                        "ingest with a new field",
                        "PyIceberg append",
                        "PyIceberg add_file",
                        "SQL delete",
                        "SQL update",
                        "SQL merge",
                        "position delete",
                        "equality delete everywhere",
                        "equality delete in a partition",
                        "restore",
                        "replace and restore",
                        "add column",
                        "drop column",
                        "rename column",
                        "widen column",
                        "make column optional",
                        "move column first",
                        "change spec")
                .forEach(step -> least.put("step: " + step, 1L));
        return least;
    }
}
