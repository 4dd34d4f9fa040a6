package io.tallyhouse.bench;

import com.google.common.base.Preconditions;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.scale.BulkDelete;
import io.tallyhouse.bench.scale.CatalogPeer;
import io.tallyhouse.bench.scale.Growth;
import io.tallyhouse.bench.scale.LargestTable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "largest",
        sortOptions = false,
        description = {
            "Seed one table of 10 million files and 1 million snapshots, and time its commits beside a new table's.",
            "The two tables share --rate (default: 400). A given cluster needs --node-config."
        },
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse bench largest --factor 0.1 --delete --json largest.json")
final class LargestBench extends Benchmark {
    private static final int RATE = 400;

    @Option(names = "--factor", paramLabel = "X", description = "Seed this many times full size (default: 1).")
    double factor = 1;

    @Option(names = "--delete", description = "Afterwards, time a DELETE of its older days, and then a TRUNCATE.")
    boolean delete;

    @Option(
            names = "--node-config",
            paramLabel = "F",
            description = "For a given cluster: any node's configuration, since seeding joins it as a peer.")
    @Nullable
    Path nodeConfig;

    @Mixin
    LoadOptions load;

    record LargestReport(LargestTable largestTable, List<BulkDelete> deletes) implements Report {
        @Override
        public boolean passed() {
            return largestTable.passed() && deletes.stream().allMatch(BulkDelete::passed);
        }

        @Override
        public void print(PrintWriter out) {
            largestTable.print(out);
            deletes.forEach(out::println);
        }
    }

    @Override
    Workload workload() {
        Preconditions.checkArgument(
                given.isNamed() == (nodeConfig != null), "a given cluster and --node-config go together");
        Preconditions.checkArgument(factor > 0, "the factor must be positive");
        Preconditions.checkArgument(
                !delete || factor >= BulkDelete.LEAST_FACTOR, "--delete needs a factor of %s", BulkDelete.LEAST_FACTOR);
        return load.oneFileEach(load.rateOr(RATE), load.secondsOr(30), 2);
    }

    @Override
    Report run(Target target, Workload workload) throws InterruptedException {
        try (CatalogPeer peer = CatalogPeer.join(target, nodeConfig, scratch)) {
            LargestTable largest =
                    LargestTable.measure(target, new Growth(target, peer, 1), workload, workload.rate(), factor);
            return new LargestReport(
                    largest,
                    delete ? BulkDelete.empty(target.signIn(target.credentials().getFirst()), largest) : List.of());
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }
}
