package io.tallyhouse.store.disk;

import io.tallyhouse.membership.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;

/** Tells a store's directory from a copy that was made of it file by file. */
final class DirectoryOrigin {
    private static final String ORIGIN = "origin";

    private DirectoryOrigin() {}

    static void forget(Path directory) throws IOException {
        if (Files.deleteIfExists(directory.resolve(ORIGIN))) {
            DurableFiles.sync(directory);
        }
    }

    /** Returns the directory's identity, and records it in a new disk's state. */
    static String establish(Path directory, boolean isNew, BatchWriter writer) throws IOException {
        String identity = of(directory);
        if (isNew) {
            writer.commit(batch -> batch.state().setOwningDirectory(identity));
        }
        return identity;
    }

    /** The inode and the birth of a file that never changes. A device's number can change at a reboot. */
    private static String of(Path directory) throws IOException {
        Path file = directory.resolve(ORIGIN);
        if (!Files.exists(file)) {
            DurableFiles.replace(file, new byte[0]);
        }
        return Files.getAttribute(file, "unix:ino") + "@" + birthOf(file);
    }

    private static FileTime birthOf(Path file) throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class).creationTime();
    }
}
