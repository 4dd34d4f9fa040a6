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

class ScaleBenchIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1);

    @Test
    void aGivenClusterIsTimedWhileEmptyAndCanBeLeftSeeded(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("report.json");
        String config = CLUSTER.local().nodes().getFirst().dir() + ".properties";
        String scale = "bench scale --factor 0.0001 --rehearsals 0 --rate 50 --seconds 1 --warm-up 0 --tables 4 --dir";
        CommandRun.of(scale, CLUSTER.directory()).failsWith(1, "--node-config");

        assertThat(CommandRun.of(scale, CLUSTER.directory(), "--node-config", config)
                        .lines())
                .anyMatch(line -> line.contains("not tried on a given cluster"));
        CommandRun.of(scale, CLUSTER.directory(), "--node-config", config, "--seed-only", "--json", file)
                .lines();

        assertThat(RestJson.read(Files.readAllBytes(file))
                        .at("/census/snapshots")
                        .asLong())
                .isGreaterThanOrEqualTo(2_000);
        assertThat(CLUSTER.admin().tenants().filter(tenant -> !tenant.state().equals("deleting")))
                .hasSize(1);
        CommandRun.of(scale, CLUSTER.directory(), "--node-config", config).failsWith(1, "must start empty");
    }

    @Test
    void aSavedCatalogIsSeededOnceAndEachRunStartsFromIt(@TempDir Path directory) {
        String commit =
                "bench commit --nodes 1 --steady --stagger 1 --rate 20 --seconds 1 --warm-up 0 --tables 4 --catalog-cache";
        Path cache = directory.resolve("cache");
        CommandRun.of(commit, directory, "--catalog", 0.0001).failsWith(1, "holds no saved catalog");
        CommandRun.of(commit, cache, "--catalog", 0.0001).lines();

        String flat =
                "bench flat --nodes 1 --rounds 1 --rehearsals 0 --rate 20 --seconds 1 --warm-up 0 --tables 4 --catalog-cache";
        CommandRun second = CommandRun.of(flat, cache, "--catalog", 0.0001);

        assertThat(second.lines()).anyMatch(line -> line.contains("full over empty"));
        assertThat(second.err()).contains("100 dropped").doesNotContain("Creating and dropping");
        CommandRun.of(commit, cache, "--catalog", 0.0002).failsWith(1, "holds another catalog");
    }

    @Test
    void theCatalogGrowsAsSeededAndEveryRunIsChecked(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("report.json");

        CommandRun.of(
                        "bench scale --factor 0.0002 --largest-table --rehearsals 0 --rate 50 --seconds 2 --warm-up 0",
                        "--tables",
                        "10",
                        "--scratch",
                        directory,
                        "--json",
                        file)
                .lines();

        JsonNode report = RestJson.read(Files.readAllBytes(file));
        JsonNode empty = report.at("/stages/0");
        JsonNode grown = report.at("/stages/1");
        long firstRun = empty.at("/check/acknowledged").asLong();
        assertThat(report.at("/passed").asBoolean()).isTrue();
        // One more is the table that the reads list.
        assertThat(empty.at("/census/tables").asLong()).isEqualTo(10 + 1);
        assertThat(grown.at("/census/tables").asLong()).isEqualTo(10 + 1 + 60);
        assertThat(grown.at("/census/dropped-tables").asLong()).isEqualTo(200);
        assertThat(grown.at("/census/snapshots").asLong()).isGreaterThanOrEqualTo(4_000 + firstRun);
        assertThat(grown.at("/check/acknowledged").asLong()).isPositive();
        assertThat(grown.at("/resident-bytes/2").asLong()).isPositive();
        assertThat(report.at("/idle-tables/first-commit/count").asLong()).isPositive();
        assertThat(report.at("/largest-table/listed-files").asLong()).isEqualTo(2_000);
    }
}
