package io.tallyhouse.cli;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.cli.local.LocalCluster;
import io.tallyhouse.client.http.Trust;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** Where the cluster is, and the operator's token for it. Secrets are never arguments, which other users can see. */
public final class ClusterOptions {
    @Option(
            names = "--dir",
            scope = ScopeType.INHERIT,
            paramLabel = "D",
            description = "A local cluster's directory, as given to `up`. Or set TALLYHOUSE_DIR.")
    @Nullable
    Path directory;

    @Option(
            names = "--url",
            scope = ScopeType.INHERIT,
            split = ",",
            paramLabel = "URL",
            description = "The nodes of any cluster, with commas between. Or set TALLYHOUSE_URL.")
    List<URI> urls = new ArrayList<>();

    @Option(
            names = "--admin-token-file",
            scope = ScopeType.INHERIT,
            paramLabel = "F",
            description = "For an operator's commands without --dir. Or set TALLYHOUSE_ADMIN_TOKEN.")
    @Nullable
    Path adminTokenFile;

    @Option(
            names = "--ca-file",
            scope = ScopeType.INHERIT,
            paramLabel = "F",
            description = "Trust only the authorities in this PEM file. Or set TALLYHOUSE_CA_FILE.")
    @Nullable
    Path caFile;

    /** Whether the arguments themselves name a cluster. */
    public boolean isGiven() {
        return directory != null || !urls.isEmpty();
    }

    /** Whether the arguments or the environment do. */
    public boolean isNamed() {
        return isGiven() || variable("DIR").isPresent() || variable("URL").isPresent();
    }

    public List<URI> urls() throws IOException {
        if (!urls.isEmpty()) {
            return urls;
        }
        Optional<Path> local = directory();
        if (local.isPresent()) {
            return LocalCluster.running(local.get()).nodes().stream()
                    .map(ClusterFile.Entry::url)
                    .toList();
        }
        String listed =
                variable("URL").orElseThrow(() -> Failure.INVALID.because("name a cluster with --dir or --url"));
        return Splitter.on(',')
                .trimResults()
                .splitToStream(listed)
                .map(URI::create)
                .toList();
    }

    public String adminToken() throws IOException {
        if (adminTokenFile != null) {
            return Files.readString(adminTokenFile).strip();
        }
        Optional<Path> local = directory();
        if (local.isPresent()) {
            return ClusterFile.read(local.get()).adminToken();
        }
        return variable("ADMIN_TOKEN")
                .orElseThrow(() -> Failure.INVALID.because(
                        "give the admin token with --admin-token-file or TALLYHOUSE_ADMIN_TOKEN"));
    }

    public SSLContext trust() throws IOException {
        Optional<Path> local = directory();
        return caFile == null && local.isPresent()
                ? ClusterFile.read(local.get()).trust()
                : Trust.of(
                        Optional.ofNullable(caFile).or(() -> variable("CA_FILE").map(Path::of)));
    }

    /** The environment counts only when the arguments name no cluster, so one's secrets never go to another. */
    public Optional<Path> directory() {
        return isGiven() ? Optional.ofNullable(directory) : variable("DIR").map(Path::of);
    }

    static Optional<String> variable(String name) {
        return Optional.ofNullable(Strings.emptyToNull(System.getenv("TALLYHOUSE_" + name)));
    }
}
