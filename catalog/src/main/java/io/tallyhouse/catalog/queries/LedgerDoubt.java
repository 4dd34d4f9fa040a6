package io.tallyhouse.catalog.queries;

import io.tallyhouse.model.RequestException;
import java.security.SecureRandom;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's doubt, after a start that may have been from a backup, that the ledger is as it was left. Any leader without
 * a doubt ends it, so only a ledger whose nodes have all just rebooted is led by one that has it.
 */
public final class LedgerDoubt implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerDoubt.class);
    private static final Duration PAUSE = Duration.ofMillis(100);

    private volatile long id;
    private volatile boolean isClosed;

    public LedgerDoubt(boolean mayBeABackup) {
        id = mayBeABackup ? new SecureRandom().nextLong(1, Long.MAX_VALUE) : 0;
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
        } catch (RequestException unreachable) {
            LOG.debug("cannot reach the queries' shard: {}", unreachable.getMessage());
            Thread.sleep(PAUSE);
        }
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
