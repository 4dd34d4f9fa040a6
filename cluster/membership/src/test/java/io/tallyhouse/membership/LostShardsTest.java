package io.tallyhouse.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.membership.placement.InitialLayout;
import io.tallyhouse.membership.root.Topology;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.catalog.ShardSplits;
import io.tallyhouse.runtime.Settings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostShardsTest {
    private final Topology rebuilt = InitialLayout.firstMap(TestMembers.numbered(3, 1), Settings.DEFAULTS);
    private final Topology remembered = withNewestSplit(withNewestSplit(rebuilt, 11), 12);

    @Test
    void aGrandchildComesBackWithItsParent() {
        Topology settled =
                LostShards.withNeededOf(remembered, rebuilt, split -> split.getParent() == rebuilt.openShards());

        assertThat(settled.groups()).isEqualTo(remembered.groups());
    }

    @Test
    void butNotUnderANewShardThatHasItsParentsNumber() {
        Topology splitAgain = withNewestSplit(rebuilt, 21);

        assertThat(LostShards.withNeededOf(remembered, splitAgain, _ -> true).groups())
                .isEqualTo(splitAgain.groups());
    }

    private static Topology withNewestSplit(Topology before, long identity) {
        int child = before.groups().size();
        List<Assignment> groups = new ArrayList<>(before.groups());
        groups.add(groups.getLast().identifiedAs(identity));
        List<ShardSplit> splits = new ArrayList<>(before.splits().all());
        splits.add(ShardSplit.newBuilder().setParent(child - 1).setChild(child).build());
        return before.withGroups(groups, before.openShards()).withSplits(new ShardSplits(splits));
    }
}
