package io.tallyhouse.server;

import io.tallyhouse.membership.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The word that a node may found a cluster. It is a file in the data directory, so it cannot outlive a lost disk. */
public final class NewCluster {
    private static final String FILE = "new-cluster";

    private NewCluster() {}

    public static void askFor(Path directory) throws IOException {
        DataDirectory.create(directory);
        DurableFiles.replace(directory.resolve(FILE), new byte[0]);
    }

    static boolean isAskedFor(Path directory) {
        return Files.exists(directory.resolve(FILE));
    }

    static void withdraw(Path directory) throws IOException {
        Files.deleteIfExists(directory.resolve(FILE));
    }
}
