package io.tallyhouse.replication.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhouse.replication.raft.GroupContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes one copy of the rows at a time, and pauses after one that failed. Use it on the group's loop. */
final class Copier {
    private static final Logger LOG = LoggerFactory.getLogger(Copier.class);
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final GroupContext context;
    private final GroupDirectory files;
    private final CopyPace pace;
    private @Nullable RowCopy copy;
    private boolean cancelled;

    Copier(GroupContext context, GroupDirectory files, CopyPace pace) {
        this.context = context;
        this.files = files;
        this.pace = pace;
    }

    /** False while a copy is under way, or the disk is full. {@code onCopied} gets an index that the copy has applied. */
    boolean start(String source, LongConsumer onCopied) {
        if (copy != null || cancelled || context.disks().ownIsFull()) {
            return false;
        }
        LOG.info("Group {} copies its rows from {}", context.group(), source);
        context.metrics().counter("replication.copies").increment();
        RowCopy started = new RowCopy(context, files, pace, source);
        copy = started;
        var _ = started.start()
                .whenCompleteAsync(
                        (_, problem) -> {
                            if (cancelled) {
                                return;
                            }
                            context.loop().schedule(() -> discard(started), PAUSE);
                            if (problem == null) {
                                onCopied.accept(started.index());
                            } else {
                                LOG.warn(
                                        "Group {} could not copy its rows from {}: {}",
                                        context.group(),
                                        source,
                                        problem.toString());
                            }
                        },
                        context.loop());
        return true;
    }

    /** Installing a copy cancels the copier. Any other would lie on the disk, out of erasure's reach. */
    private void discard(RowCopy unused) {
        if (!cancelled) {
            var _ = unused.discard().whenCompleteAsync((_, _) -> copy = null, context.loop());
        }
    }

    /** The entry from which the peers should keep their logs, any of whom may lead next; zero for none. */
    long holdFrom() {
        return copy == null ? 0 : Math.max(1, copy.index());
    }

    CompletableFuture<?> cancel() {
        cancelled = true;
        return copy == null ? completedFuture(null) : copy.cancel();
    }
}
