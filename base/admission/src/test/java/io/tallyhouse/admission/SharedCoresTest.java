package io.tallyhouse.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.admission.ModelledNode.Sender;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Mixed traffic on a modelled {@link ModelledNode}. */
class SharedCoresTest {
    private static final int SECONDS = 15;

    private final ModelledNode machine = new ModelledNode();

    @Test
    void whileCoresAreIdleNoKindOfRequestWaitsWhateverTheDefaultLimits() {
        List<Sender> senders = List.of(
                commits(1).at(3000),
                largeCommits(2).at(60),
                creates(3).at(300),
                listings(4).at(100));

        assertThat(machine.run(SECONDS, senders)).isBetween(0.5, 0.7);

        assertThat(senders).allMatch(sender -> sender.refused == 0 && sender.longestWaitMs == 0);
    }

    @Test
    void aTenantAloneGetsTheWholeNode() {
        Sender alone = listings(1).from(50);

        assertThat(machine.run(SECONDS, List.of(alone))).isGreaterThan(0.9);

        assertThat(alone.longestWaitMs).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void aFloodOfLongRequestsGetsWhatIsSpareAndDelaysNoLighterTenant(int offenders) {
        // One of a crowd gets 18 ms of CPU a second, so a lighter tenant's long requests must take less.
        Sender large = new Sender(1002, Work.COMMIT, 80_000, 6).at(1);
        List<Sender> honest =
                List.of(commits(1001).at(3000), large, creates(1003).at(2));
        List<Sender> flood = IntStream.rangeClosed(1, offenders)
                .mapToObj(tenant -> listings(tenant).from(300 / offenders))
                .toList();
        List<Sender> all = new ArrayList<>(honest);
        all.addAll(flood);

        assertThat(machine.run(SECONDS, all)).isBetween(0.8, 0.9);

        assertThat(all).allMatch(sender -> sender.refused == 0);
        assertThat(honest).allMatch(sender -> sender.longestWaitMs == 0);
    }

    /** One of the crowd gets 18 ms of CPU a second. A tenant's number decides when in the second it sends. */
    @ParameterizedTest
    @CsvSource({"1002, 12, 0", "1023, 12, 0", "1002, 15, 0", "1023, 15, 600"})
    void aTenantWaitsBesideACrowdOnlyIfItIsNearlyAsHeavyAndThenBriefly(int tenant, int cpuMs, int mostWaitMs) {
        Sender large = new Sender(tenant, Work.COMMIT, 200_000, cpuMs).at(1);
        List<Sender> all = new ArrayList<>(
                List.of(commits(1001).at(3000), large, creates(1003).at(2)));
        IntStream.rangeClosed(1, 300)
                .forEach(offender -> all.add(listings(offender).from(1)));

        machine.run(SECONDS, all);

        assertThat(large.done).isEqualTo(SECONDS);
        assertThat(large.longestWaitMs).isLessThanOrEqualTo(mostWaitMs);
    }

    @Test
    void heavyTenantsGetEqualSharesHoweverManyCallersEachHas() {
        Sender few = largeCommits(1).from(10);
        Sender many = largeCommits(2).from(100);

        machine.run(SECONDS, List.of(few, many));

        assertThat(many.cores(SECONDS) / few.cores(SECONDS)).isBetween(0.95, 1.05);
    }

    @Test
    void aRequestIsChargedForHowLongItRuns() {
        Sender brief = new Sender(1, Work.LISTING, 0, 20).from(20);
        Sender lengthy = new Sender(2, Work.LISTING, 0, 200).from(20);

        machine.run(SECONDS, List.of(brief, lengthy));

        assertThat(lengthy.cores(SECONDS) / brief.cores(SECONDS)).isBetween(0.8, 1.3);
    }

    @Test
    void floodsOfSmallAndOfLargeCommitsShareTheNodeAndOnlyTheyAreRefused() {
        Sender small = commits(1).at(30_000);
        Sender large = largeCommits(2).at(800);
        List<Sender> light =
                List.of(commits(3).at(500), listings(4).at(5), creates(5).at(5));
        List<Sender> all = new ArrayList<>(light);
        all.addAll(List.of(small, large));

        assertThat(machine.run(SECONDS, all)).isGreaterThan(0.8);

        assertThat(List.of(small, large)).allMatch(sender -> sender.refused > 0);
        assertThat(small.cores(SECONDS) / large.cores(SECONDS)).isBetween(0.5, 2.0);
        assertThat(light).allMatch(sender -> sender.refused == 0 && sender.longestWaitMs == 0);
    }

    @Test
    void ordinaryTrafficGoesOnWhileAnotherProgramKeepsTheCoresLookingFull() {
        machine.neighbour = 1;
        List<Sender> senders = List.of(
                commits(1).at(3000),
                largeCommits(2).at(20),
                creates(3).at(30),
                listings(4).at(50));

        machine.run(SECONDS, senders);

        assertThat(machine.node.admission().isFull()).isTrue();
        assertThat(senders).allMatch(sender -> sender.refused == 0 && sender.longestWaitMs <= 10);
    }

    private static Sender commits(int tenant) {
        return new Sender(tenant, Work.COMMIT, 500, 0.5);
    }

    private static Sender largeCommits(int tenant) {
        return new Sender(tenant, Work.COMMIT, 200_000, 15);
    }

    private static Sender creates(int tenant) {
        return new Sender(tenant, Work.DDL, 1000, 4);
    }

    private static Sender listings(int tenant) {
        return new Sender(tenant, Work.LISTING, 0, 10);
    }
}
