package io.tallyhouse.bench;

import com.google.common.base.Preconditions;
import java.util.Map;
import org.apache.iceberg.TableProperties;
import picocli.CommandLine.Option;

/** For a run whose timed part starts with compaction, expiry and collection all under way. */
final class SteadyOptions {
    @Option(
            names = "--steady",
            description = "Reach the steady state first, which adds --stagger and --retention to the warm-up.")
    boolean wanted;

    @Option(
            names = "--stagger",
            paramLabel = "S",
            description = "With --steady: seconds over which the tables start (default: 225).")
    int staggerSeconds = 225;

    @Option(
            names = "--retention",
            paramLabel = "S",
            description = "With --steady: seconds that snapshots and request keys last (default: 30).")
    int retentionSeconds = 30;

    /** The first compactions' inputs are collected one retention after the stagger ends. */
    int leadInSeconds() {
        Preconditions.checkArgument(
                staggerSeconds > 0 && retentionSeconds > 0, "the stagger and the retention must be positive");
        return wanted ? staggerSeconds + retentionSeconds : 0;
    }

    Map<String, String> tableProperties() {
        return wanted ? Map.of(TableProperties.MAX_SNAPSHOT_AGE_MS, Long.toString(retentionSeconds * 1000L)) : Map.of();
    }

    /** A snapshot's row lasts as long as its key. */
    Map<String, String> settings() {
        return wanted ? Map.of("request-key.seconds", Integer.toString(retentionSeconds)) : Map.of();
    }

    String shortened(boolean clusterIsNamed) {
        return "snapshots last %d s, not 7 days; request keys %s"
                .formatted(
                        retentionSeconds,
                        clusterIsNamed ? "as the cluster's request-key.seconds says" : "too, not an hour");
    }
}
