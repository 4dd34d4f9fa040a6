package io.tallyhouse.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.runtime.AllowedCores;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoreSharesTest {
    private final List<Integer> cores = AllowedCores.parse("\t2,4-14,20").numbers();

    @Test
    void eachNodeHasCoresOfItsOwnAndThoseLeftOver() {
        assertThat(CoreShares.share(cores, 0, 3)).containsExactly(2, 4, 5, 6, 20);
        assertThat(CoreShares.share(cores, 2, 3)).containsExactly(11, 12, 13, 14, 20);
    }

    @Test
    void aLoneNodeAndCrowdedNodesHaveThemAll() {
        assertThat(CoreShares.share(cores, 0, 1)).isEqualTo(cores);
        assertThat(CoreShares.share(cores, 3, 4)).isEqualTo(cores);
    }
}
