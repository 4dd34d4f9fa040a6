package io.tallyhouse.tests.releases;

import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.replication.log.SharedLog;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.platform.SystemPlatform;
import io.tallyhouse.runtime.Settings;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Data directories and backups in zip files. */
public final class Archives {
    private Archives() {}

    public static List<Path> in(Path directory) throws IOException {
        try (Stream<Path> archives = Files.list(directory)) {
            return archives.sorted().toList();
        }
    }

    public static void pack(Path disk, Path archive) throws IOException {
        forgetFileIdentity(disk.resolve("replicas/log"));
        compress(disk, archive);
    }

    public static void compress(Path directory, Path archive) throws IOException {
        Files.createDirectories(archive.getParent());
        Files.deleteIfExists(archive);
        try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
            copy(directory, zip.getPath("/"));
        }
    }

    /** Gives the node this disk, on a machine that has rebooted. */
    public static void unpack(Path archive, TestNode node) throws IOException {
        node.powerOff();
        node.wipeDisk();
        extract(archive, node.disk());
    }

    public static void extract(Path archive, Path directory) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            copy(zip.getPath("/"), directory);
        }
    }

    /** An archive stands for a directory that is upgraded in place, so its log must not find that it is a copy. */
    private static void forgetFileIdentity(Path log) throws IOException {
        try (SystemPlatform system = new SystemPlatform(Settings.DEFAULTS, InstantSource.system())) {
            Platform withoutIdentities = Reflection.newProxy(
                    Platform.class,
                    (_, method, arguments) ->
                            method.getName().equals("identityOf") ? 0L : method.invoke(system, arguments));
            SharedLog.open(log, Settings.DEFAULTS, withoutIdentities, new SimpleMeterRegistry())
                    .close();
        }
    }

    /** Scratch files, and RocksDB's notes about the machine that it ran on, are left out. */
    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> tree = Files.walk(from)) {
            for (Path path : tree.toList()) {
                Path target = to.resolve(from.relativize(path).toString());
                if (Files.isDirectory(path)) {
                    Files.createDirectories(target);
                } else if (!from.relativize(path).toString().matches("ballast|sql/.*|.*/(LOG|OPTIONS)[^/]*")) {
                    Files.copy(path, target);
                }
            }
        }
    }
}
