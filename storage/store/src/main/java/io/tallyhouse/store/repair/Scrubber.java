package io.tallyhouse.store.repair;

import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.store.ObjectStream;
import io.tallyhouse.store.StoreSettings;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.disk.LocalCopies;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.Row;
import io.tallyhouse.store.format.Vote;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Reads every copy now and then, to find damage before a second copy has some too. It resumes after a restart. */
public final class Scrubber {
    private static final int ROWS_PER_STEP = 256;

    private final StoreDisk disk;
    private final LocalCopies copies;
    private final InstantSource clock;
    private final Duration interval;
    private final SparePace pace;

    public Scrubber(
            StoreDisk disk, LocalCopies copies, InstantSource clock, Settings settings, BooleanSupplier strained) {
        this.disk = disk;
        this.copies = copies;
        this.clock = clock;
        this.interval = settings.get(StoreSettings.SCRUB_INTERVAL);
        this.pace = new SparePace(settings, StoreSettings.SCRUB_RATE, strained, System::nanoTime);
    }

    public void scrubIfDue() throws IOException {
        while (!Thread.currentThread().isInterrupted()
                && Periods.isOver(interval, disk.index().state().getScrubEndedAtMs(), clock.millis())) {
            List<Map.Entry<String, Row>> rows =
                    disk.index().rows("", disk.index().state().getScrubbedThrough(), ROWS_PER_STEP);
            if (rows.isEmpty()) {
                disk.writer()
                        .commit(batch -> batch.state().clearScrubbedThrough().setScrubEndedAtMs(clock.millis()));
                return;
            }
            for (Map.Entry<String, Row> row : rows) {
                scrub(row.getKey(), row.getValue().getVote());
            }
            disk.writer()
                    .commit(batch ->
                            batch.state().setScrubbedThrough(rows.getLast().getKey()));
        }
    }

    private void scrub(String key, Vote vote) throws IOException {
        if (!vote.getHeld()) {
            return;
        }
        InputStream content = ObjectStream.whole(key, vote.getWrite(), read -> {
            // By whole blocks, because a small object still costs a seek.
            pace.acquire(read.getBlockCount() * Blocks.BLOCK_BYTES);
            return copies.readVerified(read);
        });
        try {
            content.transferTo(OutputStream.nullOutputStream());
        } catch (RequestException deletedOrNotedAsDamaged) {
            // Either way the rest of this copy need not be read.
        }
    }
}
