package io.tallyhouse.bench;

import com.google.common.base.Preconditions;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.scale.CatalogPeer;
import io.tallyhouse.bench.scale.Census;
import io.tallyhouse.bench.scale.Growth;
import io.tallyhouse.bench.scale.RetainedHistory;
import io.tallyhouse.bench.scale.SavedCatalog;
import io.tallyhouse.bench.scale.Size;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The state in which a run finds the cluster: how large the catalog is, and whether maintenance is under way. */
final class SteadyOptions {
    static final int SHORT_RETENTION_SECONDS = 30;
    static final int STAGGER_SECONDS = 16;

    private static final int LONGEST_STAGGER_SECONDS = 3600;

    @Option(
            names = "--steady",
            description =
                    "Seed the steady state first: 1,000 snapshots in each table, and files at every stage of compaction and collection.")
    boolean wanted;

    @Option(
            names = "--stagger",
            paramLabel = "S",
            description = "With --steady: the least time over which tables get their uncompacted files (default: 16).")
    int staggerSeconds = STAGGER_SECONDS;

    @Option(
            names = "--retention",
            paramLabel = "S",
            description =
                    "With --steady: seed no snapshots, but expire them after this long, which is added to the warm-up.")
    @Nullable
    Integer retentionSeconds;

    @Option(
            names = "--catalog",
            paramLabel = "X",
            description = "First grow the catalog by this many times full size, as `bench scale` does.")
    double catalogFactor;

    @Option(
            names = "--catalog-cache",
            paramLabel = "D",
            description =
                    "With --steady and --catalog: seed once into this new directory, and start later runs from a copy.")
    @Nullable
    Path catalogCache;

    @Option(
            names = "--node-config",
            paramLabel = "F",
            description = "For a given cluster: any node's configuration, since seeding joins it as a peer.")
    @Nullable
    Path nodeConfig;

    /** Call before the other methods. */
    void resolve(boolean clusterIsNamed) {
        boolean canJoin = !clusterIsNamed || nodeConfig != null;
        Preconditions.checkArgument(clusterIsNamed || nodeConfig == null, "--node-config is for a given cluster");
        Preconditions.checkArgument(
                staggerSeconds > 0 && (retentionSeconds == null || retentionSeconds > 0),
                "the stagger and the retention must be positive");
        Preconditions.checkArgument(staggerSeconds <= LONGEST_STAGGER_SECONDS, "the stagger can be an hour at most");
        if (catalogFactor != 0) {
            var _ = Size.times(catalogFactor);
            Preconditions.checkArgument(canJoin, "--catalog needs --node-config on a given cluster");
        }
        Preconditions.checkArgument(
                catalogCache == null || (wanted && catalogFactor != 0 && !clusterIsNamed),
                "--catalog-cache needs --steady and --catalog, on a benchmark's own cluster");
        if (!canJoin && retentionSeconds == null) {
            retentionSeconds = SHORT_RETENTION_SECONDS;
        }
    }

    /** 0 if the steady state is not wanted. */
    int staggerSeconds() {
        return wanted ? staggerSeconds : 0;
    }

    /** Without seeded snapshots, nothing is collected until the first ones are old enough. */
    int leadInSeconds() {
        return wanted && retentionSeconds != null ? retentionSeconds : 0;
    }

    Map<String, String> tableProperties() {
        return wanted && retentionSeconds != null
                ? Map.of(TableProperties.MAX_SNAPSHOT_AGE_MS, Long.toString(retentionSeconds * 1000L))
                : Map.of();
    }

    /** An expired snapshot's row lasts as long as its key, so with an hour's keys a run would delete none. */
    Map<String, String> settings() {
        return wanted ? withKeysOf(keySeconds()) : Map.of();
    }

    static Map<String, String> withKeysOf(int seconds) {
        return Map.of("request-key.seconds", Integer.toString(seconds));
    }

    Optional<SavedCatalog> savedCatalog(int nodes) {
        return Optional.ofNullable(catalogCache)
                .map(directory -> new SavedCatalog(directory, nodes, Size.times(catalogFactor)));
    }

    /** Takes each plan with its new tables. */
    void seed(Target target, Path scratch, Map<Plan, Fleet> busy) throws InterruptedException {
        boolean seedsSnapshots = wanted && retentionSeconds == null;
        if (catalogFactor == 0 && !seedsSnapshots) {
            return;
        }
        try (CatalogPeer peer = CatalogPeer.join(target, nodeConfig, scratch)) {
            if (catalogCache != null) {
                Census.require(target, Size.times(catalogFactor));
            } else if (catalogFactor != 0) {
                Growth.seed(target, peer, Size.times(catalogFactor));
            }
            if (seedsSnapshots) {
                busy.forEach((plan, fleet) -> RetainedHistory.seed(target, peer, fleet, plan));
            }
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }

    String shortened(boolean clusterIsNamed) {
        return "%s; request keys %s"
                .formatted(
                        retentionSeconds == null
                                ? "each table starts with 1,000 snapshots"
                                : "snapshots last " + retentionSeconds + " s, not 7 days",
                        clusterIsNamed
                                ? "as the cluster's request-key.seconds says"
                                : "last " + keySeconds() + " s, not an hour");
    }

    /** To follow the rest of a run's description. */
    String catalog() {
        return catalogFactor == 0 ? "" : "; in a catalog of " + catalogFactor + " times full size";
    }

    private int keySeconds() {
        return Objects.requireNonNullElse(retentionSeconds, SHORT_RETENTION_SECONDS);
    }
}
