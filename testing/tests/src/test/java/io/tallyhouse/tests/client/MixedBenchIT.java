package io.tallyhouse.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class MixedBenchIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3);

    @Test
    void sendsEveryKindOfRequestAndChecksTheAnswers(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("report.json");
        Path merged = directory.resolve("merged.json");

        // A load so short has every kind only by its seed.
        CommandRun.of(
                        "bench mixed --rate 50 --seconds 12 --warm-up 0 --history-every 50 --seed 280 --dir",
                        CLUSTER.directory(),
                        "--json",
                        file)
                .lines();
        CommandRun.of("bench merge", file, "--json", merged).lines();

        JsonNode report = RestJson.read(Files.readAllBytes(file));
        assertThat(report.at("/check/passed").asBoolean()).isTrue();
        assertThat(report.path("kinds").properties())
                .isNotEmpty()
                .allSatisfy(kind -> assertThat(kind.getValue().path("count").asLong())
                        .as(kind.getKey())
                        .isGreaterThan(kind.getValue().path("misses").asLong()));
        assertThat(report.path("reads-checked").asLong()).isGreaterThan(30);
        assertThat(report.at("/usage/cpu-micros").asLong()).isPositive();
        assertThat(RestJson.read(Files.readAllBytes(merged)).path("kinds")).isEqualTo(report.path("kinds"));
    }

    @Test
    void commitsOfManyFilesAreCheckedWhileTheSchemaChanges(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("report.json");
        String wide = "bench wide --writers 3 --columns 10 --changing-columns 20 --seconds 3 --warm-up 0 --dir";

        CommandRun.of(wide, CLUSTER.directory(), "--json", file).lines();

        JsonNode report = RestJson.read(Files.readAllBytes(file));
        assertThat(report.at("/check/passed").asBoolean()).isTrue();
        assertThat(report.at("/kinds/commit-of-many-files/count").asLong()).isGreaterThanOrEqualTo(3);
        assertThat(report.at("/kinds/release/count").asLong()).isPositive();
        assertThat(report.at("/background/new schemas/done").asLong()).isPositive();
    }

    @Test
    void aSteadyRunsLoadsListAThousandSnapshots(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("report.json");
        String mixed =
                "bench mixed --steady --stagger 1 --catalog 0.0001 --engines-together --rate 30 --seconds 8 --warm-up 0 --history-every 50 --seed 1 --dir";
        CommandRun.of(mixed, CLUSTER.directory()).failsWith(1, "--node-config");

        CommandRun.of(
                        mixed,
                        CLUSTER.directory(),
                        "--node-config",
                        CLUSTER.local().nodes().getFirst().dir() + ".properties",
                        "--json",
                        file)
                .lines();

        JsonNode report = RestJson.read(Files.readAllBytes(file));
        assertThat(report.at("/check/passed").asBoolean()).isTrue();
        assertThat(report.at("/load-sizes/snapshots").asLong())
                .isPositive()
                .isEqualTo(1000 * report.at("/load-sizes/loads").asLong());
        assertThat(report.at("/kinds/append-in-a-burst/count").asLong()).isPositive();
        assertThat(report.at("/kinds/append-outside-a-burst/count").asLong()).isZero();
    }

    @Test
    void judgesEachKindBesideHeavyNeighbours(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("report.json");

        CommandRun.of(
                        "bench noisy --rate 20 --seconds 2 --warm-up 0 --history-every 50 --scale 0.01",
                        "--only",
                        "backfills,wide-loads",
                        "--dir",
                        CLUSTER.directory(),
                        "--json",
                        file)
                .lines();

        JsonNode windows = RestJson.read(Files.readAllBytes(file)).path("windows");
        assertThat(windows.findValuesAsText("noise")).containsExactly("quiet", "backfills", "wide-loads", "quiet");
        assertThat(windows).allSatisfy(window -> {
            assertThat(window.at("/kinds/post-of-one-event/count").asInt()).isEqualTo(20);
            assertThat(window.at("/kinds/commit-of-1-file/count").asInt()).isPositive();
        });
        assertThat(windows.at("/1/offenders/answers/backfill: HTTP 200").asInt())
                .isPositive();
        assertThat(windows.at("/2/offenders/answers/wide commit: HTTP 200").asInt())
                .isPositive();
        assertThat(windows.at("/2/offenders/times/load/count").asInt()).isPositive();
    }
}
