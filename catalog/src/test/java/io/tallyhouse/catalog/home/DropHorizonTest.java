package io.tallyhouse.catalog.home;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.TableId;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A home forgets old drops, and must still tell dropped tables from living ones. */
final class DropHorizonTest {
    private static final Duration KEPT = Duration.ofHours(49);

    private final MemoryHome cluster = new MemoryHome(3);
    private final int home = cluster.tenant.homeShard();

    @BeforeEach
    void beginTheHorizon() {
        churn(1);
    }

    @Test
    void theRowsDoNotGrowWithTheDrops() {
        churn(10);
        passDays();
        long rows = rowsOfDrops();

        churn(2500);
        assertThat(rowsOfDrops()).isGreaterThanOrEqualTo(rows + 2500);
        passDays();

        assertThat(rowsOfDrops()).isEqualTo(rows);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForgottenDropOutlivesTheRebuildOfTheTablesShard(boolean droppedBehindTheHorizon) {
        List<TableId> kept = createAway("kept");
        List<TableId> dropped = createAway("dropped");
        List<Runnable> rebuilds = cluster.shardIds.stream()
                .filter(shard -> shard != home)
                .map(cluster.groups::saveForRebuild)
                .toList();
        if (droppedBehindTheHorizon) {
            churn(1);
            passDays();
        }
        dropped.forEach(table -> cluster.drop(nameOf(table)));
        passDays();
        assertThat(rowsOfDrops()).isLessThan(2 + 12 - dropped.size() + 1);

        rebuilds.forEach(Runnable::run);
        cluster.sweepAfter(Duration.ofSeconds(1));
        cluster.home.review().runIfWanted();

        assertThat(dropped)
                .allMatch(
                        table -> cluster.tables.lifecycle().naming(table).name().isEmpty());
        assertThat(kept)
                .allMatch(table -> cluster.find(nameOf(table)).orElseThrow().equals(table));
    }

    @Test
    void tablesThatARebuiltHomeHasLostAreNotTakenForDroppedHoweverLateTheReviewComes() {
        Runnable rebuild = cluster.groups.saveForRebuild(home);
        List<TableId> lost = createAway("lost");
        rebuild.run();
        churn(100);
        passDays();
        passDays();

        cluster.home.review().runIfWanted();
        passDays();
        cluster.groups.saveForRebuild(home).run();
        cluster.sweepAfter(Duration.ofSeconds(1));
        cluster.home.review().runIfWanted();

        assertThat(lost)
                .allMatch(table -> cluster.find(nameOf(table)).orElseThrow().equals(table));
        assertThat(rowsOfDrops()).isLessThan(20);
    }

    /** Those of six new tables that are not in the home's own shard. */
    private List<TableId> createAway(String prefix) {
        List<TableId> tables = IntStream.range(0, 6)
                .mapToObj(number -> cluster.create(prefix + number))
                .filter(table -> table.shard() != home)
                .toList();
        assertThat(tables).isNotEmpty();
        return tables;
    }

    private String nameOf(TableId table) {
        return cluster.tables.lifecycle().naming(table).name().orElseThrow().getName();
    }

    private void churn(int tables) {
        for (int left = tables; left > 0; left--) {
            cluster.create("brief");
            cluster.drop("brief");
        }
    }

    private void passDays() {
        cluster.sweepAfter(KEPT);
        cluster.sweepAfter(KEPT);
    }

    /** Of drops, of living tables, and the horizon. */
    private long rowsOfDrops() {
        return cluster.groups.rows(home).keys().stream()
                .filter(key -> List.of(0x87, 0x90, 0x91).contains(Byte.toUnsignedInt(key[Integer.BYTES])))
                .count();
    }
}
