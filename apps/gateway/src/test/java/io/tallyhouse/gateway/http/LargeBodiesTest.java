package io.tallyhouse.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.gateway.http.LargeBodies.Place;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeBodiesTest {
    private final LargeBodies bodies = new LargeBodies(100);

    @Test
    void aTenantsBodiesBeginInOrderAsEarlierOnesEndAndOtherTenantsDoNotWait() {
        List<Place> places = Stream.of(40, 40, 40, 10, 40)
                .map(bytes -> bodies.enter(1, bytes))
                .toList();
        assertThat(places).map(place -> place.turn.isDone()).containsExactly(true, true, false, false, false);
        assertThat(bodies.enter(2, 40).turn).isDone();

        bodies.leave(places.get(2));
        assertThat(places).map(place -> place.turn.isDone()).containsExactly(true, true, false, true, false);

        bodies.leave(places.get(0));
        assertThat(places.get(4).turn).isDone();
    }

    @Test
    void oneHugeBodyStopsNoOtherAndTheLineHasAnEnd() {
        assertThat(bodies.enter(1, 1000).turn).isDone();
        assertThat(bodies.enter(1, 50).turn).isDone();
        for (int waiting = 0; waiting < 128; waiting++) {
            assertThat(bodies.enter(1, 10).turn).isNotDone();
        }

        assertThatThrownBy(() -> bodies.enter(1, 10)).hasMessageContaining("large commits are waiting");
    }
}
