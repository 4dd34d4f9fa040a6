package io.tallyhouse.simulation.cluster;

import io.tallyhouse.simulation.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** The links between machines, each way. */
final class SimulatedNetwork {
    enum Cut {
        /** Loses everything, and the connections stay up. */
        SILENT,
        /** The connections are broken, and both ends know it. */
        BROKEN,
        /** Loses one message in four. */
        LOSSY,
        /** Loses messages, as a full inbox does, but no calls. */
        ONLY_CALLS,
        /** Adds up to half a second. */
        SLOW
    }

    private final World world;
    private final List<SimulatedMachine> machines;
    private final Map<List<String>, Cut> cuts = new HashMap<>();

    SimulatedNetwork(World world, List<SimulatedMachine> machines) {
        this.world = world;
        this.machines = machines;
    }

    SimulatedMachine machine(String id) {
        return machines.get(id.charAt(0) - 'a');
    }

    void cut(String from, String to, Cut cut) {
        cuts.put(List.of(from, to), cut);
    }

    void heal() {
        cuts.clear();
    }

    boolean isConnected(String from, String to) {
        return machine(to).seemsUp() && cut(from, to) != Cut.BROKEN && cut(to, from) != Cut.BROKEN;
    }

    void heal(String from, String to) {
        cuts.remove(List.of(from, to));
    }

    boolean carriesOnlyCalls(String from, String to) {
        return cut(from, to) == Cut.ONLY_CALLS;
    }

    /** How long a message takes; empty if it is lost. */
    OptionalLong travelNanos(String from, String to) {
        Cut cut = cut(from, to);
        if (cut == Cut.SILENT
                || !isConnected(from, to)
                || (cut == Cut.LOSSY && world.chance().oneIn(4))) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(world.chance().nanos(0.05, cut == Cut.SLOW ? 500 : 2));
    }

    private Cut cut(String from, String to) {
        return cuts.isEmpty() ? null : cuts.get(List.of(from, to));
    }
}
