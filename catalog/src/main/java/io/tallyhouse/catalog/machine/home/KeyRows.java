package io.tallyhouse.catalog.machine.home;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.home.Chore;
import io.tallyhouse.catalog.protocol.home.FormerTables;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.KeyRow;
import io.tallyhouse.catalog.protocol.home.NameChange;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.Optional;

/**
 * The request keys of changes to names and namespaces. A refusal is remembered like a success: otherwise a stalled copy
 * of a drop that was answered "no such table" could wake up later and drop a new table of that name.
 */
public final class KeyRows {
    private KeyRows() {}

    public static Optional<HomeReply> firstAnswer(HomeCommand command, LogPosition position, Rows rows) {
        if (!command.hasKey()) {
            return Optional.empty();
        }
        RequestKey key = command.getKey();
        Optional<KeyRow> known =
                HomeRows.get(rows, HomeKeys.requestKey(command.getTenant(), key.getKey()), KeyRow.parser());
        if (known.isEmpty()) {
            // A binding changes nothing, and leads to a table that may have kept the client's key for longer.
            String dated = command.hasBind() ? key.getKey() : KeyLifetimes.origin(key.getKey());
            if (!KeyLifetimes.isSurelyUnused(dated, forgottenStatementMs(command.getTenant(), rows))) {
                KeyLifetimes.requireRecent(dated, position.wallTimeMs(), command.getKeyLifetimeMs());
            }
        }
        if (known.filter(row -> row.getFingerprint() != key.getFingerprint()).isPresent()) {
            throw Failure.INVALID.because("request key " + key.getKey() + " was used for a different request");
        }
        return known.map(KeyRow::getReply);
    }

    /** Records the reply to a command that is complete in itself, and passes it on. */
    public static HomeReply remember(HomeCommand command, HomeReply reply, LogPosition position, WritableRows rows) {
        if (command.hasKey() && !reply.hasBlocker()) {
            answer(command, command.getKey(), reply.toBuilder(), position, rows);
        }
        return reply;
    }

    public static void forget(int tenant, String key, LogPosition position, WritableRows rows) {
        byte[] row = HomeKeys.requestKey(tenant, key);
        long timeMs = KeyLifetimes.forgottenStatementMs(KeyLifetimes.origin(key), position.wallTimeMs());
        // A tenant that has been erased must get no new row.
        if (timeMs > forgottenStatementMs(tenant, rows) && rows.get(row) != null) {
            rows.put(HomeKeys.forgottenStatement(tenant), Longs.toByteArray(timeMs));
        }
        rows.delete(row);
    }

    private static long forgottenStatementMs(int tenant, Rows rows) {
        byte[] stored = rows.get(HomeKeys.forgottenStatement(tenant));
        return stored == null ? 0 : Longs.fromByteArray(stored);
    }

    /** Records the refusal that a binding brings. */
    static void rememberRefusal(HomeCommand command, LogPosition position, WritableRows rows) {
        HomeReply refusal = HomeReply.newBuilder()
                .setFailure(command.getBind().getFailure())
                .setMessage(command.getBind().getMessage())
                .build();
        remember(command, refusal, position, rows);
    }

    /** No header can hold a line break, so no client's key starts like this. */
    private static String prefixOfFormerTables(TableName name) {
        return "\nformer/" + Hashing.sha256().hashBytes(name.toByteArray());
    }

    /** Keeps a way from a name to the table that is about to lose it, for as long as that table keeps its keys. */
    static void rememberFormerTable(HomeCommand command, LogPosition position, WritableRows rows) {
        NameChange change = command.getReserve();
        if (command.getRules() >= CommandRules.RELEASE_0_4 && !change.getIsView()) {
            // A table can lose one name twice, and the second row must outlast the first.
            String loss = change.getTable().getSerial() + "/" + position.index();
            RequestKey key = RequestKey.newBuilder()
                    .setKey(prefixOfFormerTables(change.getFrom()) + loss)
                    .build();
            answer(command, key, HomeReply.newBuilder().setTable(change.getTable()), position, rows);
        }
    }

    public static HomeReply formerTables(int tenant, FormerTables question, Rows rows) {
        HomeReply.Builder reply = HomeReply.newBuilder();
        byte[] prefix = HomeKeys.requestKey(tenant, prefixOfFormerTables(question.getName()));
        boolean more = HomeRows.page(
                rows,
                prefix,
                question.getPage(),
                (loss, row) -> reply.addNames(loss)
                        .addNameRowsBuilder()
                        .setTable(StoredMessages.parse(KeyRow.parser(), row)
                                .getReply()
                                .getTable()));
        return reply.setMore(more).build();
    }

    static void start(NameChange change, WritableRows rows) {
        if (change.hasKey()) {
            put(change.getTenant(), change.getKey(), NameRows.blockedBy(change), rows);
        }
    }

    static void settle(HomeCommand command, LogPosition position, WritableRows rows) {
        NameChange change = command.getSettle().getChange();
        if (change.hasKey() && command.getSettle().getApplied()) {
            answer(command, change.getKey(), HomeReply.newBuilder().setTable(change.getTable()), position, rows);
        } else if (change.hasKey()) {
            rows.delete(HomeKeys.requestKey(change.getTenant(), change.getKey().getKey()));
        }
    }

    private static void answer(
            HomeCommand command, RequestKey key, HomeReply.Builder reply, LogPosition position, WritableRows rows) {
        put(command.getTenant(), key, reply.setReplayed(true).build(), rows);
        Chore.Builder forget = Chore.newBuilder().setTenant(command.getTenant()).setForgetKey(key.getKey());
        ChoreRows.add(forget, KeyLifetimes.keptMs(command.getKeyLifetimeMs()), position, rows);
    }

    private static void put(int tenant, RequestKey key, HomeReply reply, WritableRows rows) {
        KeyRow row = KeyRow.newBuilder()
                .setFingerprint(key.getFingerprint())
                .setReply(reply)
                .build();
        rows.put(HomeKeys.requestKey(tenant, key.getKey()), row.toByteArray());
    }
}
