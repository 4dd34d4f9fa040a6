package io.tallyhouse.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.bench.http.Driver;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlanTest {
    @Test
    void commitsComeAtTheRateInOrderWithFilesOfTheirOwnAndFavourTheFirstTables() {
        List<Plan.Entry> commits = commits(0);

        assertThat(commits.stream().filter(commit -> commit.dueNanos() >= 3e9).count())
                .isBetween(49_000L, 51_000L);
        assertThat(commits)
                .isSortedAccordingTo(Comparator.comparingLong(Plan.Entry::dueNanos))
                .isEqualTo(commits(0));
        for (int index = 1; index < commits.size(); index++) {
            assertThat(commits.get(index).firstFile())
                    .isEqualTo(commits.get(index - 1).firstFile()
                            + commits.get(index - 1).files());
        }
        Map<Integer, Long> byTable =
                commits.stream().collect(Collectors.groupingBy(Plan.Entry::table, Collectors.counting()));
        assertThat(byTable).hasSize(100);
        assertThat(byTable.get(0)).isGreaterThan(20 * byTable.get(99));
    }

    @Test
    void burstsFallOnTicksOfTheWallClock() {
        assertThat(commits(500).stream().map(Plan.Entry::dueNanos).distinct())
                .hasSize(26)
                .allMatch(nanos -> nanos % 500_000_000 == 0);
        assertThat(RunClock.startingSoon(workload(500)).start().toEpochMilli() % 500)
                .isZero();
    }

    @Test
    void refusalsCountAsTheSlowestCommitsHoweverQuickTheyWere() {
        Latency latency = Latency.of(LongStream.range(0, 1000).map(index -> index < 20 ? -1 : 1_000_000));

        assertThat(latency.misses()).isEqualTo(20);
        assertThat(latency.p50Ms()).isEqualTo(1.0);
        assertThat(latency.p99Ms()).isGreaterThanOrEqualTo(Driver.PATIENCE.toMillis());
    }

    @Test
    void theNextPlanRepeatsTheCommitsWithNewFilesInALaterPartition() {
        Plan first = new Plan(workload(0));
        Plan next = first.next();
        Plan.Entry last = first.commit(first.commits() - 1);

        assertThat(next.commit(next.commits() - 1))
                .isEqualTo(
                        new Plan.Entry(last.dueNanos(), last.table(), last.firstFile() + first.files(), last.files()));
        assertThat(next.startMicros())
                .isEqualTo(Plan.startOfDayMicros(1))
                .isGreaterThan(first.file(last, 0).timeMicros());
        assertThat(next.file(next.commit(0), 0).timeMicros()).isEqualTo(next.startMicros());
    }

    @Test
    void thePartsTogetherAreTheWholeLoad() {
        Plan whole = new Plan(workload(0), Part.WHOLE, 2);

        Stream<String> ofParts = IntStream.rangeClosed(1, 3)
                .mapToObj(number -> new Part(number, 3))
                .flatMap(part -> whenAndWhere(new Plan(workload(0), part, 2), part));

        assertThat(ofParts.sorted().toList())
                .isEqualTo(whenAndWhere(whole, Part.WHOLE).sorted().toList());
    }

    /** Turns come after 65 to 128 files, so they are steady if ever more tables have up to 64, and as many each number above. */
    @Test
    void aStaggerLeavesTablesAtEveryStageBetweenCompactions() {
        Plan plan = new Plan(new Workload(1000, 10, 0, 10, 3000, 0, 10, 10, 1, 0, 4, 0, 86_400, 1), Part.WHOLE, 16);
        List<Plan.Entry> commits =
                IntStream.range(0, plan.commits()).mapToObj(plan::commit).toList();
        int[] files = new int[3000];
        commits.stream()
                .filter(commit -> commit.dueNanos() < plan.workload().warmUpNanos())
                .forEach(commit -> files[commit.table()] += commit.files());

        Map<Integer, Long> byStage = IntStream.of(files)
                .boxed()
                .collect(Collectors.groupingBy(count -> Math.min(3, count / 32), Collectors.counting()));

        Map.of(0, 250L, 1, 750L, 2, 1000L, 3, 1000L)
                .forEach((stage, tables) -> assertThat(byStage.get(stage)).isBetween(tables - 85, tables + 85));
        assertThat(commits.size() - plan.history()).isBetween(9_600, 10_400);
        assertThat(commits).isSortedAccordingTo(Comparator.comparingLong(Plan.Entry::dueNanos));
    }

    @Test
    void theWorstTenSecondsMayStartAtAnySecond() {
        // Neither second is slow enough by itself to move the p99 of ten.
        List<Timings.Window> seconds = LongStream.range(0, 30)
                .mapToObj(second -> new Timings.Window(
                        second,
                        Latency.of(LongStream.range(0, 100)
                                .map(at -> (second == 7 || second == 16) && at < 8 ? 2_000_000 : 1_000_000))))
                .toList();

        Timings.Window worst = Timings.Window.worstStretch(seconds);

        assertThat(worst.second()).isEqualTo(7);
        assertThat(worst.latency().p99Ms()).isEqualTo(2.0);
        assertThat(Timings.Window.worstStretch(seconds.subList(0, 3)).latency().count())
                .isEqualTo(300);
    }

    @Test
    void latenciesAddUpAsIfOneGeneratorHadTimedThemAll() {
        Latency quick = Latency.of(LongStream.generate(() -> 1_000_000).limit(980));
        Latency slow = Latency.of(LongStream.range(0, 20).map(index -> index == 0 ? -1 : 2_000_000));

        Latency both = quick.plus(slow);

        assertThat(List.of(both.p50Ms(), both.p99Ms())).containsExactly(1.0, 2.0);
        assertThat(List.of(both.count(), both.misses())).containsExactly(1000L, 1L);
        assertThat(both.maxMs()).isEqualTo(slow.maxMs());
    }

    private static Stream<String> whenAndWhere(Plan plan, Part part) {
        return IntStream.range(0, plan.commits())
                .mapToObj(plan::commit)
                .map(commit -> commit.dueNanos() + " " + part.global(commit.table()) + " " + commit.files());
    }

    private static List<Plan.Entry> commits(int tickMs) {
        Plan plan = new Plan(workload(tickMs));
        return IntStream.range(0, plan.commits()).mapToObj(plan::commit).toList();
    }

    private static Workload workload(int tickMs) {
        return new Workload(5000, 10, 3, 10, 100, 0.8, 10, 10, 1, 0.01, 4, tickMs, 86_400, 1);
    }
}
