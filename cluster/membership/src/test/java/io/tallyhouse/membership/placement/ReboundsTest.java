package io.tallyhouse.membership.placement;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReboundsTest {
    private final Rebounds rebounds = new Rebounds();

    @Test
    void aGroupThatKeepsComingBackIsHandedOverEverMoreRarely() {
        assertThat(handovers(0, 2_000)).containsExactly(0, 5, 20, 65, 200, 605, 1_205, 1_805);
        assertThat(rebounds.mayHand(1, "b", SECONDS.toNanos(2_000))).isTrue();
        assertThat(rebounds.mayHand(2, "a", SECONDS.toNanos(2_000))).isTrue();
    }

    @Test
    void aNodeThatKeptItOrHadAnExcuseStartsAfresh() {
        handovers(0, 70);
        assertThat(handovers(300, 310)).containsExactly(300, 305);

        rebounds.forget("a"::equals);
        assertThat(handovers(310, 320)).containsExactly(310, 315);
    }

    private List<Integer> handovers(int fromSecond, int toSecond) {
        List<Integer> seconds = new ArrayList<>();
        for (int second = fromSecond; second < toSecond; second++) {
            if (rebounds.mayHand(1, "a", SECONDS.toNanos(second))) {
                rebounds.handed(1, "a", SECONDS.toNanos(second));
                seconds.add(second);
            }
        }
        return seconds;
    }
}
