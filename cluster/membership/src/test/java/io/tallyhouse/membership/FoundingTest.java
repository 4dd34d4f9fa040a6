package io.tallyhouse.membership;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.tallyhouse.membership.placement.InitialLayout;
import io.tallyhouse.runtime.Settings;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoundingTest {
    private static ClusterMap found(List<ClusterNode> nodes) {
        return InitialLayout.firstMap(nodes, Settings.DEFAULTS).toMap();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 9, 27})
    void replicasAreOnDifferentNodesAndLeadersAreEven(int size) {
        ClusterMap map = found(TestMembers.numbered(size, 1));
        assertThat(map.nodes()).containsExactlyInAnyOrderElementsOf(TestMembers.numbered(size, 1));
        assertThat(map.shards()).hasSize(Math.max(24, 8 * size)).containsKeys(1, 24);
        for (Collection<List<String>> groups :
                List.of(map.shards().values(), Lists.transform(map.placementGroups(), Assignment::members))) {
            assertThat(groups)
                    .allSatisfy(members -> assertThat(Set.copyOf(members)).hasSize(Math.min(3, size)));
            Collection<Long> led = groups.stream()
                    .collect(groupingBy(List::getFirst, counting()))
                    .values();
            assertThat(led).hasSize(size);
            assertThat(Collections.max(led) - Collections.min(led)).isLessThanOrEqualTo(1);
        }
    }

    @Test
    void theOrderOfTheFoundersDoesNotMatter() {
        assertThat(found(TestMembers.numbered(5, 1).reversed())).isEqualTo(found(TestMembers.numbered(5, 1)));
    }

    @Test
    void nodesHoldOnlyWhatTheirRolesAllow() {
        ClusterNode catalog = TestMembers.node("c", 1, Set.of(Role.CATALOG));
        ClusterNode worker = TestMembers.node("w", 1, Set.of(Role.WORKER));
        ClusterMap map = found(List.of(catalog, worker, TestMembers.node("s", 1, Set.of(Role.STORE))));
        assertThat(map.shards().values()).containsOnly(List.of("c"));
        assertThat(map.placementGroups()).map(Assignment::members).containsOnly(List.of("s"));

        assertThatThrownBy(() -> found(List.of(catalog, worker))).hasMessageContaining("role STORE");
    }
}
