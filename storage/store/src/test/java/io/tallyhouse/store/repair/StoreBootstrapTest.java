package io.tallyhouse.store.repair;

import static io.tallyhouse.model.Stoppage.Cause.MAJORITY_LOST;
import static io.tallyhouse.store.StoreCluster.CLIENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.tallyhouse.model.Failure;
import io.tallyhouse.store.StoreCluster;
import io.tallyhouse.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store is founded once. */
class StoreBootstrapTest {
    @AutoClose
    private StoreCluster cluster;

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void emptyingEveryStoreDirectoryFoundsNoNewStore(int size) throws IOException {
        cluster = new StoreCluster(root, size);
        cluster.settings.put(StoreSettings.ABSENCE.key(), "200");
        cluster.settings.put(StoreSettings.REQUEST_TIMEOUT.key(), "1000");
        cluster.startAll().restartWith(CLIENT, StoreSettings.REQUEST_TIMEOUT, 60_000);
        cluster.put(CLIENT, "k", new byte[1]);
        cluster.holders.forEach(cluster::stop);
        for (String node : cluster.holders) {
            MoreFiles.deleteRecursively(cluster.directory(node));
            cluster.start(node);
        }

        cluster.awaitStoppage("a", MAJORITY_LOST, cluster.holders, List.of());
        assertThat(cluster.service("a")
                        .rebuild(Instant.MIN)
                        .join()
                        .orElseThrow()
                        .sources())
                .isEmpty();
        assertThat(cluster.via(CLIENT).list("", "", 1_000)).isEmpty();
    }

    @Test
    void aFounderThatIsSlowOrRestartsStillJoins() throws IOException {
        cluster = new StoreCluster(root, 3);
        cluster.intercept((from, _, _) -> from.equals("a")
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(Failure.UNKNOWN.because("lost by the test")));
        cluster.holders.forEach(cluster::start);
        cluster.awaitCaughtUp("a");
        cluster.powerOff("b");
        cluster.start("b");
        cluster.restart("c");

        cluster.heal();

        cluster.awaitRepaired();
    }
}
