package io.tallyhouse.membership.root;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.membership.ClusterHome;
import io.tallyhouse.membership.ClusterMap;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.upgrade.Level;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copy of the map. A version is on disk before anything acts on it. */
public final class MapKeeper implements Cluster {
    private static final Logger LOG = LoggerFactory.getLogger(MapKeeper.class);
    private static final Duration LONGEST_SAVE = Duration.ofSeconds(2);

    private record Copy(Topology topology, ClusterMap map) {
        Copy(Topology topology) {
            this(topology, topology.toMap());
        }
    }

    private final ClusterHome home;
    private final MapFile file;
    private final MapFile beforeLoss;
    private final List<Consumer<ClusterMap>> listeners = new ArrayList<>();
    private volatile Copy copy;
    private volatile boolean seeking;
    private volatile Optional<Stopwatch> unsaved = Optional.empty();

    public MapKeeper(ClusterHome home) throws IOException {
        this.home = home;
        this.file = new MapFile(home.mapFile());
        this.beforeLoss = new MapFile(home.mapFile().resolveSibling("map-before-loss"));
        this.copy = new Copy(file.read().orElse(Topology.NONE));
        enterClusterOf(copy.topology());
    }

    public Topology topology() {
        return copy.topology();
    }

    @Override
    public ClusterMap map() {
        return copy.map();
    }

    @Override
    public synchronized void watch(Consumer<ClusterMap> listener) {
        listeners.add(listener);
        listener.accept(map());
    }

    /** A save that fails is tried again at each heartbeat, and one that hangs holds the lock. */
    public boolean cannotSave() {
        return unsaved.filter(since -> since.elapsed().compareTo(LONGEST_SAVE) > 0)
                .isPresent();
    }

    /** The last map that had more shards than the next, which only a rebuilt root group can bring about. */
    public Optional<Topology> mapBeforeLoss() {
        try {
            return beforeLoss.read();
        } catch (IOException problem) {
            throw Failure.UNAVAILABLE.because(
                    "cannot read " + beforeLoss.path() + ": " + problem.getMessage(), problem);
        }
    }

    public Level preparedLevel() {
        return home.preparedLevel();
    }

    public void prepare(Level level) {
        try {
            home.prepare(level);
        } catch (IOException problem) {
            throw Failure.UNAVAILABLE.because("cannot stamp the data directory: " + problem.getMessage(), problem);
        }
    }

    public boolean belongsToACluster() {
        return home.cluster().isPresent();
    }

    /** While a node has no map that it can trust, any is better. */
    public void setSeeking(boolean newSeeking) {
        seeking = newSeeking;
    }

    /** The map is from an earlier release. */
    public boolean awaitsIdentity() {
        return topology().version() > 0 && !topology().identity().isKnown();
    }

    /** Takes a peer's map. Unless both maps name their cluster, the peer may be of any, so it waits for the root group. */
    public void hear(ByteString stored) {
        if (!stored.isEmpty()
                && (seeking || (StoredMaps.parse(stored).identity().isKnown() && !awaitsIdentity()))) {
            adopt(stored);
        }
    }

    /** Takes a map that the root group has committed, if it is newer. Empty bytes are no news. */
    public synchronized void adopt(ByteString stored) {
        // A root group that was rebuilt while this node was away may have lost the level, which the shards have not.
        Topology offered = (stored.isEmpty() ? Topology.NONE : StoredMaps.parse(stored))
                .raisedTo(topology().level());
        if (offered.version() > topology().version()
                && (offered.identity().isKnown() || !belongsToACluster())
                && (!awaitsIdentity() || offered.accountsForNodesOf(topology()))) {
            unsaved = unsaved.or(() -> Optional.of(Stopwatch.createStarted()));
            try {
                enterClusterOf(offered);
                if (offered.groups().size() < topology().groups().size()) {
                    beforeLoss.write(topology());
                }
                file.write(offered);
                unsaved = Optional.empty();
            } catch (IOException problem) {
                throw Failure.UNAVAILABLE.because("cannot save the cluster map: " + problem.getMessage(), problem);
            }
            copy = new Copy(offered);
            LOG.debug("Following version {} of the cluster map", offered.version());
            listeners.forEach(listener -> listener.accept(map()));
        }
    }

    private void enterClusterOf(Topology topology) throws IOException {
        if (topology.identity().isKnown()) {
            home.enter(topology.identity().id());
        }
        home.activate(topology.level());
    }
}
