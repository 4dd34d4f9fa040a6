package io.tallyhouse.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.tallyhouse.membership.placement.InitialLayout;
import io.tallyhouse.runtime.Settings;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How even a cluster is after nodes were added, or have become slow. */
class GrownClusterTest extends PlannerTestBase {
    /** The shards' rates differ by up to ten times. */
    @ParameterizedTest
    @CsvSource({"3, 3, 300", "3, 6, 300", "3, 9, 300", "3, 9, 10000", "9, 27, 30000"})
    void afterGrowthNoNodeLeadsMuchMoreThanTheMeanOfTheCommands(int before, int after, double total) {
        for (int seed = 0; seed < 10; seed++) {
            found(TestMembers.numbered(before, 1));
            drawRates(seed, total);

            TestMembers.numbered(after, 1).forEach(node -> topology = topology.with(node));
            settle();

            assertThat(Collections.max(commandsLed().values()) / (total / after))
                    .as("seed %d", seed)
                    .isLessThan(1.3);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"4", "1 5", "2 3", "1 4 7", "1 2 6"})
    void slowNodesShardsGoToThoseWithRoomAndComeBack(String positions) {
        for (int seed = 0; seed < 10; seed++) {
            found(TestMembers.numbered(9, 1));
            drawRates(seed, 10_000);
            settle();

            Splitter.on(' ')
                    .split(positions)
                    .forEach(position -> slow.add(
                            topology.nodes().get(Integer.parseInt(position)).id()));
            settle();
            long version = topology.version();
            rounds(20);

            assertThat(commandsLed().keySet()).doesNotContainAnyElementsOf(slow);
            assertThat(Collections.max(commandsLed().values()) * (9 - slow.size()) / 10_000)
                    .isLessThan(1.3);
            assertThat(topology.version()).isEqualTo(version);
            slow.clear();
            settle();
            assertThat(Collections.max(commandsLed().values()) * 9 / 10_000).isLessThan(1.3);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 9, 216, 6", "9, 27, 216, 18", "3, 27, 216, 3", "3, 27, 216, 1", "9, 99, 720, 9", "3, 99, 216, 12"})
    void afterGrowthAStoreNodeHasFewPartners(int before, int after, int groups, int step) {
        topology = InitialLayout.firstMap(
                        TestMembers.numbered(before, 1),
                        new Settings(Map.of(ClusterSettings.PLACEMENT_GROUPS.key(), Integer.toString(groups))))
                .asNextVersion();

        for (int size = before + step; size <= after; size += step) {
            TestMembers.numbered(size, 1).forEach(node -> topology = topology.with(node));
            settle();
        }

        long most = topology.nodes().stream()
                .mapToLong(node -> topology.placementGroups().stream()
                                .filter(group -> group.has(node.id()))
                                .flatMap(group -> group.members().stream())
                                .distinct()
                                .count()
                        - 1)
                .max()
                .orElseThrow();
        assertThat(most).isLessThanOrEqualTo(15);
        assertThat(spread(topology.placementGroups(), Assignment::members)).isLessThanOrEqualTo(1);
    }

    @Test
    void soDoADeadNodesIfTheClusterIsBusy() {
        found(TestMembers.numbered(9, 1));
        String dead = topology.nodes().getLast().id();
        down.add(dead);
        rounds(30);
        assertThat(topology.version()).isOne();

        drawRates(1, 10_000);
        rounds(2);

        assertThat(moves).isZero();
        assertThat(commandsLed()).doesNotContainKey(dead);
        assertThat(Collections.max(commandsLed().values()) * 8 / 10_000).isLessThan(1.3);
        down.clear();
        settle();
        assertThat(Collections.max(commandsLed().values()) * 9 / 10_000).isLessThan(1.3);
    }

    private void drawRates(int seed, double total) {
        double[] shares = new Random(seed).doubles(shards().size(), 1, 10).toArray();
        double sum = Arrays.stream(shares).sum();
        IntStream.range(0, shares.length).forEach(shard -> rates.put(shard + 1, total * shares[shard] / sum));
    }

    private Map<String, Double> commandsLed() {
        Map<String, Double> led = new HashMap<>();
        rates.forEach((shard, rate) ->
                led.merge(topology.groups().get(shard).members().getFirst(), rate, Double::sum));
        return led;
    }
}
