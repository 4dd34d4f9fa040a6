package io.tallyhouse.cli;

import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.cli.local.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "up",
        description = "Start a cluster on this machine, or those of its nodes that are down.",
        sortOptions = false,
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse up --dir /tmp/warehouse --port 8100 --set pin.max-seconds=60")
final class UpCommand implements Subcommand {
    @Spec
    CommandSpec spec;

    @Mixin
    LocalDirectory directory;

    @Option(names = "--nodes", paramLabel = "N", description = "The size of a new cluster (default: 3).")
    Optional<Integer> nodes = Optional.empty();

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "Use ports P to P+99 (default: those used last time, or the first free range from 8100).")
    Optional<Integer> port = Optional.empty();

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "A setting for all nodes. It is remembered, and reaches each node when that next starts.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--roll",
            arity = "0..*",
            paramLabel = "NODE",
            description = "Then restart these nodes, or all, on this build, one at a time while the cluster serves.")
    @Nullable
    List<String> rolled;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        if (rolled != null) {
            LocalCluster.checkRollable(directory.path(), rolled);
        }
        ClusterFile cluster = LocalCluster.startDetached(directory.path(), nodes, port, settings);
        if (rolled != null) {
            cluster = LocalCluster.rollDetached(directory.path(), rolled, node -> out.println("Restarting " + node));
        }
        for (ClusterFile.Entry node : cluster.nodes()) {
            out.printf("%s  catalog %s  store %s  pid %d%n", node.id(), node.url(), node.s3Url(), node.pid());
        }
        out.printf(
                "Each catalog address opens the console. The admin token is in %s%n",
                directory.path().resolve(ClusterFile.NAME));
        return 0;
    }
}
