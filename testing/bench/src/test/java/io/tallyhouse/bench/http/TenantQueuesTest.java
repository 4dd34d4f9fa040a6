package io.tallyhouse.bench.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TenantQueuesTest {
    @Test
    void tenantsTakeTurnsHoweverLongOneQueueIs() {
        TenantQueues<String> queues = new TenantQueues<>();
        Stream.of("a1", "a2", "a3", "a4", "b1", "c1", "b2").forEach(item -> queues.add(item.substring(0, 1), item));

        assertThat(queues.removeNext()).isEqualTo("a1");
        assertThat(queues.removeOldest()).isEqualTo("a2");
        assertThat(Stream.generate(queues::removeNext).limit(queues.size()))
                .containsExactly("b1", "c1", "a3", "b2", "a4");
        assertThat(queues.isEmpty()).isTrue();
    }
}
