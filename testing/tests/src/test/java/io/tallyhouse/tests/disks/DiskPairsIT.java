package io.tallyhouse.tests.disks;

import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.tallyhouse.runtime.Scheduling;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/**
 * Every pair of fates on two of three nodes. Each case serves every acknowledged write, or refuses and says why.
 * {@code -Dcases=REGEX} picks some by their names.
 */
@Tag("own-cores-10")
class DiskPairsIT {
    private static final Pattern CHOSEN = Pattern.compile(System.getProperty("cases", ""));
    private static final int CASES_PER_LANE =
            Math.max(10, 320 / Runtime.getRuntime().availableProcessors());

    private record Waiting(Case struck, CompletableFuture<Void> verdict) {}

    private final List<HistoryCluster> lanes = new ArrayList<>();
    private final List<Waiting> cases = new ArrayList<>();

    @TestFactory
    List<DynamicTest> eachServesEveryAcknowledgedWriteOrRefusesAndSaysWhy() {
        for (Case.Third third : Case.Third.values()) {
            Queue<Waiting> queue = new ConcurrentLinkedQueue<>();
            Case.all(third).stream()
                    .filter(struck -> CHOSEN.matcher(struck.toString()).find())
                    .forEach(struck -> queue.add(new Waiting(struck, new CompletableFuture<>())));
            cases.addAll(queue);
            for (int left = Math.ceilDiv(queue.size(), CASES_PER_LANE); left > 0; left--) {
                HistoryCluster lane = new HistoryCluster();
                lanes.add(lane);
                Thread.ofPlatform().daemon().start(() -> work(lane, third, queue));
            }
        }
        return cases.stream()
                .map(each -> dynamicTest(
                        each.struck().toString(), () -> each.verdict().get(10, TimeUnit.MINUTES)))
                .toList();
    }

    @AfterEach
    void closeLanes() throws IOException {
        boolean passed = cases.stream().allMatch(each -> each.verdict().state() == Future.State.SUCCESS);
        for (HistoryCluster lane : lanes) {
            lane.close(!passed);
        }
    }

    private static void work(HistoryCluster lane, Case.Third third, Queue<Waiting> queue) {
        // The nodes inherit it, so that so many starts do not disturb the tests that run beside this one.
        Scheduling.BACKGROUND.applyToThisThread();
        try {
            lane.makeHistory(third);
        } catch (Exception | AssertionError problem) {
            for (Waiting next = queue.poll(); next != null; next = queue.poll()) {
                next.verdict().completeExceptionally(new AssertionError("the history could not be made", problem));
            }
        }
        for (Waiting next = queue.poll(); next != null; next = queue.poll()) {
            try {
                lane.run(next.struck());
                next.verdict().complete(null);
            } catch (Exception | AssertionError problem) {
                next.verdict().completeExceptionally(new AssertionError(next.struck() + ": " + problem, problem));
            }
        }
    }
}
