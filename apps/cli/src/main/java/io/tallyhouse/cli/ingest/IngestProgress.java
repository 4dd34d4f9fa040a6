package io.tallyhouse.cli.ingest;

import io.tallyhouse.cli.UnfinishedException;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.events.Receipt;
import java.util.UUID;
import java.util.function.Function;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/** How much of a file is in its table, and so how to go on without adding any event twice. */
final class IngestProgress {
    private long events;
    private boolean hasChanged;
    private boolean stopped;

    /** The next part's, from when a run first sends it until an answer settles it. */
    private @Nullable UUID keyInDoubt;

    IngestProgress(long skipped, @Nullable UUID givenKey) {
        this.events = skipped;
        this.keyInDoubt = givenKey;
    }

    synchronized long events() {
        return events;
    }

    synchronized void tableWasMade() {
        hasChanged = true;
    }

    /** Sends the next part with its key. */
    Receipt send(Function<UUID, Receipt> post) {
        boolean isResend = isInDoubt();
        UUID key = begin();
        try {
            Receipt receipt = post.apply(key);
            landed(receipt.rows()
                    + receipt.rejected().size()
                    + receipt.duplicates().orElse(0));
            return receipt;
        } catch (RequestException failed) {
            if (isResend ? settles(failed) : failed.failure() != Failure.UNKNOWN) {
                refused();
            }
            throw failed;
        }
    }

    /** No part is sent after this, so the advice stays true. */
    synchronized String stop() {
        stopped = true;
        if (keyInDoubt != null) {
            return "The first %d events are in, and the next part may be. To go on, add --skip %d --key %s"
                    .formatted(events, events, keyInDoubt);
        }
        return events == 0
                ? "Nothing was added."
                : "The first %d events are in. To go on, add --skip %d".formatted(events, events);
    }

    /** The failure of the whole command, for a failure of one of its steps. */
    synchronized RuntimeException explain(String problem, RuntimeException failed) {
        String message = problem + "\n" + stop();
        if (keyInDoubt != null) {
            return Failure.UNKNOWN.because(message, failed);
        }
        if (hasChanged) {
            return new UnfinishedException(message, failed);
        }
        return (failed instanceof RequestException request ? request.failure() : Failure.INVALID)
                .because(message, failed);
    }

    /** That the key belongs to other bytes shows that a part was sent with it, and not what became of that. */
    private static boolean settles(RequestException refusal) {
        return refusal.failure().settlesKey() && !refusal.getMessage().endsWith("used for a different request");
    }

    private synchronized boolean isInDoubt() {
        return keyInDoubt != null;
    }

    private synchronized UUID begin() {
        if (stopped) {
            throw Failure.UNAVAILABLE.because("interrupted");
        }
        if (keyInDoubt == null) {
            keyInDoubt = UUIDUtil.generateUuidV7();
        }
        return keyInDoubt;
    }

    private synchronized void landed(long settled) {
        events += settled;
        hasChanged = true;
        keyInDoubt = null;
    }

    private synchronized void refused() {
        keyInDoubt = null;
    }
}
