package io.tallyhouse.catalog.machine.retention;

import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.DueQueues;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.machine.rows.StepBudget;
import io.tallyhouse.catalog.machine.rows.TableRows;
import java.util.Arrays;
import java.util.function.BiConsumer;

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
        /** The subject is the request key to go on from. */
        FADE_OLD_RECEIPTS('o'),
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
        table.put(key(table, timeMs, action, subject), TableRows.NO_VALUE);
        expect(table, timeMs);
    }

    public static void deleteRowAt(TableEdit table, long timeMs, Key row) {
        set(table, timeMs, Action.DELETE_ROW, Key.tail(row.bytes(), Key.TABLE_PREFIX_BYTES - 1));
    }

    static void cancel(TableEdit table, long timeMs, Action action, byte[] subject) {
        table.delete(key(table, timeMs, action, subject));
    }

    /** Runs the timers whose time has passed, and plans the next tidying for the rest. */
    public static void fire(TableEdit table, StepBudget budget, BiConsumer<Action, byte[]> run) {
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
            run.accept(Action.of(timer.key()[ACTION_OFFSET]), subject);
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
