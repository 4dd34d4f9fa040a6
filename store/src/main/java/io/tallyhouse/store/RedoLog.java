package io.tallyhouse.store;

import com.google.common.collect.Sets;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.tallyhouse.store.format.Location;
import io.tallyhouse.store.format.Redo;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Makes a small batch durable with one sync, so that its pack and the index need none. Two files take turns: while one
 * is written, another thread syncs what the other covers. Only the writer's thread uses it.
 */
final class RedoLog implements Closeable {
    static final int LAP_BYTES = 4 << 20;

    /** The packs and the index. */
    interface Target {
        /** Makes durable all that has been written to these packs and to the index. Any thread may call it. */
        void sync(Set<Long> packs) throws IOException;

        void rewrite(Location location, ByteString blocks) throws IOException;

        void reapply(ByteString edits);
    }

    private final Target target;
    private final int lapBytes;
    private final ByteBuffer scratch;
    private final Closer files = Closer.create();
    private final ExecutorService checkpoints = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("store-checkpoint").daemon().factory());

    private RedoFile current;
    private RedoFile resting;
    private Future<?> restingIsFree = CompletableFuture.completedFuture(null);

    /** The packs that this lap and the two before it appended to. No other has bytes in the files. */
    private Set<Long> packs = new HashSet<>();

    private Set<Long> packsLapBefore = Set.of();
    private Set<Long> packsTwoLapsBefore = Set.of();

    /** Set while a batch is under way, and so still set if it failed. */
    private boolean inDoubt = true;

    private boolean replayed;

    RedoLog(Path directory, int lapBytes, Target target) throws IOException {
        this.target = target;
        this.lapBytes = lapBytes;
        // A larger batch is not worth writing twice.
        scratch = ByteBuffer.allocateDirect(lapBytes / 8);
        current = files.register(new RedoFile(Directories.create(directory).resolve("0")));
        resting = files.register(new RedoFile(directory.resolve("1")));
        Directories.sync(directory);
    }

    /** Call first. Restores what a loss of power took from the packs, and from an index that has this stamp. */
    void replay(long indexStamp) throws IOException {
        List<Redo> records = records();
        int first = records.size() - 1;
        while (first > 0
                && records.get(first).getPrevious() == records.get(first - 1).getStamp()) {
            first--;
        }
        // A batch that is not here synced all before it. The rest are all applied, since RocksDB may have kept later
        // ones and lost earlier ones. If they do not meet the index, the log is damaged and the disk is an old one.
        if (!records.isEmpty()
                && records.get(first).getPrevious() <= indexStamp
                && indexStamp <= records.getLast().getStamp()) {
            records.subList(first, records.size()).forEach(record -> target.reapply(record.getEdits()));
        }
        empty();
        replayed = true;
    }

    /** True once the batch is synced; false if it is too large, and the caller must sync it. Then call {@link #end}. */
    boolean append(Redo record) throws IOException {
        if (inDoubt) {
            // The record of a batch that failed must not be replayed.
            empty();
        }
        inDoubt = true;
        int bytes = RedoFile.HEADER_BYTES + record.getSerializedSize();
        if (bytes > scratch.capacity()) {
            return false;
        }
        if (current.lapBytes() + bytes > lapBytes) {
            changeFiles();
        }
        if (!record.getBlocks().isEmpty()) {
            packs.add(record.getLocation().getPack());
        }
        current.append(record, scratch);
        return true;
    }

    /** The batch has been written to its pack and to the index. */
    void end() {
        inDoubt = false;
    }

    /** Between batches: removes a pack's bytes from the log, before the pack is deleted. */
    void erase(long pack) throws IOException {
        if (packs.contains(pack) || packsLapBefore.contains(pack) || packsTwoLapsBefore.contains(pack)) {
            empty();
        }
    }

    @Override
    public void close() throws IOException {
        try (Closer _ = files;
                ExecutorService _ = checkpoints) {
            if (replayed && !inDoubt) {
                empty();
            }
        }
    }

    private void changeFiles() throws IOException {
        awaitCheckpoint();
        RedoFile full = current;
        full.endLap();
        current = resting;
        resting = full;
        Set<Long> covered = packs;
        packsTwoLapsBefore = packsLapBefore;
        packsLapBefore = covered;
        packs = new HashSet<>();
        restingIsFree = checkpoints.submit(() -> {
            target.sync(covered);
            return covered;
        });
    }

    private void awaitCheckpoint() throws IOException {
        try {
            Uninterruptibles.getUninterruptibly(restingIsFree);
        } catch (ExecutionException failure) {
            throw new IOException("cannot sync the store's packs and index", failure.getCause());
        } finally {
            restingIsFree = CompletableFuture.completedFuture(null);
        }
    }

    private void empty() throws IOException {
        boolean failedBefore = inDoubt;
        inDoubt = true;
        awaitCheckpoint();
        if (failedBefore) {
            // After a failed sync the kernel forgets that pages were dirty, so another would prove nothing.
            for (Redo record : records()) {
                if (!record.getBlocks().isEmpty()) {
                    target.rewrite(record.getLocation(), record.getBlocks());
                    packs.add(record.getLocation().getPack());
                }
            }
        }
        target.sync(Sets.union(packs, packsLapBefore));
        resting.empty();
        current.empty();
        packs = new HashSet<>();
        packsLapBefore = Set.of();
        packsTwoLapsBefore = Set.of();
        inDoubt = false;
    }

    private List<Redo> records() throws IOException {
        List<Redo> records = new ArrayList<>(resting.records());
        records.addAll(current.records());
        records.sort(Comparator.comparingLong(Redo::getStamp));
        return records;
    }
}
