package io.tallyhouse.store;

import static io.tallyhouse.store.StoreCluster.CLIENT;
import static io.tallyhouse.store.StoreCluster.assertFails;
import static io.tallyhouse.store.StoreCluster.bytes;

import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class FailedChunkTest extends ThreeNodeTest {
    /** A disk can fill up, or fail, after its room has been checked. */
    @Test
    void aChunkThatTheDisksCannotWriteIsRefusedAsTheirFault() throws IOException {
        for (String node : cluster.holders) {
            Path files = cluster.directory(node).resolve("files");
            Files.delete(files);
            Files.createFile(files);
        }

        assertFails(Failure.UNAVAILABLE, "the disk cannot write", () -> cluster.put(CLIENT, "k", bytes(1, LARGE)));
    }
}
