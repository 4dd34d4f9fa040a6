package io.tallyhouse.store.disk;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import io.tallyhouse.membership.DurableFiles;
import io.tallyhouse.store.disk.IndexDatabase.Edit;
import io.tallyhouse.store.disk.RedoFile.Found;
import io.tallyhouse.store.disk.RedoFile.Position;
import io.tallyhouse.store.format.Checkpoint;
import io.tallyhouse.store.format.Extent;
import io.tallyhouse.store.format.Redo;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes a batch durable with one sync, of a record that has its edits and its objects' bytes. Two files take turns:
 * during a lap of one, a checkpoint moves the other's lap to the packs and the database. The database is as it was at
 * the end of some lap, unless {@link IndexCheck} finds a gap, so a damaged log leaves an old disk and never a mixed one.
 */
public final class RedoLog implements Closeable {
    /** More bytes than this in a batch are not worth writing twice, and their pack is synced instead. */
    private static final int MOST_COPIED_BYTES = 256 << 10;
    /** A lap ends early if its keys would take more of the heap than it may of the disk. */
    private static final int HEAP_BYTES_PER_KEY = 256;

    /** Each upload adds this to that limit. A burst of small ones would wait longer for a second sync than for the copy. */
    private static final long COPIED_BYTES_PER_UPLOAD = 8 << 10;

    private static final int SYNC_PACKS_AFTER_BYTES = 1 << 20;

    private static final class Lap {
        final int file;
        final Position start;
        final Set<Long> packs = ConcurrentHashMap.newKeySet();
        Position end;
        /** After a failed sync the kernel forgets that pages were dirty, so another would prove nothing. */
        volatile boolean packsInDoubt;

        Lap(int file, long previousId) {
            this.file = file;
            start = new Position(0, previousId);
            end = start;
        }

        Lap next() {
            return new Lap(1 - file, end.id());
        }
    }

    private final Closer resources = Closer.create();
    private final List<RedoFile> files;
    private final Overlay overlay;
    private final PackFiles packs;
    private final long lapBytes;
    private final Set<Integer> filesToErase = ConcurrentHashMap.newKeySet();
    private final AtomicLong unsyncedBytes = new AtomicLong();
    private final Object syncingPacks = new Object();
    private volatile boolean packSyncFailed;
    private volatile Lap open;
    private volatile @Nullable Lap ended;

    RedoLog(Path directory, long bytes, Overlay overlay, PackFiles packs) throws IOException {
        this.overlay = overlay;
        this.packs = packs;
        lapBytes = bytes / 2;
        files = List.of(
                resources.register(
                        new RedoFile(DurableFiles.createDirectories(directory).resolve("0"), packs.syncer())),
                resources.register(new RedoFile(directory.resolve("1"), packs.syncer())));
        DurableFiles.sync(directory);
        Checkpoint last = overlay.get(Section.CHECKPOINT.key())
                .map(stored -> Formats.parse(Checkpoint.parser(), stored))
                .orElse(Checkpoint.getDefaultInstance());
        open = new Lap(last.getFile(), last.getPreviousId());
    }

    /**
     * Call first. It repeats edits and runs no logic, so it brings back nothing that was deleted.
     *
     * @throws RedoFile.UnreadableException having replayed everything before the place that cannot be read
     */
    void replay() throws IOException {
        for (RedoFile file : files) {
            // A process may have died between a write and its sync.
            file.sync();
        }
        for (Position last = open.end; ; ) {
            Lap next = open.next();
            // The other file first: a record here that follows the same one is of a batch that failed.
            if (ended == null && hasBegun(next)) {
                endLap();
            }
            Optional<Found> found = files.get(open.file).read(open.end);
            if (found.isEmpty()) {
                files.get(open.file).writeAgain(last, open.end);
                return;
            }
            last = open.end;
            Redo redo = found.get().redo();
            packs.rewrite(redo.getExtentsList());
            apply(
                    Lists.transform(redo.getEditsList(), Edit::of),
                    redo,
                    found.get().end());
        }
    }

    /** Before the writer starts. It leaves the database with everything, and the files with nothing to replay. */
    void storeAll() throws IOException {
        checkpoint();
        if (open.end.offset() > 0) {
            endLap();
            checkpoint();
        }
    }

    /** Before the writer starts. Records that could not be read must not pass for the next ones at a later start. */
    void dropUnread() throws IOException {
        storeAll();
        for (RedoFile file : files) {
            file.empty();
            file.sync();
        }
    }

    /** The writer's thread only, before a batch writes to a pack. */
    void begin() {
        packSyncFailed = false;
    }

    /**
     * The writer's thread only. The extents have been written to their packs, but not synced.
     *
     * @param votes how many the batch has cast, as against objects that it only moves or refills
     */
    void commit(List<Edit> edits, List<Extent> extents, int votes) throws IOException {
        if (open.end.offset() > 0 && (isLapFull() || (ended == null && !filesToErase.isEmpty()))) {
            checkpoint();
            endLap();
        }
        RedoFile file = files.get(open.file);
        boolean erasing = open.end.offset() == 0 && filesToErase.contains(open.file);
        if (erasing) {
            file.empty();
        }
        Redo.Builder builder = Redo.newBuilder();
        edits.forEach(edit -> builder.addEdits(edit.toRecord()));
        long bytes =
                extents.stream().mapToLong(extent -> extent.getBlocks().size()).sum();
        if (bytes <= MOST_COPIED_BYTES + COPIED_BYTES_PER_UPLOAD * Math.min(votes, extents.size())) {
            builder.addAllExtents(extents);
        } else {
            syncPacks(extents.stream().map(Extent::getPack).collect(Collectors.toSet()));
            // The kernel reports a failed write once, to whichever sync comes first.
            if (packSyncFailed) {
                throw new IOException("a sync of the packs failed while the batch was being written");
            }
        }
        Redo redo = builder.build();
        apply(edits, redo, file.write(open.end, redo));
        if (erasing) {
            filesToErase.remove(open.file);
        }
    }

    /** Call often. Syncing a whole lap's packs at once would hold up every other sync on the disk. */
    public synchronized void keepUp() throws IOException {
        if (unsyncedBytes.get() >= SYNC_PACKS_AFTER_BYTES) {
            unsyncedBytes.set(0);
            syncPacks(open.packs);
        }
        checkpoint();
    }

    /** Any thread. Frees the file of the lap that has ended, if there is one. */
    public synchronized void checkpoint() throws IOException {
        Lap lap = ended;
        if (lap == null) {
            return;
        }
        if (lap.packsInDoubt) {
            for (Position at = lap.start; !at.equals(lap.end); ) {
                Found found = files.get(lap.file)
                        .read(at)
                        .orElseThrow(() -> new IOException("the store's redo log is damaged"));
                packs.rewrite(found.redo().getExtentsList());
                at = found.end();
            }
            lap.packsInDoubt = false;
        }
        syncPacks(lap.packs);
        Checkpoint checkpoint = Checkpoint.newBuilder()
                .setFile(lap.next().file)
                .setPreviousId(lap.end.id())
                .build();
        overlay.storeEndedLap(new Edit(Section.CHECKPOINT.key(), checkpoint.toByteArray()));
        ended = null;
    }

    /** Within a batch. Each file is emptied when its next lap begins, which is as soon as checkpoints allow. */
    public void startErasing() {
        filesToErase.addAll(List.of(0, 1));
    }

    boolean isErasing() {
        return !filesToErase.isEmpty();
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }

    /** If that file cannot be read, it matters only once this one has no further record. */
    private boolean hasBegun(Lap next) throws IOException {
        try {
            return files.get(next.file).read(next.start).isPresent();
        } catch (RedoFile.UnreadableException unreadable) {
            if (files.get(open.file).read(open.end).isEmpty()) {
                throw unreadable;
            }
            return false;
        }
    }

    private boolean isLapFull() {
        return open.end.offset() >= lapBytes || overlay.openKeys() >= lapBytes / HEAP_BYTES_PER_KEY;
    }

    private void endLap() {
        Lap lap = open;
        overlay.endLap();
        ended = lap;
        open = lap.next();
    }

    private void apply(List<Edit> edits, Redo redo, Position end) {
        for (Extent extent : redo.getExtentsList()) {
            open.packs.add(extent.getPack());
            unsyncedBytes.addAndGet(extent.getBlocks().size());
        }
        open.end = end;
        overlay.apply(edits);
    }

    private void syncPacks(Set<Long> numbers) throws IOException {
        synchronized (syncingPacks) {
            try {
                packs.sync(numbers);
            } catch (IOException problem) {
                packSyncFailed = true;
                // The two laps may share a pack.
                open.packsInDoubt = true;
                Optional.ofNullable(ended).ifPresent(lap -> lap.packsInDoubt = true);
                throw problem;
            }
        }
    }
}
