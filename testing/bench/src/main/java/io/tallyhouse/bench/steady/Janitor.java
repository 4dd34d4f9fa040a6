package io.tallyhouse.bench.steady;

import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.load.Background;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.FileListing;
import io.tallyhouse.client.Table;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.expressions.Expressions;

/**
 * Deletes events from before yesterday, as customers do with a longer horizon. Without it the rows themselves would
 * grow for ever, and hide whether anything else does.
 */
public final class Janitor {
    private static final int MAX_CONFLICTS = 20;

    private final Fleet fleet;
    private final RunClock clock;
    private final Duration day;
    private final Background background;
    private final AtomicLong turns = new AtomicLong();
    private final AtomicLong keptFromMicros = new AtomicLong();

    public Janitor(Fleet fleet, RunClock clock, Duration day, Background background) {
        this.fleet = fleet;
        this.clock = clock;
        this.day = day;
        this.background = background;
    }

    /** No later event has been deleted. */
    public long keptFromMicros() {
        return keptFromMicros.get();
    }

    /** Each table has one turn a day, and the turns are spread over the day. */
    public void visitNextTable() {
        long turn = turns.getAndIncrement();
        int tables = fleet.tables().size();
        background.pause(day.multipliedBy(turn).dividedBy(tables).minusNanos(clock.elapsedNanos()));
        long cutoffMicros = Plan.startOfDayMicros((int) (clock.elapsedNanos() / day.toNanos()) - 1);
        keptFromMicros.accumulateAndGet(cutoffMicros, Math::max);
        for (int conflicts = 0; ; conflicts++) {
            try {
                deleteBefore(fleet.tables().get((int) (turn % tables)).table(), cutoffMicros);
                return;
            } catch (RequestException refused) {
                if (refused.failure() != Failure.CONFLICT || conflicts == MAX_CONFLICTS) {
                    throw refused;
                }
            }
        }
    }

    private static void deleteBefore(Table table, long cutoffMicros) {
        FileListing old = table.files(Expressions.lessThan(EventFile.TIME_COLUMN, cutoffMicros));
        List<String> paths = old.paths();
        if (!paths.isEmpty()) {
            table.commit(Commit.delete(List.of(), paths).readAt(old.snapshotId()));
        }
    }
}
