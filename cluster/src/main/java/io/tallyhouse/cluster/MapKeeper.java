package io.tallyhouse.cluster;

import com.google.protobuf.ByteString;
import io.tallyhouse.cluster.wire.MapQuery;
import io.tallyhouse.cluster.wire.RootCommand;
import io.tallyhouse.cluster.wire.StoredMap;
import io.tallyhouse.cluster.wire.StoredNode;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.Groups;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this node's copy of the map up to date. A version is on disk before anything acts on it. */
final class MapKeeper implements Cluster {
    private static final Logger LOG = LoggerFactory.getLogger(MapKeeper.class);
    private static final long FOUNDING_RETRY_MS = 100;

    private final MapFile file;
    private final Groups groups;
    private final List<Consumer<ClusterMap>> listeners = new ArrayList<>();
    private volatile StoredMap stored;
    private volatile ClusterMap map;

    MapKeeper(MapFile file, Groups groups, StoredMap stored) {
        this.file = file;
        this.groups = groups;
        this.stored = stored;
        this.map = StoredMaps.toMap(stored);
    }

    /** Waits for the root group's map, which is {@code proposal} only if the cluster is new. */
    static StoredMap found(Groups groups, StoredMap proposal) throws InterruptedException {
        ByteString command = RootCommand.newBuilder().setFound(proposal).build().toByteString();
        for (String lastProblem = ""; ; Thread.sleep(FOUNDING_RETRY_MS)) {
            try {
                return StoredMaps.parse(Futures.await(groups.propose(Groups.ROOT, command)));
            } catch (RequestException problem) {
                if (!problem.getMessage().equals(lastProblem)) {
                    lastProblem = problem.getMessage();
                    LOG.info(
                            "Waiting for the root group on {}: {}",
                            proposal.getRoot().getNodesList(),
                            lastProblem);
                }
            }
        }
    }

    StoredMap stored() {
        return stored;
    }

    @Override
    public ClusterMap map() {
        return map;
    }

    @Override
    public synchronized void watch(Consumer<ClusterMap> listener) {
        listeners.add(listener);
        listener.accept(map);
    }

    /** Fetches a newer map, first telling the root group this node's addresses if it has them wrong. */
    void refresh(StoredNode self) throws IOException {
        ByteString reply = Futures.await(
                RootMachine.announce(stored, self).equals(stored)
                        ? groups.query(
                                Groups.ROOT,
                                MapQuery.newBuilder()
                                        .setKnownVersion(stored.getVersion())
                                        .build()
                                        .toByteString())
                        : groups.propose(
                                Groups.ROOT,
                                RootCommand.newBuilder()
                                        .setAnnounce(self)
                                        .build()
                                        .toByteString()));
        if (!reply.isEmpty()) {
            adopt(StoredMaps.parse(reply));
        }
    }

    private synchronized void adopt(StoredMap newer) throws IOException {
        if (newer.getVersion() > stored.getVersion()) {
            file.write(newer);
            stored = newer;
            map = StoredMaps.toMap(newer);
            LOG.info("Following version {} of the cluster map", newer.getVersion());
            listeners.forEach(listener -> listener.accept(map));
        }
    }
}
