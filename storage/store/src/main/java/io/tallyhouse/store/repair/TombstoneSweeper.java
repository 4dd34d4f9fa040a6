package io.tallyhouse.store.repair;

import com.google.common.collect.Lists;
import io.tallyhouse.model.Futures;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.Section;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.FeedEntry;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/** Removes tombstones that every partner has, and files that no row names. */
public final class TombstoneSweeper {
    /** Uploads wait while the writer purges, so it takes few at a time unless many have gathered. */
    private static final int LEAST_SLICE = 48;

    private static final int SLICES_OF_BACKLOG = 200;

    private final StoreDisk disk;
    private final Acknowledgements acknowledgements;
    private volatile long sweptThrough;

    public TombstoneSweeper(StoreDisk disk, Acknowledgements acknowledgements) {
        this.disk = disk;
        this.acknowledgements = acknowledgements;
    }

    public Optional<FeedEntry> oldestTombstone() {
        return disk.index().entries(Section.TOMBSTONES, sweptThrough, Long.MAX_VALUE, 1).stream()
                .findFirst();
    }

    /** A late vote for the deleted write revives nothing, since the tombstone's ballot stays promised. */
    public void purgeTombstones() {
        while (!Thread.currentThread().isInterrupted()) {
            List<FeedEntry> page = disk.index()
                    .entries(Section.TOMBSTONES, sweptThrough, acknowledgements.ofAll(), Placement.BATCH_KEYS);
            if (page.isEmpty()) {
                return;
            }
            long backlog = disk.index().state().getTombstones();
            int slice = Math.clamp(backlog / SLICES_OF_BACKLOG, LEAST_SLICE, Placement.BATCH_KEYS);
            for (List<FeedEntry> tombstones : Lists.partition(page, slice)) {
                if (!purge(tombstones)) {
                    break;
                }
            }
        }
    }

    private boolean purge(List<FeedEntry> tombstones) {
        long last = tombstones.getLast().getSequence();
        AtomicBoolean purged = new AtomicBoolean();
        Futures.await(disk.writer().submit(0, 0, batch -> {
            // Asked again in the writer's order: a partner that has fenced since must learn of every purge.
            if (last <= acknowledgements.ofAll()) {
                tombstones.forEach(tombstone -> batch.purge(tombstone.getKey(), tombstone.getSequence()));
                batch.state().setPurgedThrough(Math.max(last, batch.state().getPurgedThrough()));
                purged.set(true);
            }
        }));
        if (purged.get()) {
            sweptThrough = last;
        }
        return purged.get();
    }

    public void deleteLooseFiles() throws IOException {
        disk.files().discardIdleUploads();
        List<Long> loose = disk.index().looseFiles(0, Placement.BATCH_KEYS);
        while (!loose.isEmpty()) {
            Set<Long> uploading = disk.files().filesBeingUploaded();
            // An upload that ended since the scan may have become an object.
            List<Long> unused = loose.stream()
                    .filter(file -> !uploading.contains(file) && disk.index().isLoose(file))
                    .toList();
            if (!unused.isEmpty()) {
                disk.files().delete(unused);
                disk.writer().commit(batch -> unused.forEach(file -> batch.setLoose(file, false)));
            }
            loose = disk.index().looseFiles(loose.getLast(), Placement.BATCH_KEYS);
        }
    }
}
