package io.tallyhouse.server;

import io.tallyhouse.membership.ClusterHome;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.transport.NettyTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Binds a node's directory and its connections to one cluster together. */
record NodeHome(DataDirectory directory, NettyTransport transport, boolean isCurrent) implements ClusterHome {
    @Override
    public Path mapFile() {
        return directory.mapFile();
    }

    @Override
    public Optional<String> cluster() {
        return directory.cluster();
    }

    @Override
    public boolean mayFound() {
        return NewCluster.isAskedFor(directory.path());
    }

    @Override
    public void enter(String cluster) throws IOException {
        directory.enter(cluster);
        transport.setCluster(cluster);
    }

    @Override
    public Level preparedLevel() {
        return directory.level();
    }

    @Override
    public void prepare(Level level) throws IOException {
        synchronized (directory) {
            directory.raiseTo(level);
            transport.requireOfPeers(directory.level());
        }
    }

    @Override
    public void activate(Level level) throws IOException {
        prepare(level);
        transport.setLevel(level);
    }
}
