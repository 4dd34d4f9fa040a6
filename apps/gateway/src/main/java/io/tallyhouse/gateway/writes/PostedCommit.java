package io.tallyhouse.gateway.writes;

import io.tallyhouse.gateway.routes.FlatFields;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Steps;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableAppend;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.UploadReceipts;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A native commit, as its sender wrote it. */
record PostedCommit(
        Commits commits, UploadReceipts receipts, TableRef table, FlatFields body, List<RequestKey> keys, Steps steps)
        implements TableAppend.Write {
    @Override
    public CompletableFuture<CommitResult> attempt(TableLayout layout) {
        return commits.commit(table, CommitJson.read(body, table.id(), layout, keys, receipts), steps);
    }

    @Override
    public CommitResult settle(RequestException refusal) {
        try {
            return commits.firstAnswerOrRefuse(table, keys, refusal);
        } catch (RequestException settled) {
            // Whatever the refusal was, a key from before the upgrade looks like that of a different request.
            if (settled.failure() != Failure.INVALID) {
                throw settled;
            }
            return answerBeforeUpgrade().orElseThrow(() -> settled);
        }
    }

    private Optional<CommitResult> answerBeforeUpgrade() {
        List<RequestKey> former = keys.stream()
                .map(key -> key.toBuilder()
                        .setFingerprint(CommitFingerprint.former(body.json()))
                        .build())
                .toList();
        try {
            return commits.firstAnswer(table.id(), former);
        } catch (RequestException failed) {
            if (!failed.failure().settlesKey()) {
                throw failed;
            }
            return Optional.empty();
        }
    }
}
