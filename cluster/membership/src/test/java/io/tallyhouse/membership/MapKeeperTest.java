package io.tallyhouse.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tallyhouse.membership.placement.InitialLayout;
import io.tallyhouse.membership.root.MapKeeper;
import io.tallyhouse.membership.root.StoredMaps;
import io.tallyhouse.membership.root.Topology;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.runtime.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node has an earlier release's map of three nodes, which names no cluster. */
class MapKeeperTest {
    private TestHome home;
    private MapKeeper keeper;

    @BeforeEach
    void upgrade(@TempDir Path directory) throws IOException {
        home = new TestHome(directory, true);
        keeper = new MapKeeper(home);
        keeper.adopt(StoredMaps.toStored(firstMap(3)).toByteString());
    }

    @Test
    void itTakesItsClusterFromTheRootGroupAndNotFromAPeer() {
        keeper.hear(secondMap(3, "stranger"));
        assertThat(home.cluster()).isEmpty();

        keeper.adopt(secondMap(3, "own"));
        assertThat(home.cluster()).contains("own");
    }

    @Test
    void aRootGroupThatDoesNotKnowItsNodesIsAnotherClusters() {
        keeper.adopt(secondMap(1, "stranger"));

        assertThat(home.cluster()).isEmpty();
        assertThat(keeper.map().nodes()).hasSize(3);
    }

    @Test
    void itSaysSoForAsLongAsItCannotSaveANewerMap() throws IOException {
        Path obstacle = Files.createFile(home.directory().resolve("entered"));
        assertThatThrownBy(() -> keeper.adopt(secondMap(3, "own"))).hasMessageContaining("cannot save");
        await().until(keeper::cannotSave);

        Files.delete(obstacle);
        keeper.adopt(secondMap(3, "own"));
        assertThat(keeper.cannotSave()).isFalse();
    }

    @Test
    void aLevelIsStampedSavedAndNeverLowered() throws IOException {
        Topology named =
                firstMap(3).withIdentity(new ClusterIdentity("own", false)).asNextVersion();
        keeper.adopt(StoredMaps.toStored(named).toByteString());
        assertThat(home.preparedLevel()).isEqualTo(Level.FIVE);

        keeper.adopt(StoredMaps.toStored(named.raisedTo(Level.NEWEST).asNextVersion())
                .toByteString());
        assertThat(home.preparedLevel()).isEqualTo(Level.NEWEST);

        Topology ofARebuiltRoot = named.asNextVersion().asNextVersion();
        keeper.adopt(StoredMaps.toStored(ofARebuiltRoot).toByteString());
        assertThat(new MapKeeper(home).topology()).isEqualTo(ofARebuiltRoot.raisedTo(Level.NEWEST));
    }

    private static Topology firstMap(int nodes) {
        return InitialLayout.firstMap(TestMembers.numbered(nodes, 1), Settings.DEFAULTS)
                .asNextVersion();
    }

    private static ByteString secondMap(int nodes, String cluster) {
        return StoredMaps.toStored(firstMap(nodes)
                        .withIdentity(new ClusterIdentity(cluster, false))
                        .asNextVersion())
                .toByteString();
    }
}
