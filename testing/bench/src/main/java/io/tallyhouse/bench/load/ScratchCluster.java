package io.tallyhouse.bench.load;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.cli.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A local cluster in a new directory, which is deleted afterwards, also when the user interrupts. */
public final class ScratchCluster implements AutoCloseable {
    private final Path directory;
    private final Thread onInterrupt = new Thread(this::discard);
    private volatile @Nullable LocalCluster nodes;

    private ScratchCluster(Path directory) {
        this.directory = directory;
    }

    /** Puts a stopped cluster's files in the new directory. */
    public interface Template {
        void copyTo(Path directory) throws IOException;
    }

    public static ScratchCluster start(
            Path parent, int nodeCount, Map<String, String> settings, List<String> jvmOptions)
            throws IOException, InterruptedException {
        return start(parent, nodeCount, settings, jvmOptions, _ -> {});
    }

    public static ScratchCluster start(
            Path parent, int nodeCount, Map<String, String> settings, List<String> jvmOptions, Template template)
            throws IOException, InterruptedException {
        ScratchCluster scratch =
                new ScratchCluster(Files.createTempDirectory(Files.createDirectories(parent), "tallyhouse-"));
        Runtime.getRuntime().addShutdownHook(scratch.onInterrupt);
        try {
            template.copyTo(scratch.directory);
            scratch.nodes = LocalCluster.startTemporary(scratch.directory, nodeCount, settings, jvmOptions);
            return scratch;
        } catch (IOException | InterruptedException | RuntimeException failed) {
            scratch.close();
            throw failed;
        }
    }

    public LocalCluster nodes() {
        return Objects.requireNonNull(nodes);
    }

    public Path directory() {
        return directory;
    }

    public List<URI> urls() {
        return nodes().nodes().stream().map(ClusterFile.Entry::url).toList();
    }

    @Override
    public void close() {
        discard();
        Runtime.getRuntime().removeShutdownHook(onInterrupt);
    }

    private synchronized void discard() {
        // Nothing of theirs is kept, so there is nothing to stop gently for. Some may still be starting.
        List<ProcessHandle> started = ProcessHandle.current()
                .children()
                .filter(child -> child.info()
                        .commandLine()
                        .orElse("")
                        .contains(directory.getFileName().toString()))
                .toList();
        started.forEach(ProcessHandle::destroyForcibly);
        started.forEach(child -> child.onExit().join());
        if (!Files.exists(directory)) {
            return;
        }
        try {
            // Closing them reads their configuration.
            if (nodes != null) {
                nodes.close();
            }
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }
}
