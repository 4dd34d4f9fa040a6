package io.tallyhouse.store;

import com.google.common.io.MoreFiles;
import io.tallyhouse.store.disk.Syncer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.DoubleSupplier;

/** Keeps what has been synced of a store's packs and redo log, so that a test can take the rest away. */
final class SyncedImage implements Syncer {
    private static final int SECTOR_BYTES = 512;

    /** Marks a file whose sync has failed. Linux then takes its pages for clean, until they are written again. */
    private static final FileTime FORGOTTEN = FileTime.fromMillis(1_000);

    private final Random random;
    private final Map<Path, byte[]> synced = new HashMap<>();
    private int syncsLeft = Integer.MAX_VALUE;
    private int syncs;

    SyncedImage(Random random) {
        this.random = random;
    }

    @Override
    public synchronized void sync(Path path, FileChannel file) throws IOException {
        syncs++;
        if (syncsLeft-- <= 0) {
            Files.setLastModifiedTime(path, FORGOTTEN);
            throw new IOException("the test's disk fails");
        }
        if (!Files.getLastModifiedTime(path).equals(FORGOTTEN)) {
            synced.put(path, Files.readAllBytes(path));
        }
    }

    synchronized int syncs() {
        return syncs;
    }

    synchronized void failAfter(int count) {
        syncsLeft = count;
    }

    /** For a closed store. Each file keeps none, some or all of the sectors that were written since its last sync. */
    void cutPower(Path directory) throws IOException {
        cutPower(directory, () -> random.nextInt(3) / 2.0);
    }

    synchronized void cutPower(Path directory, DoubleSupplier shareKept) throws IOException {
        for (String part : new String[] {"packs", "redo"}) {
            for (Path file : MoreFiles.listFiles(directory.resolve(part))) {
                byte[] safe = synced.getOrDefault(file, new byte[0]);
                byte[] written = Files.readAllBytes(file);
                double kept = shareKept.getAsDouble();
                byte[] left = Arrays.copyOf(safe, random.nextDouble() < kept ? written.length : safe.length);
                for (int start = 0; start < Math.min(left.length, written.length); start += SECTOR_BYTES) {
                    if (random.nextDouble() < kept) {
                        int end = Math.min(start + SECTOR_BYTES, Math.min(left.length, written.length));
                        System.arraycopy(written, start, left, start, end - start);
                    }
                }
                Files.write(file, left);
                synced.put(file, left);
            }
        }
    }
}
