package io.tallyhouse.bench;

import com.google.common.collect.ObjectArrays;
import io.tallyhouse.bench.load.ScratchCluster;
import io.tallyhouse.cli.Subcommand;
import io.tallyhouse.cli.local.StartCache;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Makes the {@link StartCache}. It is not part of a build, which it would make a minute longer. */
@Command(
        name = "train",
        description = {
            "Make this installation's nodes start sooner, and reach their full speed sooner.",
            "It runs a cluster of its own, and saves beside the jars what the JVM has learnt. Run it again after an upgrade of Tallyhouse or the JDK."
        })
public final class TrainCommand implements Subcommand {
    /** Three, so that the node also follows and forwards. */
    private static final int NODES = 3;

    @Spec
    CommandSpec spec;

    @Option(names = "--seconds", paramLabel = "S", description = "How long the load lasts (default: ${DEFAULT-VALUE}).")
    int seconds = 40;

    @Option(
            names = "--scratch",
            paramLabel = "D",
            description = "Where the nodes keep their data meanwhile (default: ${DEFAULT-VALUE}).")
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path cache = StartCache.place().orElseThrow(() -> new IOException("start it with the tallyhouse script"));
        if (seconds < 1) {
            throw new IllegalArgumentException("--seconds must be at least 1");
        }
        if (!Files.isWritable(cache.resolveSibling("."))) {
            throw new IOException("cannot write to " + cache.getParent());
        }
        // A JVM cannot both use a cache and make one.
        Files.deleteIfExists(cache);
        spec.commandLine().getErr().println("Training; this takes a minute or two...");
        // Nodes run in their cluster's directory.
        List<String> recording = List.of("-XX:AOTCacheOutput=%p.aot", "-Xms256m", "-XX:-AlwaysPreTouch");
        try (ScratchCluster cluster = ScratchCluster.start(scratch, NODES, Map.of(), recording)) {
            int rate = Math.clamp(Benchmark.CORES * 25L, 50, 500);
            run(new MixedBench(), cluster, rate, seconds, "--history-every=400");
            run(
                    new CommitBench(),
                    cluster,
                    rate,
                    Math.ceilDiv(seconds, 4),
                    "--one-call",
                    "--tables=100",
                    "--tenants=10");
            Path made = stopOne(cluster);
            StartCache.install(made, cache);
        }
        spec.commandLine().getOut().println("Saved " + cache);
        return 0;
    }

    private static void run(Benchmark load, ScratchCluster cluster, int rate, int seconds, String... options)
            throws IOException {
        StringWriter output = new StringWriter();
        String[] common = {"--dir=" + cluster.directory(), "--rate=" + rate, "--warm-up=1", "--seconds=" + seconds};
        int exitCode = new CommandLine(load)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(ObjectArrays.concat(common, options, String.class));
        if (exitCode != 0) {
            throw new IOException("the load failed:\n" + output);
        }
    }

    /** A JVM writes its cache as it exits. */
    private static Path stopOne(ScratchCluster cluster) throws IOException {
        ProcessHandle node = cluster.nodes()
                .process(cluster.nodes().nodes().getFirst().id())
                .orElseThrow(() -> new IOException("a node ended during the training"));
        node.destroy();
        node.onExit().join();
        Path made = cluster.directory().resolve("pid" + node.pid() + ".aot");
        if (!Files.exists(made)) {
            throw new IOException("this JVM made no ahead-of-time cache");
        }
        return made;
    }
}
