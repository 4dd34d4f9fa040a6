package io.tallyhouse.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.cli.admin.StatusReport;
import io.tallyhouse.client.ClusterStatus;
import java.net.URI;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator takes the next node down when {@code status} says that all is well. */
class StatusReportTest {
    @Test
    void healthyShardsAreNotWellWhileANodeHasYetToSayHowItsStoreIs() {
        StatusReport starting = withFigures(Map.of());

        assertThat(starting.isWell()).isFalse();
        assertThat(starting.lines(false)).anyMatch(line -> line.endsWith("starting or stopping"));
        assertThat(withFigures(Map.of("store.recovering", 0.0)).isWell()).isTrue();
    }

    @Test
    void slowedWritersAreMentionedAndAreNoTrouble() {
        StatusReport slowed = withFigures(Map.of("tallyhouse.slowed.tables", 3.0));

        assertThat(slowed.isWell()).isTrue();
        assertThat(slowed.lines(false)).anyMatch(line -> line.contains("being slowed") && line.contains("3 tables"));
        assertThat(withFigures(Map.of("tallyhouse.slowed.tables", 0.0)).lines(false))
                .noneMatch(line -> line.contains("slowed"));
    }

    @Test
    void aStuckFlushIsATrouble() {
        StatusReport stuck = withFigures(Map.of("disk.flush.stuck", 1.0));

        assertThat(stuck.isWell()).isFalse();
        assertThat(stuck.lines(false)).anyMatch(line -> line.endsWith("flush stuck"));
    }

    @ParameterizedTest
    @CsvSource({
        "replication.disk.full, disk full",
        "replication.disk.failing, disk failing",
        "cluster.map.unsaved, disk failing"
    })
    void aBadDiskIsATroubleWithoutAStoreToo(String figure, String trouble) {
        StatusReport report = withFigures(Map.of(figure, 1.0));

        assertThat(report.isWell()).isFalse();
        assertThat(report.lines(false)).anyMatch(line -> line.endsWith(trouble));
    }

    @ParameterizedTest
    @CsvSource({"store.copies.wanted, 1, lacks copies", "store.repair.backlog.age.seconds, 60, partners behind"})
    void soIsAFileThatLacksACopy(String figure, double value, String trouble) {
        StatusReport report = withFigures(Map.of(figure, value));

        assertThat(report.isWell()).isFalse();
        assertThat(report.lines(false)).anyMatch(line -> line.endsWith(trouble));
    }

    @ParameterizedTest
    @CsvSource({"0.1, true", "16, false"})
    void theVerdictWaitsForRecentWritesToBeConfirmed(double laterAge, boolean well) {
        Iterator<Double> ages = List.of(14.0, laterAge).iterator();

        StatusReport report =
                StatusReport.onceConfirmed(() -> withFigures(Map.of("store.repair.backlog.age.seconds", ages.next()))
                        .status());

        assertThat(report.isWell()).isEqualTo(well);
    }

    @Test
    void writesThatPartnersAreAboutToConfirmAreNone() {
        assertThat(withFigures(Map.of("store.repair.backlog.age.seconds", 3.0)).isWell())
                .isTrue();
    }

    @Test
    void aNodeThatIsStillLeavingIsNotWell() {
        assertThat(of("leaving", Map.of("store.recovering", 0.0)).isWell()).isFalse();
    }

    private static StatusReport withFigures(Map<String, Double> figures) {
        return of("active", figures);
    }

    private static StatusReport of(String state, Map<String, Double> figures) {
        URI url = URI.create("http://127.0.0.1:8100");
        var node = new ClusterStatus.Node(
                "a", url, url, null, null, state, true, 0, false, false, List.of("store"), 1, 0, figures);
        var root = new ClusterStatus.Shard(0, "a", List.of("a"), List.of(), List.of(), true, Map.of(), 0, null, false);
        return new StatusReport(new ClusterStatus(true, 0, List.of(node), root, List.of(), List.of()));
    }
}
