package io.tallyhouse.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.RequestException;
import java.util.List;
import org.junit.jupiter.api.Test;

class SecondedReadTest extends ScriptedRun {
    @Test
    void aReadThatAVoterForwardsNeedsNoHeartbeat() {
        run(1, 3, () -> {
            SimulatedMachine leader = leader();
            write(leader);
            loseRaftMessages();
            long beforeNanos = world.nowNanos();

            read(others(leader).getFirst());

            world.require(world.nowNanos() - beforeNanos < SECOND / 5, () -> "the read waited");
            assertThatThrownBy(() -> read(leader)).isInstanceOf(RequestException.class);
            cluster.network().heal();
        });
    }

    @Test
    void oneSecondIsTooFewAmongFiveVoters() {
        run(1, 5, () -> {
            SimulatedMachine leader = leader();
            write(leader);
            loseRaftMessages();

            assertThatThrownBy(() -> read(others(leader).getFirst())).isInstanceOf(RequestException.class);
            cluster.network().heal();
        });
    }

    @Test
    void aNodeWithoutAVoteCannotSecond() {
        run(1, 3, () -> {
            SimulatedMachine outsider = cluster.machines().stream()
                    .filter(machine -> !holders.contains(machine))
                    .findFirst()
                    .orElseThrow();
            write(outsider);
            loseRaftMessages();

            assertThatThrownBy(() -> read(outsider)).isInstanceOf(RequestException.class);
            cluster.network().heal();
        });
    }

    private List<SimulatedMachine> others(SimulatedMachine leader) {
        return holders.stream().filter(holder -> !holder.equals(leader)).toList();
    }

    private void loseRaftMessages() {
        holders.forEach(from ->
                others(from).forEach(to -> cluster.network().cut(from.id(), to.id(), SimulatedNetwork.Cut.ONLY_CALLS)));
    }
}
