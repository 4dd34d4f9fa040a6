package io.tallyhouse.cluster;

import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.Replicas;
import io.tallyhouse.replication.StateMachine;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/** Makes this node route to every group, and hold a replica of those that name it. */
final class Reconciler {
    private final String self;
    private final Replicas replicas;
    private final IntFunction<StateMachine> shardMachines;
    private final Set<Integer> hosted = new HashSet<>();

    Reconciler(String self, Replicas replicas, IntFunction<StateMachine> shardMachines) {
        this.self = self;
        this.replicas = replicas;
        this.shardMachines = shardMachines;
    }

    void follow(Map<Integer, List<String>> groups) {
        groups.forEach((group, members) -> {
            replicas.route(group, members);
            if (members.contains(self) && !hosted.contains(group)) {
                replicas.host(group, members, group == Groups.ROOT ? new RootMachine() : shardMachines.apply(group));
                hosted.add(group);
            }
        });
    }
}
