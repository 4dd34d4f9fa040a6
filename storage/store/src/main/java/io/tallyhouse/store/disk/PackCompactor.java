package io.tallyhouse.store.disk;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Futures;
import io.tallyhouse.store.format.Location;
import io.tallyhouse.store.format.Payload;
import io.tallyhouse.store.format.Row;
import io.tallyhouse.store.repair.Periods;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Rewrites the live objects of packs that are at least half garbage, so a byte is moved once for each one freed. An old
 * pack with any garbage goes too, so deleted bytes really leave the disk, for one more move of a byte in that time. A
 * disk that is nearly full pays more, since a new node's share leaves only a little garbage in each pack. One with room to
 * spare pays a third, by waiting until three quarters are garbage.
 */
public final class PackCompactor {
    private static final int OBJECTS_PER_STEP = 64;
    private static final int MOST_MOVED_PER_FREED_BYTE = 100;
    private static final int FREED_PER_MOVED_BYTE_IF_ROOMY = 3;
    /** A disk is roomy while so many times its garbage would fit. */
    private static final int ROOM_PER_GARBAGE_BYTE = 4;
    /** Fewer are soon moved, and a quiet node should not keep garbage for their sake. */
    private static final int MANY_LIVE_BYTES = 4 << 20;

    private record Move(String key, Location from, ByteString blocks) {}

    private final StoreDisk disk;
    private final LocalCopies copies;
    private final InstantSource clock;
    private final Duration eraseWithin;
    private final Map<Long, Long> liveBytesWhenBlanked = new HashMap<>();
    private final DrainingPacks draining = new DrainingPacks();

    public PackCompactor(StoreDisk disk, LocalCopies copies, InstantSource clock, Duration eraseWithin) {
        this.clock = clock;
        this.eraseWithin = eraseWithin;
        this.disk = disk;
        this.copies = copies;
    }

    public void compactAll() throws IOException {
        List<Packs.Use> uses = disk.packs().uses();
        draining.look(uses);
        long garbageBytes = uses.stream().mapToLong(Packs.Use::garbageBytes).sum();
        boolean isRoomy = !disk.space().isNearlyFull() && disk.space().fits(ROOM_PER_GARBAGE_BYTE * garbageBytes);
        List<Packs.Use> wasteful = uses.stream()
                .filter(use -> isWorthMoving(use, isRoomy) || (use.garbageBytes() > 0 && isOld(use.pack())))
                .sorted(Comparator.comparingLong(Packs.Use::liveBytes))
                .toList();
        for (Packs.Use use : wasteful) {
            if (!disk.space().isNearlyFull() || canBeEmptied(use.pack())) {
                compact(use.pack());
            }
        }
    }

    /** A quiet node's redo log and index would otherwise keep deleted bytes and keys for ever. */
    public void eraseLogIfDue() throws IOException {
        long nowMs = clock.millis();
        if (Periods.isOver(eraseWithin, disk.index().state().getLogErasedAtMs(), nowMs)) {
            disk.writer().commit(_ -> disk.log().startErasing());
            while (disk.log().isErasing()) {
                disk.log().checkpoint();
                Futures.await(disk.writer().flush());
            }
            if (!disk.space().isNearlyFull()) {
                disk.index().purge();
            }
            disk.writer().commit(batch -> batch.state().setLogErasedAtMs(nowMs));
        }
    }

    private boolean isWorthMoving(Packs.Use use, boolean isRoomy) {
        if (isRoomy
                && use.liveBytes() > MANY_LIVE_BYTES
                && use.garbageBytes() < FREED_PER_MOVED_BYTE_IF_ROOMY * use.liveBytes()) {
            return false;
        }
        int movedPerFreedByte = disk.space().isNearlyFull() ? MOST_MOVED_PER_FREED_BYTE : 1;
        return use.garbageBytes() * movedPerFreedByte >= use.liveBytes()
                && (disk.space().isFull() || !draining.isDraining(use));
    }

    /** Moving only part of a pack takes space and frees none. */
    private boolean canBeEmptied(long pack) {
        return disk.space().fits(disk.packs().liveBytes(pack))
                && pages(pack).allMatch(page -> read(pack, page).size() == page.size());
    }

    /** Each is listed once the one before has been dealt with. */
    private Stream<List<Map.Entry<Long, String>>> pages(long pack) {
        return Stream.iterate(
                page(pack, 0),
                page -> !page.isEmpty(),
                page -> page(pack, page.getLast().getKey() + 1));
    }

    private List<Map.Entry<Long, String>> page(long pack, long offset) {
        return disk.packs().liveBytes(pack) > 0 ? disk.index().packed(pack, offset, OBJECTS_PER_STEP) : List.of();
    }

    private boolean isOld(long pack) {
        return Periods.isOver(eraseWithin, Packs.startedAtMs(pack), clock.millis());
    }

    /** An object that cannot be read stays where it is, and keeps the pack, until a refill has replaced it. */
    private void compact(long pack) throws IOException {
        disk.writer().commit(_ -> disk.packs().finish(pack));
        pages(pack)
                .map(page -> read(pack, page))
                .forEach(moves -> disk.writer().commit(batch -> moves.forEach(move -> apply(move, batch))));
        disk.packs().deleteIfUnused(pack);
        long liveBytes = disk.packs().liveBytes(pack);
        if (liveBytes == 0) {
            liveBytesWhenBlanked.remove(pack);
        } else if (liveBytesWhenBlanked.getOrDefault(pack, 0L) != liveBytes && blankGarbage(pack)) {
            liveBytesWhenBlanked.put(pack, liveBytes);
        }
    }

    /** Writes zeros over all of a finished pack but its live objects. False if it cannot be written now, which must not hold up other packs. */
    private boolean blankGarbage(long pack) {
        try (FileChannel file = FileChannel.open(disk.packs().path(pack), StandardOpenOption.WRITE)) {
            RangeSet<Long> garbage = TreeRangeSet.create(List.of(Range.closedOpen(0L, file.size())));
            pages(pack)
                    .flatMap(List::stream)
                    .map(packed -> disk.index().row(packed.getValue()))
                    .filter(row -> row.getLocation().getPack() == pack)
                    .forEach(row -> {
                        long offset = row.getLocation().getOffset();
                        garbage.remove(Range.closedOpen(
                                offset,
                                offset
                                        + Blocks.framedSize(
                                                row.getVote().getWrite().getSize())));
                    });
            ByteBuffer zeros = ByteBuffer.allocate(Blocks.CHUNK_BYTES);
            for (Range<Long> range : garbage.asRanges()) {
                for (long at = range.lowerEndpoint(); at < range.upperEndpoint(); ) {
                    at += file.write(
                            zeros.clear().limit((int) Math.min(zeros.capacity(), range.upperEndpoint() - at)), at);
                }
            }
            file.force(false);
            return true;
        } catch (IOException unwritable) {
            return false;
        }
    }

    private List<Move> read(long pack, List<Map.Entry<Long, String>> page) {
        List<Move> moves = new ArrayList<>();
        Iterator<Row> rows =
                disk.index().rows(Lists.transform(page, Map.Entry::getValue)).iterator();
        try (OpenFiles files = new OpenFiles()) {
            for (Map.Entry<Long, String> packed : page) {
                Row row = rows.next();
                if (row.getLocation().getPack() == pack) {
                    copies.readIntact(packed.getValue(), row, 0, Blocks.CHUNK_BLOCKS, files)
                            .ifPresent(blocks -> moves.add(new Move(packed.getValue(), row.getLocation(), blocks)));
                }
            }
        }
        return moves;
    }

    private static void apply(Move move, IndexBatch batch) {
        if (batch.row(move.key()).getLocation().equals(move.from())) {
            batch.relocate(
                    move.key(), Payload.newBuilder().setBlocks(move.blocks()).build());
        }
    }
}
