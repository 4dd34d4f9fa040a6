package io.tallyhouse.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Many writers flush at the same moment, on a node that is not overloaded. */
class BurstOfUploadsTest {
    private static final int WRITERS = 200;
    private static final int COMMITTER = 1000;

    private final TestAdmission node = TestAdmission.with(Map.of());
    private final Queue<Pass> underWay = new ArrayDeque<>();

    @Test
    void manyTenantsUploadsBeginAFewAtATimeBesideCommits() {
        commit();

        upload(1000);

        assertThat(underWay).hasSize(16);
    }

    @Test
    void aBurstThatLastsGetsEverMoreOfTheWindowButKeepsNoCommitWaiting() {
        commit();
        upload(2000);

        serve(20, 16);
        int early = underWay.size();
        serve(30, 16);

        assertThat(underWay).hasSizeGreaterThan(2 * early);
        assertThat(turnsOfCommits(500)).allMatch(CompletableFuture::isDone);
    }

    @Test
    void onePauseIsNoCongestion() {
        upload(50);
        node.nanos().addAndGet(200_000_000);
        serve(1, 50);

        assertThat(turnsOfCommits(500)).allMatch(CompletableFuture::isDone);
    }

    @Test
    void aBurstThatFindsTheLastOnesTailIsNotRefused() {
        upload(1300);
        serve(110, 10);

        upload(1500);
        serve(1, 10);

        assertThat(node.admission().isOverloaded()).isFalse();
    }

    @Test
    void longWorkStandsBackEvenOnACongestedNodeButNotForLong() {
        upload(90);
        node.nanos().addAndGet(200_000_000);
        serve(3, 30);
        assertThat(turnsOfCommits(1000)).as("once congested").anyMatch(turn -> !turn.isDone());

        node.advanceMs(100);
        assertThat(node.scheduler().status().places()).isEqualTo(1);

        node.advanceMs(100);
        assertThat(node.scheduler().status().places()).isGreaterThan(1);
    }

    @Test
    void onACongestedNodeATenantsCommitsGoBeforeItsOwnUploads() {
        upload(1500);
        serve(80, 16);
        List<CompletableFuture<Void>> commits = turnsOfCommits(2000);
        List<CompletableFuture<Void>> uploads = turnsOf(Work.UPLOAD, 2000);

        while (!underWay.isEmpty()) {
            underWay.remove().finish(Pass.Outcome.DONE, 0);
        }

        assertThat(commits.getLast()).isNotDone();
        assertThat(uploads).filteredOn(CompletableFuture::isDone).hasSize(1);
    }

    private void upload(int files) {
        for (int file = 0; file < files; file++) {
            Pass pass = node.admission().admit(1 + file % WRITERS, Work.UPLOAD, 5000);
            var _ = pass.turn().thenRun(() -> underWay.add(pass));
        }
    }

    /** Each step takes 10 ms, and has one commit. */
    private void serve(int steps, int uploadsEach) {
        for (int step = 0; step < steps; step++) {
            for (int upload = 0; upload < uploadsEach; upload++) {
                underWay.remove().finish(Pass.Outcome.DONE, 0);
            }
            commit();
            node.advanceMs(10);
        }
    }

    private void commit() {
        Pass pass = node.admission().admit(COMMITTER, Work.COMMIT, 500);
        assertThat(pass.turn()).isDone();
        pass.finish(Pass.Outcome.DONE, 0);
    }

    private List<CompletableFuture<Void>> turnsOfCommits(int count) {
        return turnsOf(Work.COMMIT, count);
    }

    private List<CompletableFuture<Void>> turnsOf(Work work, int count) {
        return Stream.generate(
                        () -> node.admission().admit(COMMITTER, work, 500).turn())
                .limit(count)
                .toList();
    }
}
