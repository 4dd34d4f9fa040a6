package io.tallyhouse.torture.check;

import static java.util.Comparator.comparingLong;

import io.tallyhouse.torture.history.HistoryEvent;
import io.tallyhouse.torture.history.HistoryEvent.Got;
import io.tallyhouse.torture.history.HistoryEvent.Put;
import io.tallyhouse.torture.history.Span;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One key's racing writes and reads, up to the time from which the orphan sweep may delete it. */
record ObjectCheck(List<Put> puts, List<Got> gets, Consumer<Violation> report) {
    private record Sighting(Span span, String content) {}

    void run() {
        long keptUntilUs = puts.stream().mapToLong(Put::keptUntilUs).min().orElseThrow();
        List<Put> answered =
                puts.stream().filter(put -> put.span().endUs() < keptUntilUs).toList();
        List<Got> reads =
                gets.stream().filter(got -> got.span().endUs() < keptUntilUs).toList();
        List<Sighting> sightings = Stream.concat(
                        answered.stream()
                                .filter(put -> put.status() == 200)
                                .map(put -> new Sighting(put.span(), put.content())),
                        reads.stream()
                                .filter(got -> !isAbsent(got))
                                .map(got -> new Sighting(got.span(), got.content())))
                .sorted(comparingLong(sighting -> sighting.span().endUs()))
                .toList();
        if (sightings.isEmpty()) {
            return;
        }
        Sighting first = sightings.getFirst();
        if (sightings.stream().anyMatch(other -> !other.content().equals(first.content()))) {
            broken("had two contents");
        } else if (puts.stream().noneMatch(put -> put.content().equals(first.content()))) {
            broken("has bytes that nobody wrote");
        } else if (answered.stream()
                .anyMatch(put -> put.status() == 409 && put.content().equals(first.content()))) {
            broken("has bytes that were refused");
        } else if (reads.stream().anyMatch(got -> isAbsent(got) && first.span().isBefore(got.span()))) {
            broken("vanished");
        }
    }

    private void broken(String how) {
        report.accept(Promise.WRITE_ONCE.brokenBy("an object %s: %s %s", how, puts, gets));
    }

    private static boolean isAbsent(Got got) {
        return got.content().equals(HistoryEvent.ABSENT);
    }
}
