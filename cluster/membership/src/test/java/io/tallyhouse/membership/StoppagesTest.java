package io.tallyhouse.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.Stoppage;
import io.tallyhouse.model.Stoppage.Cause;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoppagesTest {
    @Test
    void partsWithOneReasonShareAParagraphAndTheGravestCauseCounts() {
        List<Stoppage> seen = new ArrayList<>();
        for (String part : List.of("store", "shard 10", "shard 2", "shard 1", "shard 3", "root", "shard 9")) {
            seen.add(new Stoppage(part, Cause.MEMBERS_SILENT, List.of("b"), List.of()));
            seen.add(new Stoppage(
                    part, Cause.MAJORITY_LOST, part.equals("root") ? List.of("b", "a") : List.of("a", "b"), List.of()));
        }
        seen.add(new Stoppage("shard 5", Cause.WITNESSES_SILENT, List.of("c"), List.of("d")));

        assertThat(Stoppages.explain(Stoppages.decode(Stoppages.encode(seen))))
                .satisfiesExactly(
                        lost -> assertThat(lost)
                                .startsWith("each of root, shards 1-3, 9-10, store is stopped")
                                .contains("a, b", "tallyhouse rebuild")
                                .doesNotContain("vouch"),
                        rebooted -> assertThat(rebooted)
                                .startsWith("shard 5 is stopped")
                                .contains("tallyhouse nodes vouch"));
    }
}
