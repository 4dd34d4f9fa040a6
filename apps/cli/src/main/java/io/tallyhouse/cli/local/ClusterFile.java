package io.tallyhouse.cli.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tallyhouse.client.http.Trust;
import io.tallyhouse.membership.DurableFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** {@code cluster.json}: how to reach a local cluster. */
public record ClusterFile(
        @JsonProperty("admin-token") String adminToken,

        @JsonProperty("ca-file") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
        String caFile,

        List<Entry> nodes) {
    public static final String NAME = "cluster.json";

    private static final ObjectMapper JSON = new ObjectMapper();

    /**
     * @param pid of the node's latest process, which may have ended
     * @param dir the data directory
     */
    public record Entry(
            String id,
            URI url,
            @JsonProperty("s3-url") URI s3Url,
            @JsonProperty("flight-url") @Nullable URI flightUrl,
            @JsonProperty("postgres-url") @Nullable URI postgresUrl,
            long pid,
            String dir) {}

    public ClusterFile {
        nodes = List.copyOf(nodes);
    }

    public static ClusterFile read(Path directory) throws IOException {
        Path file = directory.resolve(NAME);
        if (!Files.exists(file)) {
            throw new IOException("there is no cluster in %s; `tallyhouse up --dir` starts one".formatted(directory));
        }
        try {
            return JSON.readValue(file.toFile(), ClusterFile.class);
        } catch (JacksonException damaged) {
            throw new IOException(file + " is damaged; `tallyhouse up` writes it again", damaged);
        }
    }

    /** What a client needs for a cluster with TLS. */
    public SSLContext trust() throws IOException {
        return Trust.of(Optional.ofNullable(caFile).map(Path::of));
    }

    void write(Path directory) throws IOException {
        DurableFiles.replace(
                directory.resolve(NAME), JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
    }

    @Override
    public String toString() {
        return nodes.toString();
    }
}
