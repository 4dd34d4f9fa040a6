package io.tallyhouse.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlushWatchTest {
    private final FlushWatch watch = new FlushWatch();
    private Duration now = Duration.ofDays(-1);

    @Test
    void aBacklogThatNeverEmptiesButShrinksAtTimesIsNotStuck() {
        assertThat(looks(10, 20, 10, 20, 10, 20)).containsOnly(false);
    }

    @Test
    void aBacklogThatOnlyGrowsIsStuckUntilItShrinks() {
        assertThat(looks(0, 0, 0, 10, 10, 20, 20, 10))
                .containsExactly(false, false, false, false, false, true, true, false);
    }

    private List<Boolean> looks(long... backlogs) {
        return Arrays.stream(backlogs)
                .mapToObj(backlog -> {
                    now = now.plus(FlushWatch.STUCK_AFTER.dividedBy(2));
                    return watch.isStuck(backlog, now.toNanos());
                })
                .toList();
    }
}
