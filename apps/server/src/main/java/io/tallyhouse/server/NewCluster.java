package io.tallyhouse.server;

import io.tallyhouse.membership.DurableFiles;
import io.tallyhouse.membership.Role;
import io.tallyhouse.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** The word that a node may found a cluster. It is a file in the data directory, so it cannot outlive a lost disk. */
public final class NewCluster {
    private static final String FILE = "new-cluster";
    private static final int REPLICATED_SIZE = 3;
    private static final Path KERNEL_STATISTICS = Path.of("/proc/stat");
    private static final String BOOT_TIME = "btime ";

    private NewCluster() {}

    public static void askFor(Path directory) throws IOException {
        DataDirectory.create(directory);
        DurableFiles.replace(directory.resolve(FILE), new byte[0]);
    }

    /** A new file that lists a whole replicated cluster asks for one too, once, if its directory is yet to be made. */
    static void askIfConfigured(NodeConfig config) throws IOException {
        long catalogNodes = config.members().stream()
                .filter(node -> node.roles().contains(Role.CATALOG))
                .count();
        if (claimFirstStart(config)
                && catalogNodes >= REPLICATED_SIZE
                && Files.notExists(config.directory())
                && wasWrittenSinceBoot(config.file())) {
            askFor(config.directory());
        }
    }

    /** The machine's memory shows that the node has not run since the boot. With an older file, it may have before. */
    private static boolean wasWrittenSinceBoot(Path file) throws IOException {
        long written = Files.getLastModifiedTime(file).to(TimeUnit.SECONDS);
        return Files.isReadable(KERNEL_STATISTICS)
                && Files.readAllLines(KERNEL_STATISTICS).stream()
                        .filter(line -> line.startsWith(BOOT_TIME))
                        .anyMatch(line -> Long.parseLong(line.substring(BOOT_TIME.length())) <= written);
    }

    /** A start that cannot be recorded does not count as the first, or every start would. */
    private static boolean claimFirstStart(NodeConfig config) throws IOException {
        if (!Files.notExists(config.startMarker())) {
            return false;
        }
        try {
            DurableFiles.replace(config.startMarker(), new byte[0]);
        } catch (IOException readOnly) {
            return false;
        }
        return !new LatestDirectory(config.secret(), config.self().id()).isRecorded();
    }

    static boolean isAskedFor(Path directory) {
        return Files.exists(directory.resolve(FILE));
    }

    static void withdraw(Path directory) throws IOException {
        Files.deleteIfExists(directory.resolve(FILE));
    }
}
