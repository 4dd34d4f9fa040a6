package io.tallyhouse.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class QueueHeadTest {
    private final QueueHead head = new QueueHead();
    private final NavigableSet<Long> queue = new TreeSet<>();
    private final List<Long> starts = new ArrayList<>();

    @Test
    void aLookBeginsWhereTheLastOneFoundTheHead() {
        List.of(10L, 20L, 30L).forEach(this::add);

        assertThat(look()).contains(10L);
        queue.pollFirst();
        assertThat(look()).contains(20L);
        queue.clear();
        assertThat(look()).isEmpty();
        add(40);
        assertThat(look()).contains(40L);

        assertThat(starts).containsExactly(0L, 10L, 20L, 20L);
    }

    @Test
    void anEntryFromAClockThatWasSetBackIsFound() {
        add(20);
        assertThat(look()).contains(20L);

        add(5);

        assertThat(look()).contains(5L);
    }

    @Test
    void anEntryThatOneLookJustMissedIsFoundByTheNext() {
        add(20);

        assertThat(head.find(fromMs -> {
                    Optional<Long> first = Optional.ofNullable(queue.ceiling(fromMs));
                    add(5);
                    return first;
                }))
                .contains(20L);

        assertThat(look()).contains(5L);
    }

    private void add(long atMs) {
        queue.add(atMs);
        head.added(atMs);
    }

    private Optional<Long> look() {
        return head.find(fromMs -> {
            starts.add(fromMs);
            return Optional.ofNullable(queue.ceiling(fromMs));
        });
    }
}
