package io.tallyhouse.query.engine.sandbox;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;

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
