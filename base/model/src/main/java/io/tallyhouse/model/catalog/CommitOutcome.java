package io.tallyhouse.model.catalog;

import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Steps;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What became of a commit, and so what its sender may do next. */
public sealed interface CommitOutcome {
    /** It is durable, by this attempt or by an earlier one with the same key. */
    record Landed(CommitResult result) implements CommitOutcome {}

    /** This attempt changed nothing, and the same commit would be refused again. */
    record Refused(RequestException reason) implements Failed {}

    /** This attempt changed nothing, and the same commit may be sent again. */
    record Retry(RequestException reason) implements Failed {}

    /** It may have landed, or may yet. Only a resend with the same key can tell. */
    record Unknown(RequestException reason) implements Failed {}

    /** Any outcome but {@link Landed}. */
    sealed interface Failed extends CommitOutcome {
        RequestException reason();
    }

    /** The result fails only for a bug: a failure that is not fit to show to the sender. */
    static CompletableFuture<CommitOutcome> of(Supplier<CompletableFuture<CommitResult>> attempt) {
        return Steps.now(attempt).handle((result, problem) -> problem == null ? new Landed(result) : failed(problem));
    }

    static CommitOutcome failed(Throwable problem) {
        RequestException reason = Steps.refusal(problem);
        return switch (reason.failure()) {
            case UNAVAILABLE -> new Retry(reason);
            case UNKNOWN -> new Unknown(reason);
            default -> new Refused(reason);
        };
    }

    default CommitResult orThrow() {
        return switch (this) {
            case Landed landed -> landed.result();
            case Failed failed -> throw failed.reason();
        };
    }
}
