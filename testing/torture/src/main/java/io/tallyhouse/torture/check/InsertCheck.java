package io.tallyhouse.torture.check;

import io.tallyhouse.torture.history.HistoryEvent.Inserted;
import io.tallyhouse.torture.history.HistoryEvent.Selected;
import io.tallyhouse.torture.history.RowIds;
import java.util.List;
import java.util.function.Consumer;

/** A table that only SQL writes. Its statements give no snapshot ids, so each is judged by itself. */
record InsertCheck(List<Inserted> inserts, Consumer<Violation> report) {
    void check(Selected read) {
        for (Inserted insert : inserts) {
            RowIds shown = insert.rows().within(read.rows());
            if (shown.isEmpty()) {
                if (insert.status() == 200 && insert.span().isBefore(read.span())) {
                    report.accept(Promise.DURABLE.brokenBy("a query at %s lacks %s", read.span(), insert));
                }
            } else if (!shown.equals(insert.rows())) {
                report.accept(Promise.WHOLE.brokenBy("a query at %s has only %s of %s", read.span(), shown, insert));
            } else if (insert.status() != 200 && insert.status() != 500) {
                report.accept(Promise.REFUSED.brokenBy("a query at %s has %s", read.span(), insert));
            }
        }
    }
}
