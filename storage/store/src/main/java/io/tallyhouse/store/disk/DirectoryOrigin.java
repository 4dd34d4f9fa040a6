package io.tallyhouse.store.disk;

import com.google.common.io.MoreFiles;
import io.tallyhouse.membership.DurableFiles;
import io.tallyhouse.store.format.DiskState;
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

    /** Returns the directory's identity, and records whose state this is if none is recorded yet. */
    static String establish(Path directory, DiskState found, boolean wasRefreshed, BatchWriter writer)
            throws IOException {
        String identity = of(directory);
        if (found.getOwningDirectory().isEmpty()) {
            boolean copied = found.getStamp() != 0
                    && (wasRefreshed || isYoungerThanItsState(directory.resolve("FORMAT"), found));
            writer.commit(batch -> batch.state()
                    .setOwningDirectory(copied ? "another" : identity)
                    .setPredatesMarks(found.getStamp() != 0));
        }
        return identity;
    }

    /** A copy that is brought up to date keeps its old files, but its latest was born after its last change. */
    static boolean wasRefreshed(Path directory) throws IOException {
        Path latest = directory.resolve("FORMAT");
        if (Files.isDirectory(directory.resolve("redo"))) {
            for (Path file : MoreFiles.listFiles(directory.resolve("redo"))) {
                latest = Files.getLastModifiedTime(file).compareTo(Files.getLastModifiedTime(latest)) > 0
                                && Files.size(file) > 0
                        ? file
                        : latest;
            }
        }
        return birthOf(latest).compareTo(Files.getLastModifiedTime(latest)) > 0;
    }

    /** The inode and the birth of a file that never changes. A device's number can change at a reboot. */
    private static String of(Path directory) throws IOException {
        Path file = directory.resolve(ORIGIN);
        if (!Files.exists(file)) {
            DurableFiles.replace(file, new byte[0]);
        }
        return Files.getAttribute(file, "unix:ino") + "@" + birthOf(file);
    }

    /** For a disk of 0.4.0, which recorded no identity: a copy's files are younger than all that they tell of. */
    private static boolean isYoungerThanItsState(Path file, DiskState state) throws IOException {
        return birthOf(file).toMillis() > Math.max(state.getLogErasedAtMs(), state.getScrubEndedAtMs());
    }

    private static FileTime birthOf(Path file) throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class).creationTime();
    }
}
