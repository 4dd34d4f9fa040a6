package io.tallyhouse.postgres.session;

import com.google.common.collect.Lists;
import io.tallyhouse.postgres.wire.BackendWriter;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.postgres.wire.SqlStateException;
import java.util.ArrayList;
import java.util.List;

/**
 * What lies between BEGIN and its end. Each write commits by itself, so this counts them, and any attempt to undo one is
 * an error. See journal/design/postgres-port.md.
 */
final class TransactionBlock {
    private record Mark(String name, int writes, SessionSettings.Saved settings) {}

    private static final int MAX_SAVEPOINTS = 64;

    private final SessionSettings settings;
    private final BackendWriter out;
    private final Runnable onEnd;
    /** The block's start, and then its savepoints. It is empty outside a block. */
    private final List<Mark> marks = new ArrayList<>();
    /** Outside a block, those of one script or pipeline, which PostgreSQL would undo together too. */
    private int writes;

    private boolean hasFailed;

    TransactionBlock(SessionSettings settings, BackendWriter out, Runnable onEnd) {
        this.settings = settings;
        this.out = out;
        this.onEnd = onEnd;
    }

    boolean isOpen() {
        return !marks.isEmpty();
    }

    /** Call it when the client's script or pipeline has ended. It returns the status to send. */
    char pause() {
        if (!isOpen()) {
            end();
        }
        return hasFailed ? 'E' : isOpen() ? 'T' : 'I';
    }

    void begin() {
        if (!isOpen()) {
            marks.add(new Mark("", 0, settings.save()));
        }
    }

    /** False if the block had failed, which makes this a rollback. */
    boolean commit() {
        if (hasFailed) {
            rollBack();
            return false;
        }
        end();
        return true;
    }

    /** The block ends even if this fails. */
    void rollBack() {
        int committed = writes;
        marks.stream().findFirst().ifPresent(start -> settings.restore(start.settings()));
        end();
        requireNoneToUndo(committed);
    }

    void savepoint(String name) {
        requireOpen("a savepoint");
        if (marks.size() > MAX_SAVEPOINTS) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.because(
                    "a transaction has at most %d savepoints".formatted(MAX_SAVEPOINTS));
        }
        marks.add(new Mark(name, writes, settings.save()));
    }

    void release(String savepoint) {
        marks.subList(indexOf(savepoint), marks.size()).clear();
    }

    void rollBackTo(String savepoint) {
        marks.subList(indexOf(savepoint) + 1, marks.size()).clear();
        requireNoneToUndo(writes - marks.getLast().writes());
        settings.restore(marks.getLast().settings());
        hasFailed = false;
    }

    /** A write has landed, or may have. */
    void wrote() {
        if (writes++ == 0 && isOpen()) {
            out.warning("this write is committed already, as each later one will be; ROLLBACK cannot undo them");
        }
    }

    /** Notes an error, and returns it as the client is to see it. Code 40001 would make it run the whole block again. */
    SqlStateException failedWith(SqlStateException error) {
        hasFailed = isOpen();
        return writes == 0 || error.state() == SqlState.INVALID_TRANSACTION_STATE
                ? error
                : (error.state() == SqlState.SERIALIZATION_FAILURE ? SqlState.INVALID_TRANSACTION_STATE : error.state())
                        .because("%s (%d write(s) of this transaction are not undone)"
                                .formatted(error.getMessage(), writes));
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

    private void end() {
        marks.clear();
        writes = 0;
        hasFailed = false;
        settings.endTransaction();
        onEnd.run();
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
                    "cannot roll back: each statement commits by itself, so %d write(s) stay".formatted(writes));
        }
    }
}
