package io.tallyhouse.torture.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent;
import io.tallyhouse.torture.history.HistoryEvent.Answered;
import io.tallyhouse.torture.history.HistoryEvent.Passed;
import io.tallyhouse.torture.history.HistoryEvent.Selected;
import io.tallyhouse.torture.history.HistoryEvent.Sent;
import io.tallyhouse.torture.history.HistoryEvent.Skipped;
import io.tallyhouse.torture.history.HistoryEvent.Struck;
import io.tallyhouse.torture.history.HistoryEvent.Terms;
import io.tallyhouse.torture.history.HistoryEvent.Tried;
import io.tallyhouse.torture.history.RowIds;
import io.tallyhouse.torture.history.Span;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The checks of transactions, grants and rebuilds, on doctored records. */
class NamedLoadsTest {
    private static final Span EARLY = new Span(1, 2);
    private static final Span LATE = new Span(3, 4);

    @Test
    void aTransactionLandsWholeAndAloneOrNotAtAll() {
        assertThat(broken(pass(1, 200), pass(2, 409), pass(3, 500), read("1"))).isEmpty();
        assertThat(broken(pass(1, 500), read("1"))).isEmpty();
        assertThat(broken(pass(1, 200), read("0"))).containsOnly(Promise.DURABLE);
        assertThat(broken(pass(1, 500), read(""))).containsOnly(Promise.WHOLE);
        assertThat(broken(pass(1, 500), read("0-1"))).containsOnly(Promise.WHOLE);
        assertThat(broken(pass(1, 409), read("1"))).containsOnly(Promise.REFUSED);
        assertThat(broken(pass(1, 200), pass(2, 200))).containsOnly(Promise.CONFLICTS);
        assertThat(broken(pass(1, 200), pass(2, 500), read("2"))).containsOnly(Promise.CONFLICTS);
    }

    @Test
    void grantsAllowNeitherMoreNorLess() {
        assertThat(broken(tried(true, 200), tried(false, 403), tried(false, 404)))
                .isEmpty();
        assertThat(broken(tried(false, 200))).containsOnly(Promise.GRANTS);
        assertThat(broken(tried(false, 400))).containsOnly(Promise.GRANTS);
        assertThat(broken(tried(true, 403))).containsOnly(Promise.GRANTS);
    }

    @Test
    void aCommitPassesOnlyTheIdsThatARebuildSkipped() {
        Sent sent = new Sent(EARLY, "t", "key", "http", Terms.BASE, 5, RowIds.NONE, RowIds.NONE, List.of());
        Answered landed = new Answered(LATE, "node1", "key", 200, 100, "");
        Struck rebuild = new Struck(EARLY, "REBUILD node1");

        assertThat(broken(sent, landed, rebuild, new Skipped(LATE, "t", 6, 99))).isEmpty();
        assertThat(broken(sent, landed, rebuild, new Skipped(LATE, "t", 7, 99))).containsOnly(Promise.CONFLICTS);
        assertThat(broken(sent, landed, new Skipped(LATE, "t", 6, 99))).containsOnly(Promise.CONFLICTS);
    }

    private static Passed pass(int to, int status) {
        return new Passed(EARLY, "t", 0, to, status);
    }

    private static Selected read(String rows) {
        return new Selected(LATE, "t", RowIds.parse(rows), RowIds.parse(rows).count());
    }

    private static Tried tried(boolean granted, int status) {
        return new Tried(EARLY, "node1", "GET", granted, status);
    }

    private static List<Promise> broken(HistoryEvent... events) {
        History history = new History();
        List.of(events).forEach(history::add);
        return Checker.violations(history).stream().map(Violation::promise).toList();
    }
}
