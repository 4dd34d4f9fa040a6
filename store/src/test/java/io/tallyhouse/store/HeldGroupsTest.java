package io.tallyhouse.store;

import static io.tallyhouse.store.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.store.HeldGroups;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeldGroupsTest {
    @Test
    void aNodeGetsCopiesOfJustTheKeysThatItSaysItHolds(@TempDir Path root) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 5).startAll()) {
            HeldGroups held =
                    HeldGroups.parse(cluster.via("b").heldHere().text()).orElseThrow();
            List<String> keys =
                    IntStream.range(0, 100).mapToObj(number -> "k" + number).toList();

            keys.stream()
                    .filter(key -> !held.holds(key))
                    .forEach(key -> cluster.via("b")
                            .beginPut(key, new byte[1], ByteString.EMPTY)
                            .join());
            cluster.awaitRepaired();
            assertThat(cluster.metric("b", "store.objects")).isZero();

            List<String> own = keys.stream().filter(held::holds).toList();
            own.forEach(key -> cluster.put("b", key, new byte[1]));
            assertThat(own).hasSizeBetween(40, 80);
            eventually(() -> assertThat(cluster.metric("b", "store.objects")).isEqualTo(own.size()));
        }
    }
}
