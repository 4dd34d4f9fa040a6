package io.tallyhouse.cli;

import io.tallyhouse.client.Admin;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.http.Timeouts;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** A command's way to its cluster. */
public final class ClusterConnection {
    @Mixin
    public ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--timeout",
            scope = ScopeType.INHERIT,
            paramLabel = "SECONDS",
            description = "How long each request keeps trying (default: 30).")
    int timeoutSeconds = (int) Timeouts.DEFAULT.total().toSeconds();

    public Tallyhouse open() throws IOException {
        return open(cluster.urls());
    }

    public Tallyhouse open(List<URI> urls) throws IOException {
        return Tallyhouse.connect(
                urls, new Timeouts(Timeouts.DEFAULT.failover(), Duration.ofSeconds(timeoutSeconds)), cluster.trust());
    }

    public void asAdmin(Action<Admin> action) throws IOException, InterruptedException {
        try (Tallyhouse house = open()) {
            action.run(house.admin(cluster.adminToken()));
        }
    }
}
