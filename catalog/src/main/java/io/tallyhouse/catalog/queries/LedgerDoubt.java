package io.tallyhouse.catalog.queries;

import io.tallyhouse.model.RequestException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's doubt, after a start that may have been from a backup, that the ledger is as it was left. Any leader without
 * a doubt ends it, so only a ledger whose nodes have all just rebooted is led by one that has it.
 */
public final class LedgerDoubt implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerDoubt.class);
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final Optional<Path> file;
    private volatile long id;
    private volatile boolean isClosed;

    public LedgerDoubt(boolean mayBeABackup) {
        this(mayBeABackup, Optional.empty());
    }

    private LedgerDoubt(boolean mayBeABackup, Optional<Path> file) {
        this.file = file;
        id = mayBeABackup ? new SecureRandom().nextLong(1, Long.MAX_VALUE) : 0;
    }

    /** The file exists until the doubt is settled. It needs no sync, since a power cut raises a new doubt. */
    public static LedgerDoubt keptIn(Path file, boolean mayBeABackup) {
        if (mayBeABackup) {
            try {
                Files.write(file, new byte[0]);
            } catch (IOException failed) {
                // A node must start on a full disk.
                LOG.warn("cannot write {}: {}", file, failed.toString());
            }
        }
        return new LedgerDoubt(mayBeABackup || Files.exists(file), Optional.of(file));
    }

    /** It tries until the ledger answers, or this is closed. */
    public Thread settleInBackground(QueryLedger ledger) {
        return Thread.ofVirtual().name("ledger-doubt").start(() -> {
            try {
                while (id != 0 && !isClosed) {
                    settle(ledger);
                }
            } catch (InterruptedException stopped) {
                Thread.currentThread().interrupt();
            }
        });
    }

    /** Zero once it is settled. */
    long id() {
        return id;
    }

    private void settle(QueryLedger ledger) throws InterruptedException {
        try {
            ledger.noteLeadersDoubt();
            id = 0;
            // After a close, the file is the next start's.
            file.filter(_ -> !isClosed).ifPresent(LedgerDoubt::delete);
        } catch (RequestException unreachable) {
            LOG.debug("cannot reach the queries' shard: {}", unreachable.getMessage());
            Thread.sleep(PAUSE);
        }
    }

    private static void delete(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException failed) {
            LOG.warn("cannot delete {}: {}", file, failed.toString());
        }
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
