package io.tallyhouse.bench.mixed;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.load.Ledger;
import io.tallyhouse.bench.load.Plan;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three commits of 10 rows, answered at 100, 200 and 300. The first is of last month, and the last is not yet heard of. */
class SightingsTest {
    private final Plan plan = new Plan(
            new Mix(10, 1, 0, 0, 1, 0, false, 1).workload(),
            List.of(new Plan.Entry(1, 0, 0, 1), new Plan.Entry(2, 0, 1, 1), new Plan.Entry(3, 0, 2, 1)),
            (commit, _) ->
                    new EventFile(commit.firstFile(), Plan.startOfDayMicros(commit.firstFile() == 0 ? -30 : 0), 2, 10));
    private final Ledger ledger = new Ledger(3);
    private final Sightings sightings = new Sightings();

    @BeforeEach
    void acknowledgeTwoAroundACompaction() {
        ledger.acknowledge(0, 1);
        ledger.acknowledge(1, 3);
    }

    @Test
    void aHeadMayLagOnlyCommitsThatWereNotYetAnswered() {
        sightings.sawHead(0, RequestKind.HEAD, 199, 2);
        sightings.sawHead(0, RequestKind.HEAD, 201, 3);
        assertThat(problems()).isEmpty();

        sightings.sawHead(0, RequestKind.PIN, 201, 2);
        assertThat(problems()).containsExactly("table 0: pin gave snapshot 2 after a later one was acknowledged");
    }

    @Test
    void aListingHasTheRowsOfItsSnapshotAndDays() {
        sightings.sawRows(0, 2, Days.HALF_YEAR, 10);
        sightings.sawRows(0, 3, Days.WEEK, 10);
        sightings.sawTotal(0, 3, 20);
        assertThat(problems()).isEmpty();

        sightings.sawRows(0, 2, Days.TODAY, 10);
        sightings.sawTotal(0, 3, 19);
        assertThat(problems())
                .containsExactly(
                        "table 0: a listing of TODAY had 10 rows at snapshot 2, not 0",
                        "table 0: the head had 19 rows at snapshot 3, not 20");
    }

    @Test
    void rowsThatNobodyWasToldOfPassOnlyIfTheirOutcomeIsUnknown() {
        sightings.sawTotal(0, 4, 30);
        assertThat(problems()).hasSize(1);

        ledger.giveUp(2);
        assertThat(problems()).isEmpty();
    }

    private List<String> problems() {
        return sightings.problems(plan, ledger, commit -> 100L * (commit + 1));
    }
}
