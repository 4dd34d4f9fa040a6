package io.tallyhouse.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.membership.placement.SplitChoice;
import io.tallyhouse.membership.placement.SplitChoice.Weight;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.catalog.ShardSplits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lets the choice run until it wants no more, over tables of known weights. */
class SplitChoiceTest {
    private static final int FOUNDED = 24;
    private static final long LARGE = 1_000_000;

    private final Map<TableId, Weight> tables = new HashMap<>();
    private final Random random = new Random(1);
    private ShardSplits splits = ShardSplits.NONE;

    @ParameterizedTest
    @CsvSource({"3, 10000, 24", "90, 10000, 24", "27, 100000, 96", "90, 200000, 384"})
    void aClusterThatBeganWithThreeNodesGetsTheShardsThatItsLoadCanUse(int nodes, double rate, int shards) {
        addTables(48_000, rate / 48_000, 1);

        assertThat(settle(nodes)).isEqualTo(shards);
    }

    @Test
    void oneHotOrHugeTableCostsOneSplit() {
        addTables(4_800, 0.1, 1);
        tables.put(new TableId(1, 1, 1), new Weight(10_000, 1, 1));
        tables.put(new TableId(1, 2, 1), new Weight(0, 10 * LARGE, 1));

        assertThat(settle(9)).isEqualTo(FOUNDED + 2);
    }

    @Test
    void largeShardsSplitUntilNoneIs() {
        addTables(48_000, 0, 3 * LARGE / 2_000);

        assertThat(settle(3)).isEqualTo(4 * FOUNDED);
    }

    private void addTables(int count, double rate, long entries) {
        for (int table = 0; table < count; table++) {
            tables.put(
                    new TableId(1 + random.nextInt(100), 1 + table % FOUNDED, random.nextLong(TableId.MAX_SERIAL)),
                    new Weight(rate, entries, 1));
        }
    }

    private int settle(int nodes) {
        while (true) {
            Map<Integer, Weight> shards = new HashMap<>();
            tables.forEach((table, weight) -> shards.merge(splits.shardOf(table), weight, SplitChoiceTest::sum));
            List<Integer> chosen = new SplitChoice(splits, shards, nodes, LARGE).choose();
            if (chosen.isEmpty()) {
                return FOUNDED + splits.all().size();
            }
            for (int parent : chosen) {
                int child = FOUNDED + splits.all().size() + 1;
                splits = splits.dividing(parent, child).reaching(child, ShardSplit.Stage.DONE);
            }
        }
    }

    private static Weight sum(Weight one, Weight other) {
        return new Weight(
                one.commandsPerSecond() + other.commandsPerSecond(),
                one.entries() + other.entries(),
                one.tables() + other.tables());
    }
}
