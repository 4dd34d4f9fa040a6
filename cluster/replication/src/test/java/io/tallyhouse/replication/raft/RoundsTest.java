package io.tallyhouse.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.replication.platform.Loop;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** With the default gaps, on a clock that the test moves. */
class RoundsTest implements Loop {
    private record Task(long dueMicros, int order, Runnable work) {}

    private final Queue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueMicros).thenComparingInt(Task::order));
    private final List<Long> sentAtMicros = new ArrayList<>();
    private long nowMicros;
    private final Rounds rounds = new Rounds(Settings.DEFAULTS, this, () -> TimeUnit.MICROSECONDS.toNanos(nowMicros));
    private int added;
    private long lastSequence;

    @Test
    void whatArrivesJustAfterARoundSharesTheNext() {
        for (long micros : List.of(0L, 100L, 400L, 600L, 5000L)) {
            runUntil(micros);
            rounds.join(this::send);
        }
        runUntil(9000);

        assertThat(sentAtMicros).containsExactly(0L, 500L, 500L, 1000L, 5000L);
    }

    @Test
    void anAnswerEndsTheWait() {
        rounds.join(this::send);
        runUntil(100);
        rounds.join(this::send);
        runUntil(200);
        rounds.answered(lastSequence);
        runUntil(300);
        rounds.answered(lastSequence);
        rounds.join(this::send);
        runUntil(400);

        assertThat(sentAtMicros).containsExactly(0L, 200L, 300L);
    }

    @Test
    void aRoundThatSentNothingHoldsNobodyUp() {
        rounds.join(() -> {});
        runUntil(100);
        rounds.join(this::send);
        runUntil(9000);

        assertThat(sentAtMicros).containsExactly(100L);
    }

    @Test
    void sparesWaitOnlyOnABusyNode() {
        for (long micros : List.of(0L, 1000L, 2000L, 7000L)) {
            runUntil(micros);
            rounds.joinSpares(this::send);
        }
        runUntil(20_000);

        assertThat(sentAtMicros).containsExactly(0L, 3000L, 3000L, 7000L);
    }

    @Override
    public void execute(Runnable task) {
        schedule(task, Duration.ZERO);
    }

    @Override
    public void schedule(Runnable task, Duration delay) {
        tasks.add(new Task(nowMicros + TimeUnit.MICROSECONDS.convert(delay), added++, task));
    }

    private void send() {
        lastSequence = rounds.nextSequence();
        sentAtMicros.add(nowMicros);
    }

    private void runUntil(long micros) {
        while (!tasks.isEmpty() && tasks.element().dueMicros() <= micros) {
            Task next = tasks.remove();
            nowMicros = next.dueMicros();
            next.work().run();
        }
        nowMicros = micros;
    }
}
