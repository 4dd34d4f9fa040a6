package io.tallyhouse.client.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.StorageCredentials;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExpiredKeysTest {
    private static final String EXPIRED = "<Error><Message>the credentials expired</Message></Error>";

    @Test
    void anUploadThatOutlastsItsCredentialsIsSentAgainWithNewOnes() throws IOException {
        try (ScriptedNode front = new ScriptedNode(ScriptedNode.answer(400, EXPIRED), ScriptedNode.OK)) {
            upload(front, Instant.EPOCH, Instant.MAX);

            assertThat(front.requests).hasSize(2);
            assertThat(front.requests.getLast().authorization()).contains("key" + Instant.MAX.getEpochSecond());
        }
    }

    @Test
    void credentialsThatAreRefusedEarlyAreNotExplainedAway() throws IOException {
        try (ScriptedNode front = new ScriptedNode(ScriptedNode.answer(400, EXPIRED))) {
            assertThatThrownBy(() -> upload(front, Instant.MAX)).hasMessageEndingWith("the credentials expired");
            assertThatThrownBy(() -> upload(front, Instant.EPOCH, Instant.EPOCH))
                    .hasMessageContaining("ran out at");
        }
    }

    private static void upload(ScriptedNode front, Instant... expiries) {
        Iterator<StorageKeys> keys = Stream.of(expiries)
                .map(expiry -> new StorageCredentials("key" + expiry.getEpochSecond(), "secret", "token", expiry))
                .map(credentials -> new StorageKeys(credentials, StorageCredentials.REGION, List.of(front.url())))
                .iterator();
        try (Nodes nodes = new Nodes(new Timeouts(Duration.ofMinutes(1), Duration.ofMinutes(1)))) {
            new Storage(nodes, new Renewing<>(keys::next, _ -> Duration.ofHours(1)))
                    .put(TableId.BUCKET_URI + "table/file", new byte[1]);
        }
    }
}
