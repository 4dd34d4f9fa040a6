package io.tallyhouse.bench;

import com.google.common.base.Preconditions;
import io.tallyhouse.bench.compare.PostgresSide;
import io.tallyhouse.bench.iceberg.Children;
import io.tallyhouse.bench.iceberg.Postgres;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.store.format.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "postgres",
        sortOptions = false,
        description = {
            "Time the same whole writes on PostgreSQL with a quorum of standbys and on Tallyhouse in the steady state, alternately.",
            "By default each turn has 4,000 writes/s to 1,000 tables (less under 27 cores), for 60 s. PostgreSQL's server must be installed."
        },
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse bench postgres --one-call --json postgres.json")
final class PostgresBench extends Benchmark {
    @Option(names = "--postgres", paramLabel = "D", description = "The directory with initdb and postgres.")
    @Nullable
    Path postgresPrograms;

    @Option(names = "--connections", paramLabel = "N", description = "To PostgreSQL's primary (default: 64).")
    int connections = 64;

    @Mixin
    TurnOptions turns = new TurnOptions();

    @Override
    Workload workload() {
        Preconditions.checkArgument(connections > 0, "--connections must be positive");
        Postgres.find(postgresPrograms);
        return turns.workload(given.isNamed());
    }

    @Override
    Map<String, String> defaultSettings() {
        return TurnOptions.settings();
    }

    @Override
    Report run(Target target, Workload workload) throws InterruptedException {
        Plan plan = TurnOptions.firstPlan(workload);
        Postgres postgres = Postgres.find(postgresPrograms);
        try (Children children = new Children(scratch);
                PostgresSide peer = new PostgresSide(
                        children, postgres.startQuorum(children, connections), connections, workload.tables())) {
            target.progress().println("Started three of " + postgres.version(children));
            return turns.alternate(peer, turns.side("tallyhouse", target, plan), plan, target);
        } catch (IOException failed) {
            throw new UncheckedIOException(failed.getMessage(), failed);
        } catch (SQLException failed) {
            throw new IllegalStateException("PostgreSQL failed: " + failed.getMessage(), failed);
        }
    }
}
