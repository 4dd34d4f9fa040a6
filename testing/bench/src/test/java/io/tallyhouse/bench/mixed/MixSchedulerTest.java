package io.tallyhouse.bench.mixed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.load.Part;
import io.tallyhouse.bench.load.Plan;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MixSchedulerTest {
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
    private static final Mix MIX = new Mix(2000, 100, 0, 0, 1, 0, false, 5);
    private static final Schedule WHOLE = MixScheduler.schedule(MIX, Part.WHOLE);
    private static final List<Plan.Entry> WRITES = live(WHOLE.writes());

    @Test
    void everyPartOfTheLoadIsItsShareOfTheRate() {
        assertThat(WRITES.size()).isCloseTo(200_000, withinPercentage(1));
        assertThat(count(commit -> commit.files() >= 2 && commit.files() <= 6)).isCloseTo(20_000, withinPercentage(3));
        assertThat(count(commit -> commit.files() >= 50 && commit.files() <= 500))
                .isCloseTo(200, withinPercentage(25));
        assertThat(count(commit -> commit.dueNanos() % SECOND == 0)).isCloseTo(66_667, withinPercentage(2));
        assertThat(live(WHOLE.appends()).size()).isCloseTo(6000, withinPercentage(5));
        assertThat(WHOLE.burstTimes().size()).isCloseTo(3000, withinPercentage(7));
        assertThat(WHOLE.burstTimes()).allMatch(nanos -> nanos % (10 * SECOND) < 2 * SECOND);
        assertThat(WHOLE.queries().size()).isCloseTo(2000, withinPercentage(8));
        assertThat(WHOLE.swaps().size()).isCloseTo(600, withinPercentage(15));
        assertThat(WRITES).isSortedAccordingTo(Comparator.comparingLong(Plan.Entry::dueNanos));
    }

    @Test
    void aLoneBurstAddsOneAppendToEachOfThatManyTablesWithinFourSeconds() {
        Schedule burst = MixScheduler.schedule(new Mix(1, 20, 0, 0, 1, 1000, false, 5), Part.WHOLE);

        assertThat(live(burst.appends()).stream()
                        .filter(append -> append.dueNanos() >= 10 * SECOND && append.dueNanos() < 14 * SECOND)
                        .map(Plan.Entry::table)
                        .distinct())
                .hasSizeBetween(1000, 1005);
    }

    @Test
    void enginesThatFireTogetherDoSoOnceAMinuteEachOnItsOwnTable() {
        Schedule together = MixScheduler.schedule(new Mix(1000, 120, 10, 0, 1, 0, true, 5), Part.WHOLE);

        List<Plan.Entry> timed = live(together.appends()).stream()
                .filter(append -> append.dueNanos() >= 10 * SECOND)
                .toList();

        assertThat(timed.size()).isCloseTo(3600, withinPercentage(5));
        assertThat(timed.stream().map(append -> append.dueNanos() / SECOND).distinct())
                .containsExactly(40L, 41L, 42L, 43L, 100L, 101L, 102L, 103L);
        assertThat(timed.stream().map(append -> append.dueNanos() / (60 * SECOND) + " " + append.table()))
                .doesNotHaveDuplicates();
    }

    @Test
    void tablesAreTypicallyThirtyWideAndFilesAboutFiveKilobytes() {
        int[] widths = IntStream.range(0, MIX.tables())
                .map(WHOLE.shapes()::columnsOf)
                .sorted()
                .toArray();
        assertThat(widths[0]).isBetween(10, 12);
        assertThat(widths[widths.length / 2]).isBetween(29, 31);
        assertThat(widths[widths.length - 1]).isBetween(400, 500);

        IntSummaryStatistics bytes = WRITES.stream()
                .limit(20_000)
                .mapToInt(commit -> WHOLE.writes().file(commit, 0).parquet().length)
                .summaryStatistics();
        assertThat(bytes.getAverage()).isBetween(4000.0, 6000.0);
        assertThat(bytes.getMax()).isBetween(500_000, 1 << 20);
    }

    @Test
    void historiesAndBackfillsSpanMonthsOfDays() {
        Plan plan = WHOLE.writes();
        List<Plan.Entry> history =
                IntStream.range(0, plan.history()).mapToObj(plan::commit).toList();
        assertThat(history.stream().map(Plan.Entry::table).distinct()).hasSize(MIX.tables());
        assertThat(daysOf(history.getLast())).hasSize(60);
        assertThat(history.stream()
                        .filter(commit -> commit.table() == HotSet.LARGEST_TABLE)
                        .flatMap(MixSchedulerTest::filesOf)
                        .filter(Days.THOUSAND_FILES::has))
                .hasSize(1000);

        Plan.Entry backfill =
                WRITES.stream().max(Comparator.comparingInt(Plan.Entry::files)).orElseThrow();
        assertThat(daysOf(backfill)).hasSizeGreaterThan(150);
        assertThat(filesOf(backfill)).allMatch(Days.HALF_YEAR::has).noneMatch(Days.TODAY::has);
    }

    @Test
    void theHotSetMoves() {
        List<Integer> first = busiest(0);
        assertThat(first).contains(HotSet.LARGEST_TABLE, HotSet.BACKFILLED_TABLE);
        assertThat(busiest(70))
                .filteredOn(first::contains)
                .containsExactlyInAnyOrder(HotSet.LARGEST_TABLE, HotSet.BACKFILLED_TABLE);
    }

    @Test
    void thePartsMakeUpTheWhole() {
        List<Part> parts = List.of(new Part(1, 2), new Part(2, 2));
        Map<Part, Schedule> shares =
                parts.stream().collect(Collectors.toMap(part -> part, part -> MixScheduler.schedule(MIX, part)));

        assertThat(parts.stream()
                        .flatMap(part -> describe(shares.get(part), part))
                        .sorted()
                        .toList())
                .isEqualTo(describe(WHOLE, Part.WHOLE).sorted().toList());
    }

    private static Stream<String> describe(Schedule schedule, Part part) {
        return Stream.of(
                        live(schedule.writes()).stream()
                                .map(it -> "write "
                                        + List.of(
                                                it.dueNanos(),
                                                part.global(it.table()),
                                                it.files(),
                                                schedule.shapes().columnsOf(it.table()))),
                        live(schedule.appends()).stream()
                                .map(it -> "append " + List.of(it.dueNanos(), part.global(it.table()))),
                        schedule.queries().stream()
                                .map(it -> "query " + List.of(it.dueNanos(), part.global(it.table()), it.loads())),
                        schedule.swaps().stream().map(it -> "swap " + List.of(it.dueNanos(), part.global(it.table()))))
                .flatMap(requests -> requests);
    }

    private static List<Integer> busiest(int fromSecond) {
        return WRITES.stream()
                .filter(commit ->
                        commit.dueNanos() >= fromSecond * SECOND && commit.dueNanos() < (fromSecond + 5) * SECOND)
                .collect(Collectors.groupingBy(Plan.Entry::table, Collectors.counting()))
                .entrySet()
                .stream()
                .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
                .limit(10)
                .map(Map.Entry::getKey)
                .toList();
    }

    private static int count(Predicate<Plan.Entry> which) {
        return (int) WRITES.stream().filter(which).count();
    }

    private static Stream<EventFile> filesOf(Plan.Entry commit) {
        return IntStream.range(0, commit.files())
                .mapToObj(ordinal -> WHOLE.writes().file(commit, ordinal));
    }

    private static Stream<Long> daysOf(Plan.Entry commit) {
        return filesOf(commit)
                .map(file -> TimeUnit.MICROSECONDS.toDays(file.timeMicros()))
                .distinct();
    }

    private static List<Plan.Entry> live(Plan plan) {
        return IntStream.range(plan.history(), plan.commits())
                .mapToObj(plan::commit)
                .toList();
    }
}
