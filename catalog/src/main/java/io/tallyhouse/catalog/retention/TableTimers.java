package io.tallyhouse.catalog.retention;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.commit.RequestKeys;
import io.tallyhouse.catalog.commit.StagedCommitRows;
import io.tallyhouse.catalog.names.TableNaming;
import io.tallyhouse.catalog.table.Key;
import io.tallyhouse.catalog.table.RowKind;
import io.tallyhouse.catalog.table.ScannedRow;
import io.tallyhouse.catalog.table.Schemas;
import io.tallyhouse.catalog.table.TableEdit;
import io.tallyhouse.catalog.table.TableView;
import java.util.Arrays;

/** Things that a table must do at a log time. They lie among its own rows, so they go when it does. */
public final class TableTimers {
    public enum Action {
        /** The subject is the pin's number. */
        END_PIN('p'),
        /** The subject is the row's key after the table's id. */
        DELETE_ROW('r'),
        /** The subject is the request key's text. */
        FORGET_KEY('k'),
        /** The subject is the request key's text. */
        FADE_REPLY('f'),
        /** The subject is the stage's id. */
        END_STAGE('s'),
        /** The subject is the schema's id. */
        JUDGE_SCHEMA('h'),
        /** See {@link Garbage#checkVersion}. */
        CHECK_VERSION('v'),
        DROP_IF_UNNAMED('u');

        private final byte marker;

        Action(char marker) {
            this.marker = (byte) marker;
        }

        static Action of(byte marker) {
            return Arrays.stream(values())
                    .filter(action -> action.marker == marker)
                    .findAny()
                    .orElseThrow();
        }
    }

    private static final int ACTION_OFFSET = Key.TABLE_PREFIX_BYTES + Long.BYTES;

    private TableTimers() {}

    public static void set(TableEdit table, long timeMs, Action action, byte[] subject) {
        table.put(key(table, timeMs, action, subject), TableEdit.NO_VALUE);
        expect(table, timeMs);
    }

    public static void deleteRowAt(TableEdit table, long timeMs, Key row) {
        set(table, timeMs, Action.DELETE_ROW, Key.tail(row.bytes(), Key.TABLE_PREFIX_BYTES - 1));
    }

    static void cancel(TableEdit table, long timeMs, Action action, byte[] subject) {
        table.delete(key(table, timeMs, action, subject));
    }

    /** Runs the timers whose time has passed, and plans the next tidying for the rest. */
    static void fire(TableEdit table, StepBudget budget) {
        long nextMs = table.row.getNextTimerMs();
        if (nextMs == 0) {
            return;
        }
        if (nextMs >= table.now.logTimeMs()) {
            expect(table, nextMs);
            return;
        }
        table.row.clearNextTimerMs();
        // Before the first timer lie the tombstones of all that have fired. The time 0 is noted as 1.
        byte[] from = table.key(RowKind.TIMER).addLong(nextMs - 1).bytes();
        for (ScannedRow timer : table.take(from, table.key(RowKind.TIMER).end(), budget.left() + 1)) {
            if (timer.number() >= table.now.logTimeMs() || budget.isSpent()) {
                expect(table, timer.number());
                return;
            }
            budget.spend(1);
            table.delete(timer);
            byte[] subject = Key.tail(timer.key(), ACTION_OFFSET + 1);
            switch (Action.of(timer.key()[ACTION_OFFSET])) {
                case END_PIN -> Leases.release(table, Longs.fromByteArray(subject));
                case DELETE_ROW ->
                    table.delete(
                            Key.ofTable(table.id.tenant(), table.id.serial()).add(subject));
                case FORGET_KEY -> RequestKeys.forget(table, Key.textAt(subject, 0));
                case FADE_REPLY -> RequestKeys.fadeReply(table, Key.textAt(subject, 0));
                case END_STAGE -> StagedCommitRows.discard(table, Longs.fromByteArray(subject), budget);
                case JUDGE_SCHEMA -> Schemas.judge(table, Ints.fromByteArray(subject), 0);
                case CHECK_VERSION -> Garbage.checkVersion(table, subject);
                case DROP_IF_UNNAMED -> TableNaming.dropIfUnnamed(table);
            }
        }
    }

    private static void expect(TableEdit table, long timeMs) {
        table.row.setNextTimerMs(DueQueues.sooner(table.row.getNextTimerMs(), timeMs));
        table.tidyBy(timeMs + 1);
    }

    private static Key key(TableView table, long timeMs, Action action, byte[] subject) {
        return table.key(RowKind.TIMER).addLong(timeMs).addByte(action.marker).add(subject);
    }
}
