package io.tallyhouse.catalog.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.catalog.client.ShardGauges;
import io.tallyhouse.catalog.protocol.tables.Census;
import io.tallyhouse.catalog.protocol.tables.Survey;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardGaugesTest {
    @Test
    void aScrapeCountsEachSnapshotOnceWhileTheyExpire() {
        AtomicLong expired = new AtomicLong();
        SimpleMeterRegistry metrics = new SimpleMeterRegistry();
        new ShardGauges(() -> List.of(surveyWith(expired.incrementAndGet()))).register(metrics);
        Supplier<List<Double>> scrape = () -> Stream.of("retained", "expired")
                .map(kind -> metrics.get("tallyhouse.catalog." + kind + "_snapshots")
                        .gauge()
                        .value())
                .toList();

        assertThat(ShardGauges.atOneInstant(scrape)).containsExactly(99.0, 1.0);
        assertThat(ShardGauges.atOneInstant(scrape)).containsExactly(98.0, 2.0);
    }

    private static Survey surveyWith(long expired) {
        return Survey.newBuilder()
                .setCensus(
                        Census.newBuilder().setRetainedSnapshots(100 - expired).setExpiredSnapshots(expired))
                .build();
    }
}
