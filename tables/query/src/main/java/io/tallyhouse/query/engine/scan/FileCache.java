package io.tallyhouse.query.engine.scan;

import com.google.common.collect.Comparators;
import io.micrometer.core.instrument.Counter;
import io.tallyhouse.query.engine.sandbox.Audience;
import io.tallyhouse.query.engine.sandbox.ScratchDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * Tables' files on the worker's disk. A file goes when its room is needed, and in any case a short time after it was
 * last read under a pin, so that deleted rows do not linger here. Each {@link Audience} has copies of its own.
 */
public final class FileCache {
    /** Each takes memory too, so small ones are charged as if there could be no more than this many. */
    private static final int MAX_FILES = 100_000;

    private final Path directory;
    private final long capacityBytes;
    private final ScratchDisk disk;
    private final Duration life;
    private final InstantSource clock;
    private final Counter fetchedBytes;

    private final Map<CachedFile.Key, CachedFile> files = new HashMap<>();
    private final SequencedSet<CachedFile> idleInOrderOfEviction = new LinkedHashSet<>();
    private long filesMade;
    private long heldBytes;
    private long totalBytes;

    public FileCache(
            Path directory,
            long capacityBytes,
            ScratchDisk disk,
            Duration life,
            InstantSource clock,
            Counter fetchedBytes)
            throws IOException {
        this.directory = Files.createDirectories(directory);
        this.capacityBytes = capacityBytes;
        this.disk = disk;
        this.life = life;
        this.clock = clock;
        this.fetchedBytes = fetchedBytes;
    }

    public synchronized long totalBytes() {
        return totalBytes;
    }

    /** Deletes the files whose time is up. */
    public synchronized void sweep() {
        Instant now = clock.instant();
        List.copyOf(idleInOrderOfEviction).stream()
                .filter(file -> !now.isBefore(file.keptUntil))
                .forEach(this::evict);
        makeRoom();
    }

    Counter fetchedBytes() {
        return fetchedBytes;
    }

    long capacityBytes() {
        return capacityBytes;
    }

    /** No longer than the pin itself could have kept the file. */
    Instant forgetBy(PinnedTable table) {
        return clock.instant().plus(Comparators.min(life, table.longestLease()));
    }

    /**
     * Holds all of them if held files then take at most seven eighths of the cache, which leaves room for streams.
     *
     * @param shareBytes how much they may take. Beyond it, the ranges that earlier statements fetched are dropped
     */
    synchronized Optional<List<CachedFile>> tryHold(Audience audience, List<TableFile> wanted, long shareBytes) {
        List<TableFile> unheld = wanted.stream()
                .filter(file -> !files.containsKey(new CachedFile.Key(audience, file.id()))
                        || idleInOrderOfEviction.contains(files.get(new CachedFile.Key(audience, file.id()))))
                .toList();
        long leftBytes = Math.min(shareBytes, roomBytes() / 8 * 7 - heldBytes)
                - unheld.stream().mapToLong(this::charge).sum();
        if (leftBytes < 0 && !unheld.isEmpty()) {
            return Optional.empty();
        }
        for (TableFile each : unheld) {
            CachedFile file = files.get(new CachedFile.Key(audience, each.id()));
            if (file != null && file.rangeBytes > leftBytes) {
                evict(file);
            } else if (file != null) {
                leftBytes -= file.rangeBytes;
            }
        }
        return Optional.of(hold(audience, wanted));
    }

    /** Charges a held file for a range, if that is within the share and held files then take at most three quarters. */
    synchronized boolean tryGrow(CachedFile file, long bytes, long shareBytes) {
        if (file.holders == 0 || bytes > shareBytes || heldBytes + bytes > roomBytes() / 4 * 3) {
            file.hasOverflowed = true;
            return false;
        }
        file.rangeBytes += bytes;
        heldBytes += bytes;
        totalBytes += bytes;
        makeRoom();
        return true;
    }

    synchronized long chargedBytes(List<CachedFile> held) {
        return held.stream().mapToLong(CachedFile::chargedBytes).sum();
    }

    /** It never waits for room, since the room may be held by a part of the same query that waits for this one. */
    synchronized List<CachedFile> hold(Audience audience, List<TableFile> wanted) {
        List<CachedFile> held =
                wanted.stream().map(file -> hold(audience, file)).toList();
        makeRoom();
        return held;
    }

    /** @param inPassing whether a stream read them; one pass over a large table must not push all else out */
    synchronized void release(List<CachedFile> held, Instant keptUntil, boolean inPassing) {
        for (CachedFile file : held) {
            file.keptUntil = keptUntil;
            file.isPopular |= !inPassing;
            if (--file.holders > 0) {
                continue;
            }
            heldBytes -= file.chargedBytes();
            if (file.hasOverflowed && file.rangeBytes > file.firstChargeBytes) {
                // Or the columns that were read first would keep all others out for as long as the table is in use.
                evict(file);
            } else if (file.isPopular) {
                idleInOrderOfEviction.addLast(file);
            } else {
                idleInOrderOfEviction.addFirst(file);
            }
            file.hasOverflowed = false;
        }
        makeRoom();
    }

    private CachedFile hold(Audience audience, TableFile wanted) {
        CachedFile file = files.computeIfAbsent(new CachedFile.Key(audience, wanted.id()), key -> {
            totalBytes += charge(wanted);
            return new CachedFile(key, directory.resolve(++filesMade + "-" + wanted.name()), charge(wanted));
        });
        if (file.holders++ == 0) {
            heldBytes += file.chargedBytes();
            idleInOrderOfEviction.remove(file);
        }
        return file;
    }

    private long charge(TableFile file) {
        return Math.max(file.eagerBytes(), capacityBytes / MAX_FILES);
    }

    /** On a disk that is nearly full, the cache has only what it has taken and what is spare. */
    private long roomBytes() {
        long spareBytes = disk.spareBytes();
        if (spareBytes >= capacityBytes) {
            return capacityBytes;
        }
        long takenBytes = files.values().stream()
                .filter(file -> file.isFilled)
                .mapToLong(file -> file.chargedBytes())
                .sum();
        return Math.min(capacityBytes, takenBytes + spareBytes);
    }

    private void makeRoom() {
        long roomBytes = roomBytes();
        while (totalBytes > roomBytes && !idleInOrderOfEviction.isEmpty()) {
            evict(idleInOrderOfEviction.getFirst());
        }
    }

    private void evict(CachedFile file) {
        idleInOrderOfEviction.remove(file);
        files.remove(file.key);
        totalBytes -= file.chargedBytes();
        try {
            Downloads.delete(file);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}
