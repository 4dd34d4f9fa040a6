package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.assertRefused;
import static io.tallyhouse.catalog.table.EventsTable.draft;
import static io.tallyhouse.catalog.table.EventsTable.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A table of a cluster of one node, whose clock jumps ahead and is put right. */
final class CorrectedClockTest {
    private static final Duration LEAD = Duration.ofDays(30);

    private final EventsTable table = new EventsTable(EventsTable.keepingLast(1));

    @Test
    void aNewKeyLandsAndNoEarlierOneLandsAgain() {
        Commit.Builder before = keyed();
        table.commit(before);
        step(LEAD);
        Commit.Builder meanwhile = keyed();
        long landed = table.commit(meanwhile);
        forgetKeys(Duration.ofHours(2));
        step(LEAD.negated());

        assertThat(table.commit(keyed())).isGreaterThan(landed);

        forgetKeys(Duration.ofHours(2));
        assertRefused(Failure.EXPIRED, "too old", () -> table.commit(before));
        assertThat(table.commit(meanwhile)).isEqualTo(landed);
        forgetKeys(LEAD.plusHours(1));
        assertRefused(Failure.EXPIRED, "too old", () -> table.commit(meanwhile));
    }

    @Test
    void noResendLandsAgainHoweverTheClockJumps() {
        Random random = new Random(1);
        Map<Commit, Long> landed = new HashMap<>();
        for (int round = 0; round < 60; round++) {
            Duration lead = Duration.ofMinutes(1L << random.nextInt(17));
            for (Duration jump : List.of(lead, random.nextInt(4) == 0 ? Duration.ZERO : lead.negated())) {
                step(jump);
                send(keyed().build(), landed);
                forgetKeys(Duration.ofMinutes(1L << random.nextInt(13)));
                List.copyOf(landed.keySet()).forEach(commit -> send(commit, landed));
            }
        }
        assertThat(landed).hasSizeGreaterThan(60);
    }

    @Test
    void aSweepMeanwhileNeitherTakesAFreshUploadNorFencesOffLaterOnes() {
        FileEntry fresh = table.data("fresh");
        step(LEAD);
        table.catalog.upkeep().raiseFence(table.id);
        step(LEAD.negated());

        assertThat(table.paths(table.append(fresh, table.data("later")))).containsExactly("fresh", "later");
    }

    @Test
    void aTableThatWasWrittenMeanwhileDatesItsNextSnapshotRightly() {
        step(LEAD);
        table.append();
        step(LEAD.negated());

        long dateMs = table.catalog.tables().snapshot(table.ref, table.append()).getTimestampMs();

        KnownBug.stillFails("its date", () -> assertThat(dateMs).as("its date").isEqualTo(nowMs()));
    }

    private void send(Commit commit, Map<Commit, Long> landed) {
        try {
            long snapshot = table.commit(commit.toBuilder());
            assertThat(snapshot).isEqualTo(landed.computeIfAbsent(commit, _ -> snapshot));
        } catch (RequestException refusal) {
            assertThat(refusal.failure()).isEqualTo(Failure.EXPIRED);
        }
    }

    private Commit.Builder keyed() {
        return Commit.newBuilder()
                .addKeys(key(EventsTable.timedKey(nowMs(), 1)))
                .addSnapshots(draft(Operation.APPEND, List.of()));
    }

    private void forgetKeys(Duration after) {
        table.append();
        table.memory.advance(after);
        table.collect();
    }

    private void step(Duration step) {
        table.memory.groups().stepLoneClock(step);
    }

    private long nowMs() {
        return table.memory.groups().clock().millis();
    }
}
