package io.tallyhouse.backup;

import io.tallyhouse.backup.wire.StepRequest;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps the collector from what a backup has yet to copy. Each renewal says how far the backup has come. */
final class Hold implements AutoCloseable {
    private final Set<Integer> copiedFamilies = ConcurrentHashMap.newKeySet();
    private final Renewal renewal;
    private volatile boolean objectsListed;

    Hold(ClusterSteps cluster, long id, Duration lease) {
        renewal = new Renewal(
                lease,
                () -> cluster.once(StepRequest.newBuilder()
                        .setId(id)
                        .setKeepHoldMs(lease.toMillis())
                        .setObjectsListed(objectsListed)
                        .addAllCopiedFamilies(Set.copyOf(copiedFamilies))));
    }

    /** The backup needs no object that is newer. */
    void objectsAreListed() {
        objectsListed = true;
    }

    void letGoOf(int family) {
        copiedFamilies.add(family);
    }

    @Override
    public void close() {
        renewal.close();
    }
}
