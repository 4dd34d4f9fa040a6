package io.tallyhouse.torture.check;

import io.tallyhouse.torture.history.HistoryEvent.Passed;
import io.tallyhouse.torture.history.HistoryEvent.Selected;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A table of one row, which each transaction replaces with a row of its own. */
record TransactionCheck(List<Passed> passes, List<Selected> reads, Consumer<Violation> report) {
    void run() {
        reads.stream()
                .filter(read -> read.count() != 1)
                .forEach(read -> report.accept(Promise.WHOLE.brokenBy("%s should have one row", read)));
        Map<Integer, Passed> takers = new HashMap<>();
        for (Passed pass : passes) {
            boolean wasSeen = reads.stream().anyMatch(read -> read.rows().has(pass.to()));
            if (wasSeen && pass.status() != 200 && pass.status() != 500) {
                report.accept(Promise.REFUSED.brokenBy("a query has the row of %s", pass));
            }
            Passed rival = (wasSeen || pass.status() == 200) ? takers.put(pass.from(), pass) : null;
            if (rival != null) {
                report.accept(Promise.CONFLICTS.brokenBy("%s and %s replaced the same row", rival, pass));
            }
            reads.stream()
                    .filter(read -> pass.status() == 200
                            && pass.span().isBefore(read.span())
                            && read.rows().has(pass.from()))
                    .forEach(read -> report.accept(Promise.DURABLE.brokenBy("%s followed %s", read, pass)));
        }
    }
}
