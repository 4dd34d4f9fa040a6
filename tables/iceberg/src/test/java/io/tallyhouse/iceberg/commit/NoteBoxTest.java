package io.tallyhouse.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NoteBoxTest {
    private static final int NOTE_BYTES = 100_000;

    private final AtomicLong nanos = new AtomicLong();
    private final NoteBox<Integer> box =
            new NoteBox<>(100L * NOTE_BYTES, Duration.ofNanos(100), nanos::get, _ -> NOTE_BYTES);

    @Test
    void aFullBoxKeepsTheNewestNotesWithinItsBytes() {
        IntStream.range(0, 1020).forEach(note -> box.put("key" + note, note));

        int[] kept = IntStream.range(0, 1020)
                .filter(note -> box.take("key" + note).isPresent())
                .toArray();

        assertThat(kept)
                .hasSizeBetween(50, 100)
                .containsExactly(IntStream.range(1020 - kept.length, 1020).toArray());
    }

    @Test
    void notesThatAreTakenPushNoOtherOut() {
        box.put("slow", -1);
        for (int note = 0; note < 1000; note++) {
            box.put("quick", note);
            assertThat(box.take("quick")).contains(note);
        }

        assertThat(box.take("slow")).contains(-1);
        assertThat(box.take("slow")).isEmpty();
    }

    @Test
    void aNoteLastsForHalfItsLifeButNotBeyondIt() {
        for (int start = 0; start < 100; start++) {
            nanos.addAndGet(start);
            box.put("early", 1);
            box.put("late", 2);

            nanos.addAndGet(50);
            assertThat(box.take("early")).contains(1);
            nanos.addAndGet(51);
            assertThat(box.take("late")).isEmpty();
        }
    }
}
