package io.tallyhouse.backup.repository;

import com.google.common.primitives.Longs;
import io.tallyhouse.membership.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Backups in a directory of this machine, readable by their owner alone. */
public record DirectoryStorage(Path root) implements FileStorage {
    @Override
    public void put(String name, byte[] content) {
        try {
            if (name.startsWith(RepositoryLock.LOCKS)) {
                putLock(root.resolve(name), content);
            } else {
                DurableFiles.replace(root.resolve(name), content);
            }
        } catch (IOException problem) {
            throw failed("write", name, problem);
        }
    }

    @Override
    public Optional<byte[]> get(String name) {
        try {
            Path file = root.resolve(name);
            return Optional.of(name.startsWith(RepositoryLock.LOCKS) ? readLock(file) : Files.readAllBytes(file));
        } catch (NoSuchFileException absent) {
            return Optional.empty();
        } catch (IOException problem) {
            throw failed("read", name, problem);
        }
    }

    @Override
    public Optional<byte[]> get(String name, long offset, int length) {
        try (SeekableByteChannel file = Files.newByteChannel(root.resolve(name))) {
            return Optional.of(Channels.newInputStream(file.position(offset)).readNBytes(length));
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

    /** A disk with no free block may still take an empty file, whose date then holds the end of the lease. */
    private static void putLock(Path file, byte[] endMs) throws IOException {
        try {
            DurableFiles.replace(file, endMs);
        } catch (IOException refusal) {
            Path draft = file.resolveSibling("." + file.getFileName() + ".draft");
            try {
                Files.write(draft, new byte[0]);
                Files.setLastModifiedTime(draft, FileTime.fromMillis(Longs.fromByteArray(endMs)));
                Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            } catch (IOException again) {
                draft.toFile().delete();
                refusal.addSuppressed(again);
                throw refusal;
            }
        }
        // Another user of the place must be able to see that it has ended.
        var _ = file.toFile().setReadable(true, false);
    }

    private static byte[] readLock(Path file) throws IOException {
        while (true) {
            byte[] content = Files.readAllBytes(file);
            if (content.length > 0) {
                return content;
            }
            // A renewal may have put a file with content in its place since.
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            if (attributes.size() == 0) {
                return Longs.toByteArray(attributes.lastModifiedTime().toMillis());
            }
        }
    }

    private UncheckedIOException failed(String verb, String name, IOException cause) {
        return new UncheckedIOException(
                new IOException("cannot %s %s: %s".formatted(verb, root.resolve(name), cause), cause));
    }
}
