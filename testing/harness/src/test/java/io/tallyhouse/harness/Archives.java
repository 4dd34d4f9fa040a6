package io.tallyhouse.harness;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Data directories in zip files. */
public final class Archives {
    private Archives() {}

    public static List<Path> in(Path directory) throws IOException {
        try (Stream<Path> archives = Files.list(directory)) {
            return archives.sorted().toList();
        }
    }

    public static void pack(Path disk, Path archive) throws IOException {
        Files.createDirectories(archive.getParent());
        Files.deleteIfExists(archive);
        try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
            copy(disk, zip.getPath("/"));
        }
    }

    /** Gives the node this disk, on a machine that has rebooted. */
    public static void unpack(Path archive, TestNode node) throws IOException {
        node.powerOff();
        node.wipeDisk();
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            copy(zip.getPath("/"), node.disk());
        }
    }

    /** RocksDB's notes about the machine that it ran on are left out. */
    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> tree = Files.walk(from)) {
            for (Path path : tree.toList()) {
                Path target = to.resolve(from.relativize(path).toString());
                if (Files.isDirectory(path)) {
                    Files.createDirectories(target);
                } else if (!path.getFileName().toString().matches("(LOG|OPTIONS).*")) {
                    Files.copy(path, target);
                }
            }
        }
    }
}
