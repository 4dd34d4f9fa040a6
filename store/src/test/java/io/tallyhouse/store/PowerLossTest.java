package io.tallyhouse.store;

import static io.tallyhouse.store.TestCluster.bytes;
import static io.tallyhouse.store.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.tallyhouse.model.store.StoredObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node, so that no partner can make good what its redo log does not. */
class PowerLossTest {
    @Test
    void putsAndDeletesOutliveTheLossOfAllThatOnlyTheRedoLogHadSynced(@TempDir Path root) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            StoredObject deleted = cluster.put("a", "deleted", bytes(0, 300_000));
            cluster.stop("a");
            Path synced = cluster.backUp("a");
            cluster.settings.put(StoreSettings.MAINTENANCE_INTERVAL.key(), "3600000");
            cluster.start("a");
            List<StoredObject> objects = new ArrayList<>();
            for (int number = 0; number < 10; number++) {
                objects.add(cluster.put("a", "k" + number, bytes(number, 5_000)));
            }
            cluster.via("a").deleteAll(List.of(deleted.version()));

            for (String file : List.of("redo/0", "redo/1")) {
                Files.write(
                        synced.resolve(file),
                        Files.readAllBytes(cluster.directory("a").resolve(file)));
            }
            for (Path pack : MoreFiles.listFiles(cluster.directory("a").resolve("packs"))) {
                Files.createFile(synced.resolve("packs").resolve(pack.getFileName()));
            }
            cluster.powerOff("a");
            cluster.restore("a", synced);
            cluster.start("a");

            assertThat(cluster.via("a").list("", "", 100)).isEqualTo(objects);
            for (int number = 0; number < 10; number++) {
                assertThat(cluster.read("a", objects.get(number))).isEqualTo(bytes(number, 5_000));
            }
        }
    }

    @Test
    void aDeletedObjectsBytesLeaveTheRedoLogWithItsPack(@TempDir Path root) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1).startAll()) {
            Path log = cluster.directory("a").resolve("redo/0");
            StoredObject object = cluster.put("a", "k", "a secret".getBytes(ISO_8859_1));
            assertThat(Files.readString(log, ISO_8859_1)).contains("a secret");

            cluster.via("a").deleteAll(List.of(object.version()));

            eventually(() -> assertThat(cluster.dataFiles("a")).isEmpty());
            assertThat(Files.readString(log, ISO_8859_1)).doesNotContain("a secret");
        }
    }
}
