package io.tallyhouse.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;

/** The JDK's ahead-of-time cache of a node's classes and profiles: journal/design/fresh-nodes.md. */
public final class StartCache {
    private StartCache() {}

    /** The launcher names one for each build and JDK, whether or not it has been made. */
    public static Optional<Path> place() {
        return Optional.ofNullable(System.getProperty("tallyhouse.start-cache")).map(Path::of);
    }

    /** No node sees half of it, and one that runs as another user can read it. */
    public static void install(Path made, Path place) throws IOException {
        Path partial = place.resolveSibling(place.getFileName() + ".partial");
        Files.move(made, partial, StandardCopyOption.REPLACE_EXISTING);
        Files.setPosixFilePermissions(partial, PosixFilePermissions.fromString("rw-r--r--"));
        Files.move(partial, place, StandardCopyOption.ATOMIC_MOVE);
    }

    static List<String> jvmOptions() {
        return place().filter(Files::isReadable).map(cache -> "-XX:AOTCache=" + cache).stream()
                .toList();
    }
}
