package io.tallyhouse.replication.rows;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import io.tallyhouse.replication.wire.Applied;
import io.tallyhouse.replication.wire.RowChanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The entries that have been applied since the rows were last stored. See journal/design/shared-rows.md. */
public final class UnstoredRun {
    /** Followers do not wait longer than this for a run, so a quiet group's replicas each run all commands. */
    public static final Duration LONGEST_SHARED = Duration.ofMillis(500);

    private static final int REPLY_OVERHEAD_BYTES = 64;
    private static final long FULL_REPLY_BYTES = 256 << 10;

    /** Sending more than this costs as much as running a command does. */
    private static final long MOST_BYTES_A_COMMAND = 16 << 10;

    private static final long MOST_SHARED_BYTES = 1 << 20;

    private final long afterIndex;
    private final List<ByteString> replies = new ArrayList<>();
    private long replyBytes;
    private long beganMs;

    UnstoredRun(long afterIndex) {
        this.afterIndex = afterIndex;
    }

    void add(List<ByteString> added, long logTimeMs) {
        if (replies.isEmpty()) {
            beganMs = logTimeMs;
        }
        for (ByteString reply : added) {
            replies.add(reply);
            replyBytes += reply.size() + REPLY_OVERHEAD_BYTES;
        }
    }

    /** Refused commands write nothing, and their replies must not pile up. */
    boolean isFull() {
        return replyBytes >= FULL_REPLY_BYTES;
    }

    /** Empty if followers had better run the commands. */
    Optional<RowChanges.Builder> toShare(Database database, Applied reached) {
        if (reached.getLogTimeMs() - beganMs > LONGEST_SHARED.toMillis()) {
            return Optional.empty();
        }
        RowChanges.Builder changes = RowChanges.newBuilder()
                .setAfterIndex(afterIndex)
                .setReached(reached)
                .addAllReplies(replies);
        database.forEachWaiting((key, value) -> {
            if (value == null) {
                changes.addDeletedKeys(unsafeWrap(key));
            } else {
                changes.addKeys(unsafeWrap(key)).addValues(unsafeWrap(value));
            }
        });
        long mostBytes = Math.min(MOST_SHARED_BYTES, MOST_BYTES_A_COMMAND * replies.size());
        return changes.build().getSerializedSize() <= mostBytes ? Optional.of(changes) : Optional.empty();
    }
}
