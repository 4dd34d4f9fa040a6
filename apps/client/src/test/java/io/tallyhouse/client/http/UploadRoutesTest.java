package io.tallyhouse.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.HomeGroups;
import io.tallyhouse.model.store.StorageCredentials;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadRoutesTest {
    private static final HomeGroups EVEN = HomeGroups.of(216, group -> group % 2 == 0);
    private static final HomeGroups ODD = HomeGroups.of(216, group -> group % 2 == 1);

    @Test
    void uploadsGoToAHolderOnceItHasSaidWhatItHoldsAndElsewhereWhenItDies() throws IOException {
        List<String> evenKeys = IntStream.range(0, 100)
                .mapToObj(number -> "table/" + number)
                .filter(EVEN::has)
                .toList();
        try (ScriptedNode odd = holding(ODD);
                Nodes nodes = new Nodes(new Timeouts(Duration.ofMinutes(1), Duration.ofMinutes(1)))) {
            Storage storage;
            try (ScriptedNode even = holding(EVEN)) {
                storage = storage(nodes, List.of(even.url(), odd.url()));
                evenKeys.forEach(key -> storage.put(TableId.BUCKET_URI + key, new byte[1]));

                assertThat(odd.requests).hasSize(1);
            }
            storage.put(TableId.BUCKET_URI + evenKeys.getFirst(), new byte[1]);

            assertThat(odd.requests).hasSize(2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ":", "0:AA", "-1:AA", "216", "216:!", "x:AA", "216:"})
    void aHeaderThatIsMalformedOrNamesNoGroupLeavesAFront(String header) {
        UploadRoutes routes = new UploadRoutes();
        URI front = URI.create("http://front:1");
        routes.learn(front, header);

        assertThat(routes.frontFor(List.of(front), TableId.BUCKET_URI + "key")).isEqualTo(front);
    }

    private static ScriptedNode holding(HomeGroups held) throws IOException {
        return new ScriptedNode(ScriptedNode.withHeader(HomeGroups.HEADER, held.text(), ScriptedNode.OK));
    }

    private static Storage storage(Nodes nodes, List<URI> fronts) {
        StorageKeys keys = new StorageKeys(
                new StorageCredentials("key", "secret", "token", Instant.MAX), StorageCredentials.REGION, fronts);
        return new Storage(nodes, new Renewing<>(() -> keys, _ -> Duration.ofHours(1)));
    }
}
