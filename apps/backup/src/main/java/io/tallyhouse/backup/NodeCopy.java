package io.tallyhouse.backup;

import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.backup.wire.StepReply;
import io.tallyhouse.backup.wire.StepRequest;
import io.tallyhouse.client.http.Exchange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** Has the nodes write packs straight to a place in a bucket, so that no byte passes through the command. */
final class NodeCopy {
    /** Nodes that have refused this many, and written none, cannot use the place. */
    private static final int MOST_REFUSALS = 8;

    /** A node writes only a few at once, and the command may have been given few nodes' addresses. */
    private static final Duration QUEUEING = Duration.ofMinutes(1);

    private final ClusterSteps cluster;
    private final String place;
    private final int nodes;
    private final CopyProgress progress;
    private final AtomicInteger refusals = new AtomicInteger();
    private final LongAdder bytesByNodes = new LongAdder();
    private final LongAdder bytesByBucket = new LongAdder();

    /** @param nodes zero if they cannot write there */
    NodeCopy(ClusterSteps cluster, String place, int nodes, CopyProgress progress) {
        this.cluster = cluster;
        this.place = place;
        this.nodes = nodes;
        this.progress = progress;
    }

    int nodes() {
        return nodes;
    }

    long bytesByNodes() {
        return bytesByNodes.sum();
    }

    long bytesByBucket() {
        return bytesByBucket.sum();
    }

    /** If it returns false, the command must copy them itself, which also shows whether any is lost. */
    boolean tryToPack(String backup, int family, List<SavedObject> objects) {
        if (nodes == 0 || (refusals.get() >= MOST_REFUSALS && bytesByNodes() + bytesByBucket() == 0)) {
            return false;
        }
        long bytes = ObjectParts.totalBytes(objects);
        StepReply reply = cluster.takeAllowing(
                StepRequest.newBuilder()
                        .setShard(family)
                        .setWritePack(StepRequest.WritePack.newBuilder()
                                .setPlace(place)
                                .setBackup(backup)
                                .addAllObjects(objects)),
                Exchange.timeToMove(bytes).plus(QUEUEING));
        if (!reply.getUnwrittenBecause().isEmpty()) {
            if (refusals.getAndIncrement() == 0) {
                progress.say("What the nodes cannot copy passes through this command: " + reply.getUnwrittenBecause());
            }
            return false;
        }
        (reply.getCopiedByBucket() ? bytesByBucket : bytesByNodes).add(bytes);
        progress.awaitTurn(bytes, reply.getCopiedByBucket() ? 0 : bytes / nodes);
        return true;
    }
}
