package io.tallyhouse.bench.torture.check;

import io.tallyhouse.bench.torture.history.Event.Inserted;
import io.tallyhouse.bench.torture.history.Event.Selected;
import io.tallyhouse.bench.torture.history.Rows;
import java.util.List;
import java.util.function.Consumer;

/** A table that only SQL writes. Its statements give no snapshot ids, so each is judged by itself. */
record InsertCheck(List<Inserted> inserts, Consumer<Violation> report) {
    void check(Selected read) {
        for (Inserted insert : inserts) {
            Rows shown = insert.rows().within(read.rows());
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
