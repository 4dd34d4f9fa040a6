package io.tallyhouse.simulation.cluster;

import io.tallyhouse.replication.replica.Probes;
import io.tallyhouse.replication.wire.LeaderRequest;
import io.tallyhouse.replication.wire.MemberChange;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.replication.wire.Probe;
import io.tallyhouse.transport.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every move of a replica passes through four voters, of which MicroRaft would let two commit. */
class FourVotersTest extends ScriptedRun {
    /** The old leader needs only one vote under its uncommitted removal, so two others must not commit without it. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRemovalThatOnlyADeposedLeaderHoldsLosesNoCommand(long seed) {
        run(seed, 4, () -> {
            SimulatedMachine deposed = leader();
            List<SimulatedMachine> others = new ArrayList<>(holders);
            others.remove(deposed);
            SimulatedMachine removed = others.getFirst();
            others.forEach(other -> cut(deposed, other));
            proposeRemoval(deposed, removed);
            while (others.stream().noneMatch(this::leadsShard)) {
                world.sleep(10_000);
            }
            SimulatedMachine successor =
                    others.stream().filter(this::leadsShard).findFirst().orElseThrow();
            SimulatedMachine laggard = successor == others.getLast() ? others.get(1) : others.getLast();
            laggard.kill();
            others.remove(laggard);
            cluster.network().heal();
            others.forEach(other -> List.of(deposed, laggard).forEach(apart -> cut(other, apart)));

            attempt(() -> write(successor));
            laggard.start();
            world.sleep(3 * SECOND);
            attempt(() -> read(deposed));

            cluster.network().heal();
            world.await(
                    deposed.ask(node -> node.replicas().changeMembers(1, cluster.members(1)), Duration.ofSeconds(60)));
            read(successor);
        });
    }

    private void proposeRemoval(SimulatedMachine leader, SimulatedMachine removed) {
        Members members = world.await(Probes.ask(
                        leader.endpoint(),
                        List.of(leader.id()),
                        Probe.newBuilder().setGroup(1).build()))
                .getFirst()
                .getCommitted();
        LeaderRequest.Builder request = LeaderRequest.newBuilder().setGroup(1);
        request.getChangeBuilder()
                .setKind(MemberChange.Kind.REMOVE)
                .setMembers(members)
                .setMember(members.getVoters(holders.indexOf(removed)));
        leader.endpoint().call(leader.id(), Service.PROPOSAL, request.build().toByteString(), Duration.ofSeconds(1));
    }

    private boolean leadsShard(SimulatedMachine machine) {
        return machine.led().contains(1);
    }
}
