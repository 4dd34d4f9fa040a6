package io.tallyhouse.backup.repository;

import io.tallyhouse.membership.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Backups in a directory of this machine, readable by their owner alone. */
public record DirectoryStorage(Path root) implements FileStorage {
    @Override
    public void put(String name, byte[] content) {
        try {
            DurableFiles.replace(root.resolve(name), content);
            if (name.startsWith(RepositoryLock.LOCKS)) {
                // Another user of the place must be able to see that it has ended.
                var _ = root.resolve(name).toFile().setReadable(true, false);
            }
        } catch (IOException problem) {
            throw failed("write", name, problem);
        }
    }

    @Override
    public Optional<byte[]> get(String name) {
        try {
            return Optional.of(Files.readAllBytes(root.resolve(name)));
        } catch (NoSuchFileException absent) {
            return Optional.empty();
        } catch (IOException problem) {
            throw failed("read", name, problem);
        }
    }

    @Override
    public NavigableMap<String, Long> list(String directory) {
        NavigableMap<String, Long> sizes = new TreeMap<>();
        try {
            Files.walkFileTree(
                    root.resolve(directory),
                    Set.of(FileVisitOption.FOLLOW_LINKS),
                    Integer.MAX_VALUE,
                    new SimpleFileVisitor<>() {
                        @Override
                        public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                            sizes.put(root.relativize(file).toString(), attributes.size());
                            return FileVisitResult.CONTINUE;
                        }

                        @Override
                        public FileVisitResult visitFileFailed(Path file, IOException problem) throws IOException {
                            return problem instanceof NoSuchFileException
                                    ? FileVisitResult.CONTINUE
                                    : super.visitFileFailed(file, problem);
                        }
                    });
        } catch (IOException problem) {
            throw failed("list", directory, problem);
        }
        return sizes;
    }

    @Override
    public void delete(String name) {
        try {
            Files.deleteIfExists(root.resolve(name));
        } catch (IOException problem) {
            throw failed("delete", name, problem);
        }
        if (name.indexOf('/') != name.lastIndexOf('/')) {
            // This succeeds only for the last file of a backup's own directory, or a shard's.
            root.resolve(name.substring(0, name.lastIndexOf('/'))).toFile().delete();
        }
    }

    @Override
    public String location() {
        return root.toString();
    }

    private UncheckedIOException failed(String verb, String name, IOException cause) {
        return new UncheckedIOException(
                new IOException("cannot %s %s: %s".formatted(verb, root.resolve(name), cause), cause));
    }
}
