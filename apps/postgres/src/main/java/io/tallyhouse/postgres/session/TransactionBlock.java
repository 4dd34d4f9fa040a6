package io.tallyhouse.postgres.session;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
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
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * What lies between BEGIN and its end. Changes of rows wait for COMMIT. Any other write commits at once, so this counts
 * those, and an attempt to undo one is an error. See journal/design/transactions.md.
 */
final class TransactionBlock {
    private record Mark(
            String name,
            long number,
            int committedWrites,
            Optional<WrittenTable> heldWrites,
            SessionSettings.Saved settings,
            PortMemory.Reservation reservation) {}

    private static final int SAVEPOINT_BYTES = 2 << 10;

    private static final int MAX_FAILURE_CHARS = 500;

    private final TransactionHandle handle;
    private final ReplacedTables replaced;
    private final SessionSettings settings;
    private final BackendWriter out;
    private final LongFunction<PortMemory.Reservation> memory;
    /** It is told whether the block committed. */
    private final Consumer<Boolean> onEnd;
    /** The block's start, and then its savepoints. It is empty outside a block. */
    private final List<Mark> marks = new ArrayList<>();
    /** They cannot be undone. Outside a block, they are those of one script or pipeline, which PostgreSQL would undo together too. */
    private int committedWrites;

    private long savepointsMade;

    /** The message of the first error in the block. */
    private Optional<String> failure = Optional.empty();

    TransactionBlock(
            TransactionHandle handle,
            ReplacedTables replaced,
            SessionSettings settings,
            BackendWriter out,
            LongFunction<PortMemory.Reservation> memory,
            Consumer<Boolean> onEnd) {
        this.handle = handle;
        this.replaced = replaced;
        this.settings = settings;
        this.out = out;
        this.memory = memory;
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

    /** An error can tell of the rows too, and the block may go on from a savepoint. */
    void advance(QueryStatus.Problem error) {
        Optional.ofNullable(error.transaction()).ifPresent(handle::advanceTo);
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
        return failure.isPresent() ? 'E' : isOpen() ? 'T' : 'I';
    }

    void begin() {
        if (!isOpen()) {
            settings.beginTransaction();
            marks.add(new Mark("", 0, 0, Optional.empty(), settings.save(), memory.apply(0)));
        }
    }

    /**
     * False if the block had failed, which makes this a rollback. The block ends even if this fails.
     *
     * @param land commits the writes that are held
     */
    boolean commit(Runnable land) {
        if (failure.isPresent()) {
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
        try {
            List<TableIdentifier> restored = replaced.end(false);
            requireNoneToUndo(
                    committedWrites,
                    restored.isEmpty()
                            ? ""
                            : ", but UNDROP has put back the former rows of "
                                    + Joiner.on(", ").join(restored));
        } finally {
            abandon();
        }
    }

    /** Ends the block, and undoes all that can be undone. */
    void abandon() {
        marks.stream().findFirst().ifPresent(start -> settings.restore(start.settings()));
        end(false);
    }

    void savepoint(String name) {
        requireOpen("a savepoint");
        SessionSettings.Saved saved = settings.save();
        long bytes = SAVEPOINT_BYTES + 2L * (name.length() + saved.toString().length());
        marks.add(new Mark(name, ++savepointsMade, committedWrites, handle.writes(), saved, memory.apply(bytes)));
    }

    void release(String savepoint) {
        forgetMarksFrom(indexOf(savepoint));
    }

    /** It only grows, so it tells which savepoints came before something. */
    long savepointsMade() {
        return savepointsMade;
    }

    /** Returns how many savepoints had been made, with that one. */
    long rollBackTo(String savepoint) {
        forgetMarksFrom(indexOf(savepoint) + 1);
        requireNoneToUndo(committedWrites - marks.getLast().committedWrites(), "");
        handle.rollBackTo(marks.getLast().heldWrites());
        settings.restore(marks.getLast().settings());
        failure = Optional.empty();
        return marks.getLast().number();
    }

    /** @param submit takes the token to send with this write, which commits by itself */
    QueryStatus.Result runAlone(String sql, Function<String, Query> submit, Function<Query, QueryStatus.Result> await) {
        return isOpen() ? replaced.watch(sql, () -> handle.runAlone(submit, await)) : await.apply(submit.apply(""));
    }

    /** Outside a block, these writes get one of their own, and then count as one write of their script. */
    long atomically(LongSupplier writes, Runnable land) {
        if (isOpen()) {
            return writes.getAsLong();
        }
        marks.add(new Mark("", 0, 0, Optional.empty(), settings.save(), memory.apply(0)));
        try {
            long rows = writes.getAsLong();
            land.run();
            committedWrites++;
            return rows;
        } finally {
            forgetMarksFrom(0);
            handle.reset();
        }
    }

    /** Such a write has landed, or may have. */
    void wrote() {
        if (committedWrites++ == 0 && isOpen()) {
            out.warning("this statement is committed already, and ROLLBACK cannot undo it");
        }
    }

    /** Notes an error, and returns it as the client is to see it. Code 40001 would make it run the whole block again. */
    SqlStateException failedWith(SqlStateException error) {
        if (isOpen() && failure.isEmpty()) {
            failure = Optional.of(Ascii.truncate(error.getMessage(), MAX_FAILURE_CHARS, "..."));
        }
        return committedWrites == 0 || error.state() == SqlState.INVALID_TRANSACTION_STATE
                ? error
                : (error.state() == SqlState.SERIALIZATION_FAILURE ? SqlState.INVALID_TRANSACTION_STATE : error.state())
                        .because("%s (%d write(s) of this transaction are not undone)"
                                .formatted(error.getMessage(), committedWrites));
    }

    void requireUsable() {
        if (failure.isPresent()) {
            throw SqlState.IN_FAILED_SQL_TRANSACTION.because("the transaction has failed; end it with ROLLBACK");
        }
    }

    void requireOpen(String what) {
        if (!isOpen()) {
            throw SqlState.NO_ACTIVE_SQL_TRANSACTION.because(what + " needs a transaction");
        }
    }

    private void end(boolean hasCommitted) {
        var _ = replaced.end(hasCommitted);
        forgetMarksFrom(0);
        handle.reset();
        committedWrites = 0;
        failure = Optional.empty();
        settings.endTransaction();
        onEnd.accept(hasCommitted);
    }

    private void forgetMarksFrom(int index) {
        while (marks.size() > index) {
            marks.removeLast().reservation().close();
        }
    }

    private int indexOf(String savepoint) {
        int index = Lists.transform(marks, Mark::name).lastIndexOf(savepoint);
        if (index < 1) {
            throw SqlState.INVALID_SAVEPOINT_SPECIFICATION.because("there is no savepoint " + savepoint);
        }
        return index;
    }

    private void requireNoneToUndo(int writes, String remark) {
        if (writes > 0) {
            throw SqlState.INVALID_TRANSACTION_STATE.because(
                    "only changes of rows after BEGIN can be rolled back, so %d write(s) stay".formatted(writes)
                            + remark
                            + failure.map(first -> "; the transaction had failed with: " + first)
                                    .orElse(""));
        }
    }
}
