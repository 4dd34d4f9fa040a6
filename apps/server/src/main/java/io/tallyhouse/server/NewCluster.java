package io.tallyhouse.server;

import io.tallyhouse.membership.DurableFiles;
import io.tallyhouse.membership.Role;
import io.tallyhouse.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The word that a node may found a cluster. It is a file in the data directory, so it cannot outlive a lost disk. */
public final class NewCluster {
    private static final String FILE = "new-cluster";
    private static final int REPLICATED_SIZE = 3;

    private NewCluster() {}

    public static void askFor(Path directory) throws IOException {
        DataDirectory.create(directory);
        DurableFiles.replace(directory.resolve(FILE), new byte[0]);
    }

    /** A file that lists a whole replicated cluster asks for one too, by naming a directory that has yet to be made. */
    static void askIfConfigured(NodeConfig config) throws IOException {
        long catalogNodes = config.members().stream()
                .filter(node -> node.roles().contains(Role.CATALOG))
                .count();
        if (catalogNodes >= REPLICATED_SIZE && Files.notExists(config.directory())) {
            askFor(config.directory());
        }
    }

    static boolean isAskedFor(Path directory) {
        return Files.exists(directory.resolve(FILE));
    }

    static void withdraw(Path directory) throws IOException {
        Files.deleteIfExists(directory.resolve(FILE));
    }
}
