package io.tallyhouse.backup.repository;

import com.google.common.primitives.Longs;
import io.tallyhouse.model.Failure;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a prune from deleting what a running backup or restore counts on. Each writes its own file and then looks for the others', so
 * at least one of two sees the other. A file holds the end of its lease, so that of a dead process stops counting.
 */
public final class RepositoryLock implements AutoCloseable {
    /** With its frequent renewals, this leaves over a minute for clocks that differ. */
    public static final Duration LEASE = Duration.ofMinutes(2);

    static final String LOCKS = "locks/";
    private static final Pattern FILE = Pattern.compile(LOCKS + "(backup|restore|verification|prune)-[-0-9a-f]{36}");

    /** A prune runs only alone, and the others together. */
    public enum Purpose {
        BACKUP,
        RESTORE,
        VERIFICATION,
        PRUNE
    }

    private final FileStorage storage;
    private final String file;
    private final InstantSource clock;
    private final boolean written;
    private volatile long endMs;
    private volatile boolean lapsed;

    RepositoryLock(FileStorage storage, Purpose purpose, InstantSource clock) {
        this.storage = storage;
        this.file = LOCKS + purpose.name().toLowerCase(Locale.ROOT) + "-" + UUID.randomUUID();
        this.clock = clock;
        this.written = tryFirstWrite(purpose);
        try {
            storage.list(LOCKS).keySet().stream()
                    .filter(other -> !other.equals(file))
                    .map(FILE::matcher)
                    .filter(Matcher::matches)
                    .filter(other -> purpose == Purpose.PRUNE || other.group(1).equals("prune"))
                    .forEach(other -> meet(other.group(), other.group(1)));
        } catch (RuntimeException refusal) {
            close();
            throw refusal;
        }
    }

    /** False for good once the lease has run out here, or by the clock of another, which then removes the file. */
    public boolean isHeld() {
        if (endMs != 0 && (storage.get(file).isEmpty() || clock.millis() >= endMs)) {
            lapsed = true;
        }
        return endMs != 0 && !lapsed;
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
        if (written) {
            storage.delete(file);
        }
    }

    /** A place that can only be read must still give its backups. */
    private boolean tryFirstWrite(Purpose purpose) {
        try {
            endMs = write();
            return true;
        } catch (UncheckedIOException refusal) {
            if (purpose == Purpose.BACKUP || purpose == Purpose.PRUNE) {
                throw refusal;
            }
            return false;
        }
    }

    private long write() {
        long untilMs = clock.millis() + LEASE.toMillis();
        storage.put(file, Longs.toByteArray(untilMs));
        return untilMs;
    }

    private void meet(String other, String theirs) {
        long leftMs = storage.get(other)
                        .filter(content -> content.length == Long.BYTES)
                        .map(Longs::fromByteArray)
                        .orElse(0L)
                - clock.millis();
        if (leftMs <= 0) {
            if (written) {
                storage.delete(other);
            }
        } else {
            throw Failure.UNAVAILABLE.because("a %s is using %s; if it has died, its lock ends in %d s"
                    .formatted(theirs, storage.location(), Math.ceilDiv(leftMs, 1000)));
        }
    }
}
