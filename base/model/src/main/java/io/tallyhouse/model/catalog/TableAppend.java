package io.tallyhouse.model.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Steps;
import io.tallyhouse.model.catalog.CommitOutcome.Refused;
import io.tallyhouse.model.catalog.CommitOutcome.Retry;
import java.util.concurrent.CompletableFuture;

/**
 * Takes a write to its outcome without blocking, and without a read of the catalog if all goes well. The write is made
 * with whichever layout this node has at hand. The shard refuses one that was made with an old layout, and then it is made
 * again.
 */
public record TableAppend(Tables tables, TableRef table, Steps steps) {
    private static final int MAX_LAYOUT_CHANGES = 8;

    /** What differs from one kind of write to another. */
    public interface Write {
        /** Makes the commit and sends it. Whatever may block must be one of the steps. */
        CompletableFuture<CommitResult> attempt(TableLayout layout);

        /** Gives the answer of a copy that has landed, or else throws a refusal. It may block. */
        CommitResult settle(RequestException refusal);
    }

    /** @param minVersion no layout of an older definition is tried */
    public CompletableFuture<CommitOutcome> land(Write write, long minVersion) {
        return attempt(write, minVersion, MAX_LAYOUT_CHANGES)
                .exceptionally(CommitOutcome::failed)
                .thenCompose(outcome -> outcome instanceof Refused(RequestException reason)
                        ? CommitOutcome.of(() -> steps.run(true, () -> write.settle(reason)))
                        : completedFuture(outcome));
    }

    private CompletableFuture<CommitOutcome> attempt(Write write, long minVersion, int attemptsLeft) {
        TableLayout cached = tables.cachedLayout(table.id()).orElse(null);
        return cached != null && cached.definition().getVersion() >= minVersion
                ? attemptWith(cached, write, attemptsLeft)
                : steps.begin(() -> attemptWith(tables.layout(table.id(), minVersion), write, attemptsLeft));
    }

    private CompletableFuture<CommitOutcome> attemptWith(TableLayout layout, Write write, int attemptsLeft) {
        return CommitOutcome.of(() -> write.attempt(layout))
                .thenCompose(outcome -> outcome instanceof Refused refused && mayComeFromLayout(refused)
                        ? steps.begin(() -> againIfChanged(layout, refused, write, attemptsLeft - 1))
                        : completedFuture(outcome));
    }

    private CompletableFuture<CommitOutcome> againIfChanged(
            TableLayout used, Refused refused, Write write, int attemptsLeft) {
        // The table may have lost the name that the sender has access to, and then no refusal may describe it.
        long version = tables.head(table).getDefinitionVersion();
        if (version <= used.definition().getVersion()) {
            return completedFuture(refused);
        }
        return attemptsLeft == 0
                ? completedFuture(new Retry(Failure.UNAVAILABLE.because("the table's definition keeps changing")))
                : attempt(write, version, attemptsLeft);
    }

    private static boolean mayComeFromLayout(Refused refused) {
        Failure failure = refused.reason().failure();
        return failure.settlesKey() || failure == Failure.TOO_LARGE || failure == Failure.FORBIDDEN;
    }
}
