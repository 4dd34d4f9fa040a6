package io.tallyhouse.bench;

import io.tallyhouse.bench.compare.ComparedSide;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.scale.CatalogPeer;
import io.tallyhouse.bench.scale.Census;
import io.tallyhouse.bench.scale.Growth;
import io.tallyhouse.bench.scale.PageCache;
import io.tallyhouse.bench.scale.SavedCatalog;
import io.tallyhouse.bench.scale.Size;
import io.tallyhouse.store.format.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "flat",
        sortOptions = false,
        description = {
            "Time the same whole writes in the steady state on an empty cluster and on one with a full-size catalog, alternately.",
            "By default each turn has 4,000 writes/s to 1,000 tables (less under 27 cores), for 60 s."
        },
        footerHeading = "%nExamples:%n",
        footer = {
            "  tallyhouse bench flat --catalog 0.1",
            "  tallyhouse bench flat --catalog-cache /tmp/full-catalog --seconds 200 --json flat.json"
        })
final class FlatBench extends Benchmark {
    @Option(
            names = "--catalog",
            paramLabel = "X",
            description = "The full cluster has this many times full size (default: 1).")
    double factor = 1;

    @Option(
            names = "--catalog-cache",
            paramLabel = "D",
            description = "Seed once into this new directory, and start later runs from a copy.")
    @Nullable
    Path catalogCache;

    @Mixin
    TurnOptions turns = new TurnOptions();

    @Override
    Workload workload() {
        var _ = Size.times(factor);
        return turns.workload(given.isNamed());
    }

    @Override
    Map<String, String> defaultSettings() {
        return TurnOptions.settings();
    }

    @Override
    Report run(Target empty, Workload workload) throws InterruptedException {
        Size size = Size.times(factor);
        Plan plan = TurnOptions.firstPlan(workload);
        try (Target full = startCluster(
                Optional.ofNullable(catalogCache).map(directory -> new SavedCatalog(directory, nodes, size)))) {
            if (catalogCache == null) {
                try (CatalogPeer peer = CatalogPeer.joinOwn(full)) {
                    Growth.seed(full, peer, size);
                }
                full.adopt(full.credentials());
            } else {
                Census.require(full, size);
            }
            PageCache.evictRows(full.ownCluster());
            ComparedSide ofFull = turns.side("full", full, plan);
            return turns.alternate(turns.side("empty", empty, plan), ofFull, plan, empty);
        } catch (IOException failed) {
            throw new UncheckedIOException(failed.getMessage(), failed);
        }
    }
}
