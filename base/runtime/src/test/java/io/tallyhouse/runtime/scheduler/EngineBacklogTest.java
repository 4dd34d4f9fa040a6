package io.tallyhouse.runtime.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.KnownBug;
import io.tallyhouse.runtime.scheduler.ModelledNode.Sender;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A busy {@link ModelledNode}, just after the engines of hundreds of unequal tenants have all begun within four seconds. */
class EngineBacklogTest {
    private static final int TENANTS = 300;

    private final ModelledNode machine = new ModelledNode();
    private final Sender readerInTheBurst = load(1).at(1);
    private final Sender readOnlyList = new Sender(1, "reader's rendering", 8);
    private final Sender readOnlyLoad = new Sender(1, "reader's load", 6).at(1).then(readOnlyList);
    private final List<Sender> engineLoads = new ArrayList<>();
    private final List<Sender> commits = new ArrayList<>();

    @BeforeEach
    void burst() {
        machine.otherCores = ModelledNode.CORES;
        for (int tenant = 1; tenant <= TENANTS; tenant++) {
            commits.add(new Sender(tenant, WorkLine.ENGINE_COMMIT, 15));
            engineLoads.add(load(tenant).at(1 + 60 / tenant).then(list(tenant).then(commits.getLast())));
        }
        List<Sender> loads = new ArrayList<>(engineLoads);
        loads.add(readerInTheBurst);
        loads.add(readOnlyLoad);
        machine.step(4000, loads);
    }

    @Test
    void anOccasionalLargeCommitHardlyWaits() {
        Sender large = new Sender(1, "commit", 100).at(1);

        machine.step(8000, List.of(large, load(2).at(1)));

        assertThat(large.done).isGreaterThanOrEqualTo(7);
        assertThat(large.longestWaitMs).isLessThanOrEqualTo(20);
    }

    @Test
    void visitsThatHaveBegunEndBeforeManyMoreBegin() {
        machine.step(8000, commits);

        assertThat(commitsDone()).isGreaterThan(loadsDone() * 3 / 4);
    }

    @Test
    void laterReadersOfLargeAndSmallTenantsPassTheBacklog() {
        List<Sender> loads = new ArrayList<>();
        List<Sender> lists = new ArrayList<>();
        for (int tenant : List.of(1, 10, 100, TENANTS, TENANTS + 1)) {
            lists.add(list(tenant));
            loads.add(load(tenant).at(1).then(lists.getLast()));
        }
        machine.step(1000, commits);

        machine.step(8000, loads);

        assertThat(loads).allMatch(load -> load.done >= 7 && load.longestWaitMs <= 100);
        assertThat(lists).allMatch(list -> list.done >= 7 && list.longestWaitMs <= 100);
    }

    @Test
    void soDoesAReaderThatCameDuringTheBurst() {
        machine.step(30_000, commits);

        assertThat(readerInTheBurst.done).isPositive();
        KnownBug.stillFails(
                "the reader's wait",
                () -> assertThat(readerInTheBurst.longestWaitMs)
                        .as("the reader's wait")
                        .isLessThanOrEqualTo(100));
    }

    @Test
    void aReaderWhoseCredentialCannotWriteDoesNotWaitEvenInTheBurst() {
        assertThat(List.of(readOnlyLoad, readOnlyList))
                .allMatch(sender -> sender.done >= 3 && sender.longestWaitMs <= 100);
    }

    @Test
    void theBacklogRestsDuringABurstOfShortWorkAndOtherLongWorkGoesOn() {
        Sender listings = new Sender(1, "listing", 5).at(50);
        machine.queue.standBack(true);
        machine.step(10, commits);
        int before = commitsDone();

        machine.step(200, List.of(listings, load(2)));

        assertThat(commitsDone()).isEqualTo(before);
        assertThat(listings.done).isGreaterThanOrEqualTo(9);
        machine.queue.standBack(false);
        machine.step(200, commits);
        assertThat(commitsDone()).isGreaterThan(before);
    }

    private int loadsDone() {
        return engineLoads.stream().mapToInt(sender -> sender.done).sum();
    }

    private int commitsDone() {
        return commits.stream().mapToInt(sender -> sender.done).sum();
    }

    private static Sender load(int tenant) {
        return new Sender(tenant, "load", 6);
    }

    private static Sender list(int tenant) {
        return new Sender(tenant, WorkLine.RENDERING, 8);
    }
}
