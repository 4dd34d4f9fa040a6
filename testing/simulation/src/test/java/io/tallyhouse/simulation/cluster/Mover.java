package io.tallyhouse.simulation.cluster;

import io.tallyhouse.model.RequestException;
import io.tallyhouse.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Moves one replica at a time to a spare machine, as placement would: it asks any node, again and again. */
final class Mover {
    private final World world;
    private final SimulatedCluster cluster;
    private boolean moving;

    Mover(World world, SimulatedCluster cluster) {
        this.world = world;
        this.cluster = cluster;
    }

    boolean isMoving() {
        return moving;
    }

    void begin() {
        int shard = 1 + world.chance().below(cluster.shards());
        List<String> before = cluster.members(shard);
        Optional<String> spare = cluster.machines().stream()
                .map(SimulatedMachine::id)
                .filter(node -> !before.contains(node))
                .findFirst();
        if (!moving && spare.isPresent()) {
            moving = true;
            world.spawn(() -> move(shard, before, spare.get()));
        }
    }

    private void move(int shard, List<String> before, String spare) {
        // A shard that is not founded yet would be founded on both lists.
        while (cluster.status(shard).isEmpty()) {
            world.sleep(world.chance().nanos(50, 200));
        }
        List<String> after = new ArrayList<>(before);
        after.set(world.chance().below(after.size()), spare);
        cluster.setMembers(
                shard, Stream.concat(before.stream(), Stream.of(spare)).toList());
        while (!changedMembers(shard, after)) {
            world.sleep(world.chance().nanos(50, 200));
        }
        cluster.setMembers(shard, after);
        world.count("moves");
        moving = false;
    }

    private boolean changedMembers(int shard, List<String> members) {
        try {
            world.await(world.chance()
                    .pick(cluster.machines())
                    .ask(node -> node.replicas().changeMembers(shard, members), Duration.ofMinutes(10)));
            return true;
        } catch (RequestException interrupted) {
            return false;
        }
    }
}
