package io.tallyhouse.simulation.disk;

import com.google.common.math.LongMath;
import io.tallyhouse.simulation.world.Chance;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;

/** One machine's disk, and the files in its memory. It outlives the processes that {@link #mount} it. */
public final class Drive {
    private static final Path MEMORY = Path.of("/dev/shm");

    private final Chance chance;
    private Directory root = new Directory();
    private Directory memory = new Directory();
    private Directory backup = new Directory();
    private long freeBytes = Long.MAX_VALUE;
    private boolean regainsSpace;
    private int stepsToFault;
    private Runnable fault;

    public Drive(Chance chance) {
        this.chance = chance;
    }

    /** The root directory as one process sees it. Every call on it fails once that process is dead. */
    public Path mount(BooleanSupplier alive) {
        return new Mount(this, alive).getPath("/");
    }

    public void losePower() {
        root = root.afterPowerLoss(chance);
        memory = new Directory();
    }

    public void empty() {
        root = new Directory();
    }

    public void backUp() {
        backup = root.afterPowerLoss(chance);
    }

    public void restoreBackup() {
        root = backup.afterPowerLoss(chance);
    }

    public void flipBit() {
        // The log's header has no checksum, and a damaged format version is rightly refused.
        List<FileBytes> files = root.files().filter(file -> file.size() > 16).toList();
        if (!files.isEmpty()) {
            chance.pick(files).flipBit(chance);
        }
    }

    /** A file that is not readable fails as a bad sector does. */
    public void setReadable(String file, boolean readable) {
        ((FileBytes) find(mount(() -> true).resolve(file))).setReadable(readable);
    }

    public void setFreeBytes(long bytes) {
        freeBytes = bytes;
    }

    /** Runs {@code strike} in the middle of the code under test, just before one of its next writes or syncs. */
    public void inSteps(int steps, Runnable strike) {
        stepsToFault = steps;
        fault = strike;
    }

    /** Otherwise whatever filled the disk takes the room of each deleted file at once. */
    public void regainSpaceOfDeletedFiles(boolean regains) {
        regainsSpace = regains;
    }

    void release(Inode deleted) {
        if (regainsSpace && deleted instanceof FileBytes file) {
            freeBytes = LongMath.saturatedAdd(freeBytes, file.size());
        }
    }

    long freeBytes() {
        return freeBytes;
    }

    void step() {
        if (stepsToFault > 0 && --stepsToFault == 0) {
            fault.run();
        }
    }

    void allocate(long bytes) throws IOException {
        if (bytes > freeBytes) {
            throw new IOException("No space left on device");
        }
        freeBytes -= Math.max(0, bytes);
    }

    boolean isMemory(Directory directory) {
        return directory == memory;
    }

    /** Null if there is nothing at the path. */
    Inode find(Path path) {
        if (path.equals(MEMORY)) {
            return memory;
        }
        if (path.getParent() == null) {
            return root;
        }
        return find(path.getParent()) instanceof Directory parent
                ? parent.entries().get(path.getFileName().toString())
                : null;
    }
}
