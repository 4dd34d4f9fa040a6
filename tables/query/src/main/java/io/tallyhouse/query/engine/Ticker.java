package io.tallyhouse.query.engine;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Repeats a step on a thread of its own, through failures. No step runs once it has been closed. */
public final class Ticker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Ticker.class);

    private final Thread thread;
    private volatile boolean closed;

    public Ticker(Duration first, Duration interval, Runnable step) {
        thread = Thread.ofVirtual().name("sql-ticker").start(() -> {
            for (Duration pause = first; sleep(pause); pause = interval) {
                try {
                    step.run();
                } catch (RuntimeException | Error failed) {
                    LOG.atLevel(closed ? Level.DEBUG : Level.WARN)
                            .log("A step failed, and will be tried again: {}", failed.toString());
                }
            }
        });
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private boolean sleep(Duration pause) {
        try {
            Thread.sleep(pause);
            return !closed;
        } catch (InterruptedException closing) {
            return false;
        }
    }
}
