package io.tallyhouse.query.engine.statement;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.Change;
import io.tallyhouse.query.engine.write.StatementCommits;
import java.util.function.Supplier;

/** What is left of a statement once its inputs are ready. So far, nothing that anyone can see has changed. */
public sealed interface StatementPlan {
    Write NOTHING = new Write(Change::getDefaultInstance);

    record Query(String sql) implements StatementPlan {}

    /** @param proposals asked again after a conflict; the same change twice means that the statement must start over */
    record Write(Supplier<Change> proposals) implements StatementPlan {
        public static Write of(Change.Builder change) {
            return new Write(change::build);
        }

        /** The same, but it does nothing if its table or view is gone, however late that is seen. */
        Write ifExists() {
            return new Write(() -> Sources.ifPresent(proposals)
                    .map(change -> StatementCommits.tolerating(
                                    change.toBuilder(), Failure.NO_SUCH_TABLE, Failure.NO_SUCH_VIEW)
                            .build())
                    .orElse(Change.getDefaultInstance()));
        }

        /** It makes the statement start over. */
        static Write overtaken(RequestException cause) {
            return new Write(() -> {
                throw Failure.CONFLICT.because(cause.getMessage(), cause);
            });
        }
    }
}
