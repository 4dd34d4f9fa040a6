package io.tallyhouse.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.bench.load.Zipf;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientLanesTest {
    @Test
    void noClientGetsMuchMoreThanItsShareOfAnUnevenLoad() {
        ClientLanes lanes = new ClientLanes(5_000, 15_000);
        Zipf tables = new Zipf(15_000, 0.8);
        SplittableRandom random = new SplittableRandom(1);
        int[] writes = new int[lanes.count()];

        IntStream.range(0, 5_000).forEach(_ -> writes[lanes.of(tables.draw(random))]++);

        assertThat(IntStream.of(writes)).hasSize(5).allMatch(count -> count < 1_250);
    }
}
