package io.tallyhouse.bench;

import io.tallyhouse.cli.Subcommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "bench",
        description = "Run a benchmark, on a cluster of its own or on a given one.",
        subcommands = {
            CommitBench.class,
            MixedBench.class,
            WideBench.class,
            NoisyBench.class,
            OverloadBench.class,
            FaultsBench.class,
            IncidentBench.class,
            GrowthBench.class,
            ScaleBench.class,
            LargestBench.class,
            FlatBench.class,
            SteadyBench.class,
            CleanupBench.class,
            IngestBench.class,
            InvoiceBench.class,
            QueryBench.class,
            LoadBench.class,
            IcebergBench.class,
            PostgresBench.class,
            MergeCommand.class
        },
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse bench commit --json commit.json")
public final class BenchCommand implements Subcommand {
    @Spec
    CommandSpec spec;

    @Override
    public Integer call() {
        throw new ParameterException(spec.commandLine(), "Missing the name of a benchmark");
    }
}
