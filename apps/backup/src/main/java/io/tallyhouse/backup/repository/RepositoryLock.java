package io.tallyhouse.backup.repository;

import com.google.common.primitives.Longs;
import io.tallyhouse.model.Failure;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a prune from deleting what a running backup counts on. Each writes its own file and then looks for the others', so
 * at least one of two sees the other. A file holds the end of its lease, so that of a dead process stops counting.
 */
public final class RepositoryLock implements AutoCloseable {
    private static final String LOCKS = "locks/";
    private static final Pattern FILE = Pattern.compile(LOCKS + "(backup|prune)-[-0-9a-f]{36}");

    /** Any number of backups can run together, and a prune only alone. */
    public enum Purpose {
        BACKUP,
        PRUNE
    }

    private final FileStorage storage;
    private final String file;
    private final Duration lease;
    private final InstantSource clock;
    private volatile long endMs;

    RepositoryLock(FileStorage storage, Purpose purpose, Duration lease, InstantSource clock) {
        this.storage = storage;
        this.file = LOCKS + purpose.name().toLowerCase(Locale.ROOT) + "-" + UUID.randomUUID();
        this.lease = lease;
        this.clock = clock;
        endMs = write();
        storage.list(LOCKS).keySet().stream()
                .filter(other -> !other.equals(file))
                .map(FILE::matcher)
                .filter(Matcher::matches)
                .forEach(other -> meet(other.group(), other.group(1), purpose));
    }

    /** False for good once the lease has run out, since another may have taken its turn then. */
    public boolean isHeld() {
        return clock.millis() < endMs;
    }

    public synchronized void renew() {
        if (isHeld()) {
            long nextEndMs = write();
            endMs = isHeld() ? nextEndMs : 0;
        }
    }

    @Override
    public synchronized void close() {
        endMs = 0;
        storage.delete(file);
    }

    private long write() {
        long untilMs = clock.millis() + lease.toMillis();
        storage.put(file, Longs.toByteArray(untilMs));
        return untilMs;
    }

    private void meet(String other, String theirs, Purpose ours) {
        long leftMs = storage.get(other)
                        .filter(content -> content.length == Long.BYTES)
                        .map(Longs::fromByteArray)
                        .orElse(0L)
                - clock.millis();
        if (leftMs <= 0) {
            storage.delete(other);
        } else if (ours == Purpose.PRUNE || theirs.equals("prune")) {
            close();
            throw Failure.UNAVAILABLE.because("a %s is using %s; if it has died, its lock ends in %d s"
                    .formatted(theirs, storage.location(), Math.ceilDiv(leftMs, 1000)));
        }
    }
}
