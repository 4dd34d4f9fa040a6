package io.tallyhouse.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * A number in the machine's memory that outlives a process but not a reboot. Moved after each sync and before the
 * acknowledgement, it lets a restarted process prove that its data directory is not an old copy.
 */
public final class DiskMark implements Closeable {
    public static final String MEMORY = "/dev/shm";

    private final FileChannel file;

    public DiskMark(Path dataDirectory) throws IOException {
        file = FileChannel.open(fileFor(dataDirectory), CREATE, READ, WRITE, NOFOLLOW_LINKS);
    }

    /** Deleting this file has the effect of a reboot. */
    public static Path fileFor(Path dataDirectory) {
        return dataDirectory.getFileSystem().getPath(MEMORY, "tallyhouse-mark-" + ownerOf(dataDirectory));
    }

    /** Stands for this user and that path in a file's name. */
    public static String ownerOf(Path directory) {
        String owner = System.getProperty("user.name") + ":"
                + directory.toAbsolutePath().normalize();
        return Hashing.sha256().hashString(owner, UTF_8).toString();
    }

    /** Whether a directory whose last sync wrote this stamp has everything that was ever acknowledged from it. */
    public boolean proves(long stampOnDisk) throws IOException {
        return stamp().stream().anyMatch(mark -> mark <= stampOnDisk);
    }

    /** Whether such a directory is an old copy. After a reboot it is neither proved nor disproved. */
    public boolean disproves(long stampOnDisk) throws IOException {
        return proves(Long.MAX_VALUE) && !proves(stampOnDisk);
    }

    /** Empty after a reboot. */
    public OptionalLong stamp() throws IOException {
        return read(0);
    }

    /** Stamps must never repeat or fall, even across a recovery. */
    public void moveTo(long stamp) throws IOException {
        write(0, stamp);
    }

    /** One of the numbers that the owner keeps beside the stamp; zero if it was never set. */
    public long note(int number) throws IOException {
        return read(number + 1).orElse(0);
    }

    /** Only once there is a stamp. */
    public void setNote(int number, long value) throws IOException {
        write(number + 1, value);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private OptionalLong read(long slot) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES);
        return file.read(bytes, slot * Long.BYTES) == Long.BYTES
                ? OptionalLong.of(bytes.getLong(0))
                : OptionalLong.empty();
    }

    private void write(long slot, long value) throws IOException {
        file.write(ByteBuffer.allocate(Long.BYTES).putLong(0, value), slot * Long.BYTES);
    }
}
