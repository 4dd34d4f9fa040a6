package io.tallyhouse.node.local;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tallyhouse.cluster.DurableFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** {@code cluster.json}: how to reach a local cluster. */
public record ClusterFile(@JsonProperty("admin-token") String adminToken, List<Entry> nodes) {
    public static final String NAME = "cluster.json";

    private static final ObjectMapper JSON = new ObjectMapper();

    /**
     * @param pid of the node's latest process, which may have ended
     * @param dir the data directory
     */
    public record Entry(
            String id, URI url, @JsonProperty("s3-url") URI s3Url, long pid, String dir) {}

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

    void write(Path directory) throws IOException {
        DurableFiles.replace(
                directory.resolve(NAME), JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
    }

    @Override
    public String toString() {
        return nodes.toString();
    }
}
