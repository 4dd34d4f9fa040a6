package io.tallyhouse.catalog.table.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.catalog.KeyLifetimes;
import io.tallyhouse.catalog.table.proto.RequestKeyRow;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.RequestKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Remembers each keyed request's answer, so that a resend gets it again and changes nothing. */
final class RequestKeys {
    private RequestKeys() {}

    static long keptMs(TableView table) {
        return KeyLifetimes.keptMs(table.policy.getKeyLifetimeMs());
    }

    /** Null if the request is new. A key that is too old to tell, or was used for another request, is refused. */
    static @Nullable CommitResult firstAnswer(TableView table, List<RequestKey> keys) {
        CommitResult.Builder answer = CommitResult.newBuilder();
        for (RequestKey key : keys) {
            RequestKeyRow known = find(table, key.getKey());
            if (known != null && known.getFingerprint() != key.getFingerprint()) {
                throw Failure.INVALID.because(
                        "key '%s' was already used for a different request".formatted(key.getKey()));
            } else if (known != null) {
                answer.setSnapshotId(known.getSnapshotId()).putKnownKeys(key.getKey(), known.getSnapshotId());
            }
        }
        if (answer.getKnownKeysCount() > 0) {
            return answer.build();
        }
        keys.forEach(key ->
                KeyLifetimes.requireRecent(key.getKey(), table.now.wallTimeMs(), table.policy.getKeyLifetimeMs()));
        return null;
    }

    /** A key goes with the snapshot row that lists it; one that made no snapshot needs a timer. */
    static void remember(TableEdit table, List<RequestKey> keys, boolean listedInSnapshot) {
        for (RequestKey key : keys) {
            table.row.setNewestKeyMs(Math.max(table.row.getNewestKeyMs(), KeyLifetimes.timeMs(key.getKey())));
            Key row = key(table, key.getKey());
            table.put(
                    row,
                    RequestKeyRow.newBuilder()
                            .setFingerprint(key.getFingerprint())
                            .setSnapshotId(table.head().getSnapshotId())
                            .build());
            if (!listedInSnapshot) {
                forgetIn(table, key.getKey(), keptMs(table));
            }
        }
    }

    static void forget(TableEdit table, String key) {
        long waitMs = KeyLifetimes.untilRefusedMs(key, table.now.wallTimeMs(), table.policy.getKeyLifetimeMs());
        if (waitMs == 0) {
            table.delete(key(table, key));
        } else {
            forgetIn(table, key, waitMs);
        }
    }

    private static void forgetIn(TableEdit table, String key, long waitMs) {
        Timers.set(table, table.now.logTimeMs() + waitMs, Timers.Action.FORGET_KEY, key.getBytes(UTF_8));
    }

    /** A key newer than all that the table has had needs no look-up, and nearly every key is. */
    private static @Nullable RequestKeyRow find(TableView table, String key) {
        return KeyLifetimes.timeMs(key) > table.row.getNewestKeyMs()
                ? null
                : table.find(key(table, key), RequestKeyRow.parser());
    }

    private static Key key(TableView table, String key) {
        return table.key(RowKind.REQUEST_KEY).add(key);
    }
}
