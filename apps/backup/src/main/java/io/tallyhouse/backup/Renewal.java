package io.tallyhouse.backup;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.RequestException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Renews a lease in the background, several times in each of its lengths, until this is closed. */
final class Renewal implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Renewal.class);
    private static final int TRIES_PER_LEASE = 8;

    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread thread;

    Renewal(Duration lease, Runnable renew) {
        thread = Thread.ofPlatform().daemon().name("renewal").start(() -> {
            while (!Uninterruptibles.awaitUninterruptibly(closed, lease.dividedBy(TRIES_PER_LEASE))) {
                try {
                    renew.run();
                } catch (RequestException | UncheckedIOException failed) {
                    LOG.debug("A lease was not renewed, and will be tried again: {}", failed.getMessage());
                }
            }
        });
    }

    /** Waits for a renewal that is under way, which could otherwise undo the release that follows. */
    @Override
    public void close() {
        closed.countDown();
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
