package io.tallyhouse.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * An overload in which the scarce thing is a network thread. As a real one does, the modelled thread reads every
 * connection that is ready before it writes any reply. Each connection sends a commit as soon as its last has an answer.
 */
class BusyLoopTest {
    private static final int LIGHT = 1000;
    private static final int HEAVY_TENANTS = 10;
    private static final long READ_NANOS = 10_000;
    private static final long COMMIT_NANOS = 90_000;
    private static final long TICK_NANOS = 20_000_000;

    private record Sent(int tenant, long atNanos) {}

    private record Begun(Sent sent, Pass pass) {}

    private final TestAdmission node = TestAdmission.with(Map.of());
    private final Queue<Sent> unread = new ArrayDeque<>();
    private final Queue<Begun> givenTurns = new ArrayDeque<>();
    private final Queue<Begun> unanswered = new ArrayDeque<>();
    private long lightLongestNanos;

    @Test
    void aLightTenantPassesAFloodOverHundredsOfConnections() {
        assertLightTenantIsServedBeside(300);
    }

    @Test
    void andOneOverThousands() {
        assertLightTenantIsServedBeside(3000);
    }

    @Test
    void alsoInThatFloodsFirstMoments() {
        flood(3000);

        assertLightTenantWasServed();
    }

    private void flood(int connections) {
        send(LIGHT);
        for (int connection = 0; connection < connections; connection++) {
            send(1 + connection % HEAVY_TENANTS);
        }
        runFor(Duration.ofSeconds(4));
    }

    private void assertLightTenantIsServedBeside(int connections) {
        flood(connections);
        lightLongestNanos = 0;

        runFor(Duration.ofSeconds(4));

        assertLightTenantWasServed();
    }

    private void assertLightTenantWasServed() {
        assertThat(Duration.ofNanos(lightLongestNanos))
                .as("a light tenant's slowest commit")
                .isBetween(Duration.ofNanos(1), Duration.ofMillis(100));
    }

    private void runFor(Duration duration) {
        long endNanos = node.nanos().get() + duration.toNanos();
        while (node.nanos().get() < endNanos) {
            drain(unread, this::read);
            drain(givenTurns, this::commit);
            drain(unanswered, this::answer);
        }
    }

    private void read(Sent sent) {
        spend(READ_NANOS);
        try {
            Begun begun = new Begun(sent, node.admission().admit(sent.tenant, Work.COMMIT, 0));
            var turn = begun.pass.turn();
            if (turn.isDone()) {
                commit(begun);
            } else {
                var _ = turn.thenRun(() -> givenTurns.add(begun));
            }
        } catch (RequestException refused) {
            assertThat(sent.tenant).as("the refused tenant").isNotEqualTo(LIGHT);
            send(sent.tenant);
        }
    }

    private void commit(Begun begun) {
        spend(COMMIT_NANOS);
        unanswered.add(begun);
    }

    private void answer(Begun begun) {
        begun.pass.finish(Pass.Outcome.DONE, 0);
        if (begun.sent.tenant == LIGHT) {
            lightLongestNanos = Math.max(lightLongestNanos, node.nanos().get() - begun.sent.atNanos);
        }
        send(begun.sent.tenant);
    }

    private void send(int tenant) {
        unread.add(new Sent(tenant, node.nanos().get()));
    }

    private void spend(long nanos) {
        if (node.nanos().addAndGet(nanos) % TICK_NANOS < nanos) {
            node.admission().tick();
        }
    }

    private static <T> void drain(Queue<T> queue, Consumer<T> step) {
        for (int left = queue.size(); left > 0; left--) {
            step.accept(queue.remove());
        }
    }
}
