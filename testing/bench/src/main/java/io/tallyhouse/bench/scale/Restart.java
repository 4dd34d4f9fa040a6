package io.tallyhouse.bench.scale;

import com.google.common.base.Stopwatch;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.cli.local.LocalCluster;
import java.io.IOException;
import java.util.Locale;

/** From a crash with unflushed rows until the node answers, and every one of its replicas has caught up. */
public record Restart(double seconds) {
    public static Restart measure(Target target) throws IOException, InterruptedException {
        LocalCluster cluster = target.ownCluster();
        ClusterFile.Entry node = cluster.nodes().getLast();
        ProcessHandle process = cluster.process(node.id()).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
        Stopwatch down = Stopwatch.createStarted();
        cluster.up();
        return new Restart(down.elapsed().toMillis() / 1e3);
    }

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "%.1f s from kill -9 until it serves and has caught up", seconds);
    }
}
