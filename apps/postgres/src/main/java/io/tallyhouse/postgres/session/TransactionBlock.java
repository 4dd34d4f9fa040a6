package io.tallyhouse.postgres.session;

import com.google.common.collect.Lists;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.QueryStatus;
import io.tallyhouse.postgres.wire.BackendWriter;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.postgres.wire.SqlStateException;
import io.tallyhouse.query.engine.transaction.TransactionHandle;
import io.tallyhouse.query.engine.transaction.WrittenTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What lies between BEGIN and its end. Changes of rows wait for COMMIT. Any other write commits at once, so this counts
 * those, and an attempt to undo one is an error. See journal/design/transactions.md.
 */
final class TransactionBlock {
    private record Mark(
            String name, int committedWrites, Optional<WrittenTable> heldWrites, SessionSettings.Saved settings) {}

    private static final int MAX_SAVEPOINTS = 64;

    private final TransactionHandle handle;
    private final SessionSettings settings;
    private final BackendWriter out;
    /** It is told whether the block committed. */
    private final Consumer<Boolean> onEnd;
    /** The block's start, and then its savepoints. It is empty outside a block. */
    private final List<Mark> marks = new ArrayList<>();
    /** They cannot be undone. Outside a block, they are those of one script or pipeline, which PostgreSQL would undo together too. */
    private int committedWrites;

    private boolean hasFailed;

    TransactionBlock(TransactionHandle handle, SessionSettings settings, BackendWriter out, Consumer<Boolean> onEnd) {
        this.handle = handle;
        this.settings = settings;
        this.out = out;
        this.onEnd = onEnd;
    }

    boolean isOpen() {
        return !marks.isEmpty();
    }

    /** What a statement is sent with; empty outside a block. */
    String token() {
        return isOpen() ? handle.token() : "";
    }

    /** Takes in what a statement that was sent with the token has read and written. */
    void advance(QueryStatus.Result result) {
        Optional.ofNullable(result.transaction()).ifPresent(handle::advanceTo);
    }

    /** Whether rows have been changed, and wait for COMMIT. */
    boolean holdsWrites() {
        return handle.writes().isPresent();
    }

    /** Call it when the client's script or pipeline has ended. It returns the status to send. */
    char pause() {
        if (!isOpen()) {
            end(true);
        }
        return hasFailed ? 'E' : isOpen() ? 'T' : 'I';
    }

    void begin() {
        if (!isOpen()) {
            marks.add(new Mark("", 0, Optional.empty(), settings.save()));
        }
    }

    /**
     * False if the block had failed, which makes this a rollback. The block ends even if this fails.
     *
     * @param land commits the writes that are held
     */
    boolean commit(Runnable land) {
        if (hasFailed) {
            rollBack();
            return false;
        }
        try {
            if (holdsWrites()) {
                land.run();
            }
        } catch (RuntimeException problem) {
            SqlStateException error = failedWith(SqlStateException.of(problem));
            abandon();
            throw error;
        }
        end(true);
        return true;
    }

    /** The block ends even if this fails. */
    void rollBack() {
        int committed = committedWrites;
        abandon();
        requireNoneToUndo(committed);
    }

    /** Ends the block, and undoes all that can be undone. */
    void abandon() {
        marks.stream().findFirst().ifPresent(start -> settings.restore(start.settings()));
        end(false);
    }

    void savepoint(String name) {
        requireOpen("a savepoint");
        if (marks.size() > MAX_SAVEPOINTS) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.because(
                    "a transaction has at most %d savepoints".formatted(MAX_SAVEPOINTS));
        }
        marks.add(new Mark(name, committedWrites, handle.writes(), settings.save()));
    }

    void release(String savepoint) {
        marks.subList(indexOf(savepoint), marks.size()).clear();
    }

    void rollBackTo(String savepoint) {
        marks.subList(indexOf(savepoint) + 1, marks.size()).clear();
        requireNoneToUndo(committedWrites - marks.getLast().committedWrites());
        handle.rollBackTo(marks.getLast().heldWrites());
        settings.restore(marks.getLast().settings());
        hasFailed = false;
    }

    /** @param submit takes the token to send with a write that commits by itself */
    QueryStatus.Result runAlone(Function<String, Query> submit, Function<Query, QueryStatus.Result> await) {
        return isOpen() ? handle.runAlone(submit, await) : await.apply(submit.apply(""));
    }

    /** Such a write has landed, or may have. */
    void wrote() {
        if (committedWrites++ == 0 && isOpen()) {
            out.warning("this statement is committed already, and ROLLBACK cannot undo it");
        }
    }

    /** Notes an error, and returns it as the client is to see it. Code 40001 would make it run the whole block again. */
    SqlStateException failedWith(SqlStateException error) {
        hasFailed = isOpen();
        return committedWrites == 0 || error.state() == SqlState.INVALID_TRANSACTION_STATE
                ? error
                : (error.state() == SqlState.SERIALIZATION_FAILURE ? SqlState.INVALID_TRANSACTION_STATE : error.state())
                        .because("%s (%d write(s) of this transaction are not undone)"
                                .formatted(error.getMessage(), committedWrites));
    }

    void requireUsable() {
        if (hasFailed) {
            throw SqlState.IN_FAILED_SQL_TRANSACTION.because("the transaction has failed; end it with ROLLBACK");
        }
    }

    void requireOpen(String what) {
        if (!isOpen()) {
            throw SqlState.NO_ACTIVE_SQL_TRANSACTION.because(what + " needs a transaction");
        }
    }

    private void end(boolean hasCommitted) {
        marks.clear();
        handle.reset();
        committedWrites = 0;
        hasFailed = false;
        settings.endTransaction();
        onEnd.accept(hasCommitted);
    }

    private int indexOf(String savepoint) {
        int index = Lists.transform(marks, Mark::name).lastIndexOf(savepoint);
        if (index < 1) {
            throw SqlState.INVALID_SAVEPOINT_SPECIFICATION.because("there is no savepoint " + savepoint);
        }
        return index;
    }

    private static void requireNoneToUndo(int writes) {
        if (writes > 0) {
            throw SqlState.INVALID_TRANSACTION_STATE.because(
                    "only changes of rows after BEGIN can be rolled back, so %d write(s) stay".formatted(writes));
        }
    }
}
