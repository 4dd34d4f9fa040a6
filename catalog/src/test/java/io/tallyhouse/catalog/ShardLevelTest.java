package io.tallyhouse.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.catalog.client.HomeBackups;
import io.tallyhouse.catalog.client.queries.QueryLedger;
import io.tallyhouse.catalog.client.shard.ShardClient;
import io.tallyhouse.catalog.machine.ShardMachine;
import io.tallyhouse.catalog.machine.dispatch.TableMachine;
import io.tallyhouse.catalog.machine.home.HomeMachine;
import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.protocol.ShardSection;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.tables.Nothing;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.MemoryGroups;
import io.tallyhouse.runtime.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class ShardLevelTest {
    private final MemoryGroups groups =
            new MemoryGroups().host(1, new ShardMachine(new TableMachine(), new HomeMachine()));

    @ParameterizedTest
    @EnumSource
    void aShardRisesWithTheFirstCommandOfALevelAndNeverGoesBack(ShardSection section) {
        groups.setLevel(Level.FIVE);
        propose(section);
        assertThat(ShardLevel.of(groups.rows(1))).isEqualTo(Level.FIVE);

        groups.setLevel(Level.SIX);
        propose(section);
        assertThat(ShardLevel.of(groups.rows(1))).isEqualTo(Level.SIX);

        groups.setLevel(Level.FIVE);
        propose(section);
        assertThat(ShardLevel.of(groups.rows(1))).isEqualTo(Level.SIX);
    }

    @Test
    void aCommandOfAnUnknownLevelHaltsTheReplica() {
        HomeCommand command = HomeCommand.newBuilder()
                .setAskForReview(true)
                .setRules(Level.NEWEST.rules() + 1)
                .build();

        assertThatThrownBy(() -> groups.propose(1, ShardSection.HOME.address(command.toByteString())))
                .hasRootCauseMessage("release 0.7.0 cannot follow level 8; run a later release");
    }

    @Test
    void aChangeIsRefusedUntilItsLevelIsActive() {
        groups.setLevel(Level.FIVE);
        assertThatThrownBy(() -> groups.require(Change.LEVELS))
                .hasMessageContainingAll("needs level 6", "is at level 5", "tallyhouse upgrade finalize");

        groups.setLevel(Level.SIX);
        groups.require(Change.LEVELS);
    }

    private void propose(ShardSection section) {
        switch (section) {
            case TABLES ->
                new ShardClient(groups, () -> 1, Settings.DEFAULTS)
                        .execute(ShardClient.command(ShardClient.wholeShard(1))
                                .setBeginEra(Nothing.getDefaultInstance()));
            case HOME -> new HomeBackups(groups).askForReview();
            case QUERIES -> new QueryLedger(groups, 1).beat(QueryCommand.Beat.newBuilder());
        }
    }
}
