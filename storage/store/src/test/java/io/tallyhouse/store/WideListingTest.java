package io.tallyhouse.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.store.StoredObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WideListingTest {
    private static final int PAGE = 200;

    @Test
    void eachOfManyNodesIsAskedForLittleMoreThanItsShareOfAPage(@TempDir Path directory) throws IOException {
        try (StoreCluster cluster = new StoreCluster(directory, 12).startAll()) {
            List<String> keys = IntStream.range(1000, 1000 + 2 * PAGE)
                    .mapToObj(number -> "table/" + number)
                    .toList();
            keys.parallelStream().forEach(key -> cluster.put(StoreCluster.CLIENT, key, new byte[1]));
            Queue<Integer> asked = new ConcurrentLinkedQueue<>();
            cluster.refuse((_, request) ->
                    request.hasScan() && !asked.add(request.getScan().getLimit()));

            List<StoredObject> page = cluster.via(StoreCluster.CLIENT).list("table/", "", PAGE);

            assertThat(page).extracting(StoredObject::key).isEqualTo(keys.subList(0, PAGE));
            assertThat(asked).hasSize(12).allMatch(rows -> rows < PAGE / 2);
        }
    }
}
