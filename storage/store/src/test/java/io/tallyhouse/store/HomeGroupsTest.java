package io.tallyhouse.store;

import static io.tallyhouse.store.StoreCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.store.HomeGroups;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HomeGroupsTest {
    @Test
    void eachKeyHasOneHomeWhichGetsACopy(@TempDir Path root) throws IOException {
        try (StoreCluster cluster = new StoreCluster(root, 5).startAll()) {
            List<HomeGroups> homes = cluster.holders.stream()
                    .map(node -> HomeGroups.parse(cluster.via(node).homeGroups().text())
                            .orElseThrow())
                    .toList();
            List<String> keys =
                    IntStream.range(0, 100).mapToObj(number -> "k" + number).toList();
            List<String> own = keys.stream().filter(homes.get(1)::has).toList();

            own.forEach(key -> cluster.via("b")
                    .beginPut(key, new byte[1], ByteString.EMPTY)
                    .join());

            assertThat(keys)
                    .allMatch(
                            key -> homes.stream().filter(home -> home.has(key)).count() == 1);
            assertThat(own).hasSizeBetween(10, 30);
            eventually(() -> assertThat(cluster.metric("b", "store.objects")).isEqualTo(own.size()));
        }
    }
}
