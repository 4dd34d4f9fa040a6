package io.tallyhouse.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Preconditions;
import io.tallyhouse.bench.load.Part;
import io.tallyhouse.client.http.RestJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "merge",
        description = "Make one report from those of the generators that shared a load with --part.",
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse bench merge part1.json part2.json part3.json --json whole.json")
final class MergeCommand implements Callable<Integer> {
    private static final List<String> SHARED_FIELDS = List.of("benchmark", "start-at", "workload");

    @Spec
    CommandSpec spec;

    @Parameters(arity = "1..*", paramLabel = "F", description = "Each part's --json report.")
    List<Path> files = new ArrayList<>();

    @Option(names = "--json", paramLabel = "F", description = "Write the full report here.")
    @Nullable
    Path jsonFile;

    @Override
    public Integer call() throws IOException {
        List<JsonNode> parts = new ArrayList<>();
        for (Path file : files) {
            JsonNode report = RestJson.MAPPER.readTree(Files.readAllBytes(file));
            Preconditions.checkArgument(report.has("part"), "%s is not the report of a run with --part", file);
            parts.add(report);
        }
        parts.sort(Comparator.comparingInt(report -> partOf(report).number()));
        checkAreOneRun(parts);
        Benchmark.Report whole = benchmarkOf(parts.getFirst()).merge(parts);
        whole.print(spec.commandLine().getOut());
        if (jsonFile != null) {
            Benchmark.write(parts.getFirst().<ObjectNode>deepCopy().without("part"), whole, jsonFile);
        }
        return whole.passed() ? 0 : 1;
    }

    private static void checkAreOneRun(List<JsonNode> reports) {
        for (String field : SHARED_FIELDS) {
            Preconditions.checkArgument(
                    reports.stream()
                                    .map(report -> report.path(field))
                                    .distinct()
                                    .count()
                            == 1,
                    "these are not parts of one run: they differ in '%s'",
                    field);
        }
        List<Part> found = reports.stream().map(MergeCommand::partOf).toList();
        int of = found.getFirst().of();
        Preconditions.checkArgument(
                found.equals(IntStream.rangeClosed(1, of)
                        .mapToObj(number -> new Part(number, of))
                        .toList()),
                "each part is needed once, but these are %s",
                found);
    }

    private Benchmark benchmarkOf(JsonNode report) {
        String name = report.path("benchmark").asText();
        CommandLine command = spec.parent().subcommands().get(name);
        if (command != null && command.getCommand() instanceof Benchmark benchmark) {
            return benchmark;
        }
        throw new IllegalArgumentException("there is no benchmark called '" + name + "'");
    }

    private static Part partOf(JsonNode report) {
        return RestJson.as(Part.class, report.path("part"));
    }
}
