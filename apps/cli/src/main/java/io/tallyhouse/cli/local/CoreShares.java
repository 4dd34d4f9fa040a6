package io.tallyhouse.cli.local;

import com.google.common.base.Joiner;
import io.tallyhouse.runtime.AllowedCores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Gives each node of a machine its own cores, so that one's long work cannot delay another's commits: journal/design/priorities.md. */
final class CoreShares {
    /** With fewer, a node would lose more by not being able to borrow its neighbours'. */
    private static final int FEWEST_OWN_CORES = 4;

    private static final Path TASKSET = Path.of("/usr/bin/taskset");

    private CoreShares() {}

    /** What to put before a node's command. Under a quota of CPU time, no core is ours to give. */
    static List<String> prefix(int node, int nodes) throws IOException {
        if (!Files.isExecutable(TASKSET)) {
            return List.of();
        }
        List<Integer> cores = AllowedCores.read().numbers();
        List<Integer> share = share(cores, node, nodes);
        return share.equals(cores) || cores.size() != Runtime.getRuntime().availableProcessors()
                ? List.of()
                : List.of(TASKSET.toString(), "-c", Joiner.on(',').join(share));
    }

    /** All the nodes share the cores that are left over. */
    static List<Integer> share(List<Integer> cores, int node, int nodes) {
        int own = cores.size() / nodes;
        if (own < FEWEST_OWN_CORES) {
            return cores;
        }
        List<Integer> share = new ArrayList<>(cores.subList(node * own, (node + 1) * own));
        share.addAll(cores.subList(nodes * own, cores.size()));
        return share;
    }
}
