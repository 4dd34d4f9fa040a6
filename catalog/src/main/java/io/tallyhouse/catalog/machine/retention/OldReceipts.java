package io.tallyhouse.catalog.machine.retention;

import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.machine.rows.StepBudget;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.RequestKeyRow;
import io.tallyhouse.model.catalog.KeptReceipt;
import io.tallyhouse.model.catalog.ReceiptBytes;

/** Takes the messages, which may quote values, out of the receipts that release 0.4.0 stored with no lasting reply. */
public final class OldReceipts {
    private OldReceipts() {}

    public static boolean mayExist(TableView table) {
        return !table.take(table.key(RowKind.REQUEST_KEY), 1).isEmpty();
    }

    /** A recent one keeps its messages for as long as a new one would. */
    public static void plan(TableEdit table) {
        fadeAt(table, table.now.logTimeMs() + RequestKeys.keptMs(table), new byte[0]);
    }

    public static void fade(TableEdit table, byte[] firstKey, StepBudget budget) {
        byte[] from = table.key(RowKind.REQUEST_KEY).add(firstKey).bytes();
        boolean hasBegun = false;
        for (ScannedRow stored : table.take(from, table.key(RowKind.REQUEST_KEY).end(), budget.left() + 2)) {
            if (hasBegun && budget.isSpent()) {
                fadeAt(table, table.now.logTimeMs(), stored.suffix());
                return;
            }
            hasBegun = true;
            budget.spend(1);
            RequestKeyRow row = StoredMessages.parse(RequestKeyRow.parser(), stored.value());
            if (row.getLastingReply().isEmpty() && ReceiptBytes.isCompressed(row.getReply())) {
                fade(table, table.key(RowKind.REQUEST_KEY).add(stored.suffix()), row, budget);
            }
        }
    }

    private static void fade(TableEdit table, Key key, RequestKeyRow row, StepBudget budget) {
        KeptReceipt.Builder receipt = ReceiptBytes.parse(row.getReply()).toBuilder();
        if (receipt.getRejectedCount() > 0) {
            budget.spend(StepBudget.together(receipt.getRejectedCount()));
            receipt.getRejectedBuilderList().forEach(KeptReceipt.Rejected.Builder::clearMessage);
            table.put(
                    key,
                    row.toBuilder().setReply(receipt.build().toByteString()).build());
        }
    }

    private static void fadeAt(TableEdit table, long timeMs, byte[] firstKey) {
        TableTimers.set(table, timeMs, TableTimers.Action.FADE_OLD_RECEIPTS, firstKey);
    }
}
