package io.tallyhouse.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/** Overwrites, syncs and reads one small file twice a second, so that even an idle disk shows in its health. */
public final class DiskProbe implements Closeable {
    public static final String FILE = "probe";

    private static final Duration PAUSE = Duration.ofMillis(500);

    private final Path file;
    private final DiskHealth health;
    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread thread;

    public DiskProbe(Path directory, DiskHealth health) {
        this.file = directory.resolve(FILE);
        this.health = health;
        thread = Thread.ofPlatform().name("disk-probe").daemon().start(this::run);
    }

    /** Waits only briefly for a probe that is under way, since it may hang. */
    @Override
    public void close() {
        closed.countDown();
        Uninterruptibles.joinUninterruptibly(thread, DiskHealth.BAD_AFTER);
    }

    private void run() {
        do {
            try (DiskHealth.Io _ = health.beginProbe()) {
                while (!probe()) {
                    if (isClosedAfterPause()) {
                        return;
                    }
                }
            }
        } while (!isClosedAfterPause());
    }

    private boolean isClosedAfterPause() {
        return Uninterruptibles.awaitUninterruptibly(closed, PAUSE);
    }

    private boolean probe() {
        try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
            channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, System.nanoTime()), 0);
            channel.force(false);
            return channel.read(ByteBuffer.allocate(Long.BYTES), 0) == Long.BYTES;
        } catch (IOException failed) {
            return false;
        }
    }
}
