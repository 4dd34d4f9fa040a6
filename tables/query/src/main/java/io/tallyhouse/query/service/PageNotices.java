package io.tallyhouse.query.service;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.ResultStream;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Tells the ledger how many pages an attempt has stored, with one command for all that came since the last. */
final class PageNotices implements Consumer<ResultStream.Builder> {
    private static final Duration PAUSE = Duration.ofMillis(25);

    private final Query query;
    private final Workshop workshop;
    private final BooleanSupplier mayBeRead;
    private volatile ResultStream latest = ResultStream.getDefaultInstance();
    private boolean isSending;

    PageNotices(Query query, Workshop workshop, BooleanSupplier mayBeRead) {
        this.query = query;
        this.workshop = workshop;
        this.mayBeRead = mayBeRead;
    }

    @Override
    public synchronized void accept(ResultStream.Builder stored) {
        if (stored.getPages() > latest.getPages()) {
            latest = stored.build();
        }
        if (!isSending && mayBeRead.getAsBoolean()) {
            isSending = true;
            Thread.startVirtualThread(this::sendAll);
        }
    }

    /** After a notice that fails, readers wait for the next page or the end. */
    private void sendAll() {
        while (true) {
            ResultStream told = latest;
            Workshop.attempt(
                    "tell of a query's pages",
                    () -> workshop.waiters().changed(workshop.ledgerOf(query).publish(query, told.toBuilder())));
            Uninterruptibles.sleepUninterruptibly(PAUSE);
            synchronized (this) {
                if (told.equals(latest)) {
                    isSending = false;
                    return;
                }
            }
        }
    }
}
