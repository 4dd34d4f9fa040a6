package io.tallyhouse.catalog.machine.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.catalog.protocol.RefusalCodec;
import io.tallyhouse.catalog.protocol.tables.HeldRow;
import io.tallyhouse.catalog.protocol.tables.Refusal;
import io.tallyhouse.catalog.protocol.tables.RequestKeyRow;
import io.tallyhouse.catalog.protocol.tables.SnapshotRow;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Remembers each keyed request's answer, so that a resend gets it again and changes nothing. */
public final class RequestKeys {

    private RequestKeys() {}

    public static long keptMs(TableView table) {
        return KeyLifetimes.keptMs(table.policy.getKeyLifetimeMs());
    }

    /**
     * Null if the request is new, or may be the one that is landing. It is refused if it was before, or if its
     * key is too old to tell or was used for another request.
     */
    public static @Nullable CommitResult firstAnswer(TableView table, List<RequestKey> keys) {
        CommitResult first = firstAnswerUnderAnyName(table, keys);
        if (first == null && table.row.getKeepsRefusals()) {
            keys.forEach(key -> requireNotRefused(table, under(table.head().getName(), key)));
        }
        return first;
    }

    /** The same, but it passes over a refusal that holds only under the table's present name. */
    public static @Nullable CommitResult firstAnswerUnderAnyName(TableView table, List<RequestKey> keys) {
        CommitResult.Builder answer = CommitResult.newBuilder();
        OrderedKeys ordered = new OrderedKeys(table);
        for (RequestKey key : keys) {
            RequestKeyRow known = find(table, key.getKey(), ordered);
            if (known != null && known.getFingerprint() != key.getFingerprint()) {
                throw Failure.INVALID.because("key '%s' %s".formatted(key.getKey(), KeyLifetimes.REUSED));
            } else if (known != null) {
                answer.setSnapshotId(known.getSnapshotId()).putKnownKeys(key.getKey(), known.getSnapshotId());
                if (!known.getReply().isEmpty()) {
                    answer.putKnownReplies(key.getKey(), known.getReply());
                }
            }
        }
        if (answer.getKnownKeysCount() > 0) {
            return answer.build();
        }
        // A large commit's keys are written last. The caller must finish it and ask again, however old the key is.
        boolean mayBeLanding = table.row.getLandingStage() != 0 && table.follows(CommandRules.RELEASE_0_4);
        for (RequestKey key : keys) {
            requireNotRefused(table, key);
            if (!mayBeLanding && !KeyLifetimes.isSurelyUnused(key.getKey(), table.row.getForgottenStatementMs())) {
                KeyLifetimes.requireRecent(key.getKey(), table.now.wallTimeMs(), table.policy.getKeyLifetimeMs());
            }
        }
        return null;
    }

    /** What a refusal is kept under if it holds only while the table has this name. */
    public static RequestKey under(TableName name, RequestKey key) {
        long nameHash =
                Hashing.farmHashFingerprint64().hashBytes(name.toByteArray()).asLong();
        return key.toBuilder().setFingerprint(key.getFingerprint() ^ nameHash).build();
    }

    private static void requireNotRefused(TableView table, RequestKey key) {
        Refusal refusal = table.row.getKeepsRefusals() ? table.find(refusalKey(table, key), Refusal.parser()) : null;
        if (refusal != null) {
            throw RefusalCodec.thrown(refusal);
        }
    }

    /** Shuts out every copy of a new request. A corrected one has another fingerprint, so it may use the same key. */
    public static void rememberRefusal(TableEdit table, RequestKey key, Refusal refusal) {
        Key row = refusalKey(table, key);
        table.put(row, refusal);
        table.row.setKeepsRefusals(true);
        TableTimers.deleteRowAt(
                table, table.now.logTimeMs() + Math.max(keptMs(table), untilRefusedMs(table, key.getKey())), row);
        if (KeyLifetimes.isForStatement(key.getKey())) {
            // Deleting the row does not record that the key was forgotten.
            forgetIn(table, key.getKey(), keptMs(table));
        }
    }

    /** A key goes with the snapshot row that lists it. Every new row must come through here, with keys or without. */
    public static void rememberWith(TableEdit table, SnapshotRow.Builder snapshot, List<RequestKey> keys) {
        for (RequestKey key : keys) {
            long timeMs = noteTime(table, key);
            if (!snapshot.hasOrderedKey() && key.getReply().isEmpty() && OrderedKeys.isInOrder(table, timeMs)) {
                snapshot.setOrderedKey(key);
                table.row.setNewestOrderedKeyMs(timeMs);
            } else {
                store(table, key, snapshot.getSnapshot().getId());
                snapshot.addRequestKeys(key.getKey());
            }
        }
        snapshot.setNewestOrderedKeyMs(table.row.getNewestOrderedKeyMs());
    }

    /** For a request that made no snapshot. */
    public static void rememberAlone(TableEdit table, List<RequestKey> keys) {
        for (RequestKey key : keys) {
            noteTime(table, key);
            store(table, key, table.head().getSnapshotId());
            forgetIn(table, key.getKey(), keptMs(table));
        }
    }

    /** For a snapshot whose row is about to go. If a pin or tag keeps the snapshot, it keeps the keys too. */
    public static void forgetWith(TableEdit table, SnapshotRow snapshot) {
        RequestKey ordered = snapshot.getOrderedKey();
        HeldRow held = table.follows(CommandRules.RELEASE_0_3)
                ? HeldSnapshots.find(table, snapshot.getSnapshot().getId())
                : null;
        if (held != null) {
            List<String> keys = new ArrayList<>(snapshot.getRequestKeysList());
            if (snapshot.hasOrderedKey()) {
                store(table, ordered, snapshot.getSnapshot().getId());
                keys.add(ordered.getKey());
            }
            HeldSnapshots.keepKeys(table, held, keys);
            return;
        }
        snapshot.getRequestKeysList().forEach(key -> forget(table, key));
        noteForgotten(table, ordered.getKey());
        long waitMs = snapshot.hasOrderedKey() ? untilRefusedMs(table, ordered.getKey()) : 0;
        if (waitMs > 0) {
            store(table, ordered, snapshot.getSnapshot().getId());
            forgetIn(table, ordered.getKey(), waitMs);
        }
    }

    public static void forget(TableEdit table, String key) {
        noteForgotten(table, key);
        long waitMs = untilRefusedMs(table, key);
        if (waitMs == 0) {
            table.delete(key(table, key));
        } else {
            forgetIn(table, key, waitMs);
        }
    }

    private static void noteForgotten(TableEdit table, String key) {
        long timeMs = KeyLifetimes.forgottenStatementMs(key, table.now.wallTimeMs());
        if (timeMs > table.row.getForgottenStatementMs()) {
            table.row.setForgottenStatementMs(timeMs);
        }
    }

    private static long untilRefusedMs(TableView table, String key) {
        return KeyLifetimes.untilRefusedMs(key, table.now.wallTimeMs(), table.policy.getKeyLifetimeMs());
    }

    private static long noteTime(TableEdit table, RequestKey key) {
        long timeMs = KeyLifetimes.timeMs(key.getKey());
        table.row.setNewestKeyMs(Math.max(table.row.getNewestKeyMs(), timeMs));
        return timeMs;
    }

    private static void store(TableEdit table, RequestKey key, long snapshotId) {
        table.put(key(table, key.getKey()), answer(key, snapshotId));
        if (!key.getLastingReply().isEmpty()) {
            TableTimers.set(
                    table,
                    table.now.logTimeMs() + keptMs(table),
                    TableTimers.Action.FADE_REPLY,
                    key.getKey().getBytes(UTF_8));
        }
    }

    /** A key may last for ever, but the values that its reply quotes must not. */
    public static void fadeReply(TableEdit table, String key) {
        RequestKeyRow row = table.find(key(table, key), RequestKeyRow.parser());
        if (row != null && !row.getLastingReply().isEmpty()) {
            table.put(
                    key(table, key),
                    row.toBuilder()
                            .setReply(row.getLastingReply())
                            .clearLastingReply()
                            .build());
        }
    }

    private static RequestKeyRow answer(RequestKey key, long snapshotId) {
        return RequestKeyRow.newBuilder()
                .setFingerprint(key.getFingerprint())
                .setSnapshotId(snapshotId)
                .setReply(key.getReply())
                .setLastingReply(key.getLastingReply())
                .build();
    }

    private static void forgetIn(TableEdit table, String key, long waitMs) {
        TableTimers.set(table, table.now.logTimeMs() + waitMs, TableTimers.Action.FORGET_KEY, key.getBytes(UTF_8));
    }

    /** A key newer than all that the table has had needs no look-up, and nearly every key is. */
    private static @Nullable RequestKeyRow find(TableView table, String key, OrderedKeys ordered) {
        long timeMs = KeyLifetimes.timeMs(key);
        if (timeMs > table.row.getNewestKeyMs()) {
            return null;
        }
        SnapshotRow snapshot = ordered.mayHold(timeMs);
        return snapshot != null && snapshot.getOrderedKey().getKey().equals(key)
                ? answer(snapshot.getOrderedKey(), snapshot.getSnapshot().getId())
                : table.find(key(table, key), RequestKeyRow.parser());
    }

    private static Key refusalKey(TableView table, RequestKey key) {
        return table.key(RowKind.REFUSED_REQUEST).addLong(key.getFingerprint()).add(key.getKey());
    }

    private static Key key(TableView table, String key) {
        return table.key(RowKind.REQUEST_KEY).add(key);
    }
}
