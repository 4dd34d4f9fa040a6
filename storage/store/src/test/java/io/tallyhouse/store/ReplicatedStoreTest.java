package io.tallyhouse.store;

import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectStoreContract;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The contract, on clusters of each shape. */
class ReplicatedStoreTest {
    @TestInstance(TestInstance.Lifecycle.PER_CLASS)
    abstract static class OnCluster extends ObjectStoreContract {
        private final int size;
        private final String caller;
        private final List<String> dead;
        private StoreCluster cluster;

        OnCluster(int size, String caller, String... dead) {
            this.size = size;
            this.caller = caller;
            this.dead = List.of(dead);
        }

        @BeforeAll
        void start(@TempDir Path root) {
            cluster = new StoreCluster(root, size).startAll();
            dead.forEach(cluster::stop);
        }

        @AfterAll
        void stop() throws IOException {
            cluster.close();
        }

        @Override
        protected ObjectStore store() {
            return cluster.via(caller);
        }
    }

    @Nested
    class OneNode extends OnCluster {
        OneNode() {
            super(1, "a");
        }
    }

    @Nested
    class ThreeNodes extends OnCluster {
        ThreeNodes() {
            super(3, "b");
        }
    }

    @Nested
    class ThreeNodesWithOneDead extends OnCluster {
        ThreeNodesWithOneDead() {
            super(3, "c", "a");
        }
    }

    @Nested
    class FiveNodesWithOneDeadFromOutside extends OnCluster {
        FiveNodesWithOneDeadFromOutside() {
            super(5, StoreCluster.CLIENT, "d");
        }
    }
}
