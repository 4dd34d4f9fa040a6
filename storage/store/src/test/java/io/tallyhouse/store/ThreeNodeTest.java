package io.tallyhouse.store;

import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test three running holders. */
abstract class ThreeNodeTest {
    static final int SMALL = 5_000;
    static final int LARGE = 2_500_000;

    StoreCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path root) {
        cluster = new StoreCluster(root, 3).startAll();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    /** A caller with no disk that gives up soon, for calls that must fail. */
    ObjectStore impatient() {
        cluster.restartWith(StoreCluster.CLIENT, StoreSettings.REQUEST_TIMEOUT, 500);
        return cluster.via(StoreCluster.CLIENT);
    }

    List<StoredObject> putMany(String node, String prefix, int count) {
        Queue<StoredObject> objects = new ConcurrentLinkedQueue<>();
        Concurrently.forEach(
                IntStream.range(0, count).boxed().toList(),
                64,
                number -> objects.add(cluster.put(node, prefix + number, contentOf(prefix + number))));
        return objects.stream().sorted(Comparator.comparing(StoredObject::key)).toList();
    }

    static byte[] contentOf(String key) {
        return StoreCluster.bytes(key.hashCode(), SMALL);
    }

    void deleteAll(String node, List<StoredObject> objects) {
        cluster.via(node).deleteAll(objects.stream().map(StoredObject::version).toList());
    }

    /** Reads with every other node's copies out of reach. */
    byte[] readOwnCopy(String node, StoredObject object) throws IOException {
        cluster.refuse((_, request) -> request.hasRead() || request.hasReads());
        try {
            return cluster.read(node, object);
        } finally {
            cluster.heal();
        }
    }

    /** Restarts the holders so that each runs its background jobs once and then not again. */
    void stopMaintenance() {
        cluster.holders.forEach(node -> cluster.restartWith(node, StoreSettings.MAINTENANCE_INTERVAL, 3_600_000));
    }
}
