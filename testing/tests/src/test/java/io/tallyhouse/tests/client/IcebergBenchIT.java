package io.tallyhouse.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.http.RestJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IcebergBenchIT {
    @Test
    void everyContestantCommitsAndIsChecked(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("report.json");

        CommandRun run = CommandRun.of("bench iceberg --writers 2 --snapshots 5 --warm-up 0 --seconds 3 --json", file);

        assumeFalse(run.err().contains("apt install postgresql"), "PostgreSQL is not installed");
        assertThat(run.lines()).hasSize(4);
        JsonNode rounds = RestJson.read(Files.readAllBytes(file)).get("rounds");
        assertThat(rounds).hasSize(3).allSatisfy(round -> {
            assertThat(round.at("/check/acknowledged").asLong()).isPositive();
            assertThat(round.at("/result/commit/misses").asLong()).isZero();
            assertThat(round.get("snapshots-at-end").asInt()).isEqualTo(5);
        });
    }

    @Test
    void aQuorumOfPostgresTakesTheSameWritesInTurn(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("report.json");

        CommandRun run = CommandRun.of(
                "bench postgres --nodes 1 --connections 4 --rounds 2 --rehearsals 0 --rate 20 --seconds 1 --warm-up 0 --json",
                file);

        assumeFalse(run.err().contains("apt install postgresql"), "PostgreSQL is not installed");
        assertThat(run.lines()).anyMatch(line -> line.contains("tallyhouse over postgres"));
        JsonNode turns = RestJson.read(Files.readAllBytes(file)).get("turns");
        assertThat(turns.findValuesAsText("side")).containsExactly("postgres", "tallyhouse", "postgres", "tallyhouse");
        assertThat(turns.findValuesAsText("count"))
                .containsOnly(turns.at("/0/check/acknowledged").asText());
    }

    @Test
    void aMissingPostgresIsExplained(@TempDir Path empty) {
        CommandRun run = CommandRun.of("bench iceberg --postgres", empty);

        assertThat(run.exitCode()).isNotZero();
        assertThat(run.err()).contains("apt install postgresql").doesNotContain("Starting", "\tat ");
    }
}
