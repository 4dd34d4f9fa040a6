package io.tallyhouse.store;

import static io.tallyhouse.store.StoreCluster.CLIENT;
import static io.tallyhouse.store.StoreCluster.assertFails;
import static io.tallyhouse.store.StoreCluster.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.store.format.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One delete of keys that have five different sets of holders. Every third key holds another write than it names. */
class BulkDeleteTest {
    private final List<ObjectVersion> doomed = new ArrayList<>();
    private final List<StoredObject> kept = new ArrayList<>();
    private StoreCluster cluster;

    @BeforeEach
    void fill(@TempDir Path root) {
        cluster = new StoreCluster(root, 5, 1).startAll();
        Concurrently.forEach(
                IntStream.range(100, 250).boxed().toList(), 16, key -> cluster.put(CLIENT, "k" + key, bytes(key, 10)));
        for (StoredObject object : remaining()) {
            if (doomed.size() % 3 == 0) {
                kept.add(object);
                doomed.add(new ObjectVersion(object.key(), object.writeId() + 1));
            } else {
                doomed.add(object.version());
            }
        }
        cluster.awaitRepaired();
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void takesTwoCallsToEachNode() {
        Queue<Request> sent = new ConcurrentLinkedQueue<>();
        cluster.refuse((_, request) -> (request.hasPrepare() || request.hasAccept()) && !sent.add(request));

        cluster.via(CLIENT).deleteAll(doomed);

        assertThat(sent).filteredOn(request -> request.getEpochsCount() > 0).hasSize(10);
        assertThat(remaining()).hasSize(50).isEqualTo(kept);
    }

    @Test
    void goesOnWithoutASilentNodeWhichThenCatchesUp() {
        cluster.network.isolate("b");

        cluster.via("a").deleteAll(doomed);

        cluster.heal();
        cluster.awaitRepaired();
        cluster.stop("c");
        assertThat(remaining()).isEqualTo(kept);
    }

    @Test
    void countsNoVoteFromAnotherEpoch() {
        cluster.restart(CLIENT);
        cluster.beginMove("a", "f");
        cluster.holders.forEach(cluster::tell);

        assertFails(Failure.UNKNOWN, "placement", () -> cluster.via(CLIENT).deleteAll(doomed));

        cluster.restart(CLIENT);
        assertThat(remaining()).hasSizeGreaterThan(kept.size());
        cluster.via(CLIENT).deleteAll(doomed);
        assertThat(remaining()).isEqualTo(kept);
    }

    private List<StoredObject> remaining() {
        return cluster.via(CLIENT).list("", "", 1_000);
    }
}
