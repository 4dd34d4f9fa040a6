package io.tallyhouse.query.engine.sandbox;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** What a child occupies. Its files come and go, and it may end, while they are measured. */
public final class ChildUsage {
    /** Even an empty file takes an inode. */
    private static final long LEAST_FILE_BYTES = 4096;

    private ChildUsage() {}

    public static void delete(Path directory) {
        try {
            if (Files.exists(directory)) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException problem) {
            throw new UncheckedIOException("cannot delete " + directory, problem);
        }
    }

    static long residentBytes(Process process) {
        try {
            return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
                    .filter(line -> line.startsWith("RssAnon:") || line.startsWith("RssShmem:"))
                    .mapToLong(kibibytes -> Long.parseLong(kibibytes.replaceAll("\\D", "")) << 10)
                    .sum();
        } catch (IOException ended) {
            return 0;
        }
    }

    /** The names of the files that it has open. Empty if the system does not say. */
    static Optional<Set<Path>> openFiles(Process process) {
        File[] descriptors = new File("/proc/" + process.pid() + "/fd").listFiles();
        if (descriptors == null) {
            return Optional.empty();
        }
        Set<Path> names = new HashSet<>();
        for (File descriptor : descriptors) {
            try {
                names.add(Files.readSymbolicLink(descriptor.toPath()).getFileName());
            } catch (NoSuchFileException closed) {
                // It has been closed since it was listed.
            } catch (IOException unknown) {
                return Optional.empty();
            }
        }
        return Optional.of(names);
    }

    static Duration cpu(Process process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO);
    }

    static long diskBytes(Path path) {
        File[] children = path.toFile().listFiles();
        return children == null
                ? Math.max(LEAST_FILE_BYTES, path.toFile().length())
                : Arrays.stream(children)
                        .mapToLong(child -> diskBytes(child.toPath()))
                        .sum();
    }
}
