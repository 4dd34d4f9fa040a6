package io.tallyhouse.torture.check;

import static java.util.Comparator.comparingLong;

import io.tallyhouse.torture.history.HistoryEvent;
import io.tallyhouse.torture.history.HistoryEvent.NameSeen;
import io.tallyhouse.torture.history.HistoryEvent.Named;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Checks that one name is a linearizable register, given its changes in order. */
record NameCheck(List<Named> changes, List<NameSeen> lookups, Consumer<Violation> report) {
    void run() {
        HighWater changesKnown = new HighWater();
        for (int count = 1; count <= changes.size(); count++) {
            changesKnown.note(changes.get(count - 1).span(), count);
        }
        // Giving each lookup the earliest state that explains it leaves the most room for later ones.
        for (NameSeen lookup : lookups.stream()
                .sorted(comparingLong(each -> each.span().beginUs()))
                .toList()) {
            int least = (int) changesKnown.before(lookup.span().beginUs());
            IntStream.rangeClosed(least, changes.size())
                    .takeWhile(count -> count == 0
                            || !lookup.span().isBefore(changes.get(count - 1).span()))
                    .filter(count -> shows(lookup, tableAfter(count)))
                    .findFirst()
                    .ifPresentOrElse(
                            count -> changesKnown.note(lookup.span(), count),
                            () -> report.accept(
                                    Promise.NAMES.brokenBy("%s should have shown '%s'", lookup, tableAfter(least))));
        }
    }

    private String tableAfter(int count) {
        return count == 0 ? HistoryEvent.ABSENT : changes.get(count - 1).table();
    }

    private static boolean shows(NameSeen lookup, String table) {
        return lookup.table().equals(HistoryEvent.LISTED)
                ? !table.equals(HistoryEvent.ABSENT)
                : lookup.table().equals(table);
    }
}
