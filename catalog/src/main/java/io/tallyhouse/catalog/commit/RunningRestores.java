package io.tallyhouse.catalog.commit;

import io.tallyhouse.model.Futures;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableRef;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Lets a resent restore wait for the copy that this node already runs, instead of competing with it. */
final class RunningRestores {
    private record Request(TableRef table, long snapshotId, List<RequestKey> keys) {}

    private final Map<Request, CompletableFuture<CommitResult>> running = new ConcurrentHashMap<>();

    CommitResult runOrJoin(TableRef table, long snapshotId, List<RequestKey> keys, Supplier<CommitResult> restore) {
        Request request = new Request(table, snapshotId, keys);
        CompletableFuture<CommitResult> own = new CompletableFuture<>();
        CompletableFuture<CommitResult> earlier = keys.isEmpty() ? null : running.putIfAbsent(request, own);
        if (earlier != null) {
            return Futures.await(earlier);
        }
        try {
            CommitResult result = restore.get();
            own.complete(result);
            return result;
        } catch (RuntimeException | Error problem) {
            own.completeExceptionally(problem);
            throw problem;
        } finally {
            running.remove(request, own);
        }
    }
}
