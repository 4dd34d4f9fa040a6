package io.tallyhouse.catalog.client.commit;

import io.tallyhouse.model.Futures;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableRef;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Lets a long request that was resent wait for the copy that this node already runs, instead of competing with it. */
final class RunningCopies {
    private record Request(TableRef table, Object terms, List<RequestKey> keys) {}

    private final Map<Request, CompletableFuture<CommitResult>> running = new ConcurrentHashMap<>();

    /** @param terms equal in all copies */
    CommitResult runOrJoin(TableRef table, Object terms, List<RequestKey> keys, Supplier<CommitResult> work) {
        Request request = new Request(table, terms, keys);
        CompletableFuture<CommitResult> own = new CompletableFuture<>();
        CompletableFuture<CommitResult> earlier = keys.isEmpty() ? null : running.putIfAbsent(request, own);
        if (earlier != null) {
            return Futures.await(earlier);
        }
        try {
            CommitResult result = work.get();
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
