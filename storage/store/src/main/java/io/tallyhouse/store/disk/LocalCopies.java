package io.tallyhouse.store.disk;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.store.agreement.VoteTally;
import io.tallyhouse.store.format.Location;
import io.tallyhouse.store.format.Read;
import io.tallyhouse.store.format.Row;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads this node's copies, and notes any damage that a read finds so that it is repaired. */
public final class LocalCopies {
    /** How a holder tells a reader that some of the blocks may be intact. Callers of the store see {@code UNAVAILABLE}. */
    public static final Failure DAMAGED = Failure.CONFLICT;

    private static final Logger LOG = LoggerFactory.getLogger(LocalCopies.class);

    private final StoreDisk disk;
    private final Counter damaged;

    public LocalCopies(StoreDisk disk, MeterRegistry meters) {
        this.disk = disk;
        this.damaged = meters.counter("store.copies.damaged");
    }

    public ByteString readVerified(Read read) {
        try (OpenFiles files = new OpenFiles()) {
            return readVerified(read, disk.index().row(read.getKey()), files);
        }
    }

    /** Throws unless it is sure: a read's error may pass, and after a rebuild a lost disk may be put back. */
    public ByteString readUnverified(Read read) {
        Row row = disk.index().row(read.getKey());
        Path path = path(row.getLocation());
        if (row.hasLocation()
                ? Files.notExists(path) && Files.exists(path.resolveSibling("."))
                : disk.index().state().getUnsureThrough() == 0) {
            return ByteString.EMPTY;
        }
        try (OpenFiles files = new OpenFiles()) {
            return Optional.of(row)
                    .filter(Row::hasLocation)
                    .flatMap(_ -> readStored(row, read.getFirstBlock(), read.getBlockCount(), files))
                    .orElseThrow(() -> Failure.UNAVAILABLE.because("cannot read a copy of " + read.getKey()));
        }
    }

    /** Gives nothing for an object of which this node has no intact copy. */
    public List<ByteString> readAll(List<Read> reads) {
        List<ByteString> found = new ArrayList<>();
        Iterator<Row> rows =
                disk.index().rows(Lists.transform(reads, Read::getKey)).iterator();
        try (OpenFiles files = new OpenFiles()) {
            for (Read read : reads) {
                try {
                    found.add(readVerified(read, rows.next(), files));
                } catch (RequestException noCopy) {
                    found.add(ByteString.EMPTY);
                }
            }
        }
        return found;
    }

    private ByteString readVerified(Read read, Row row, OpenFiles files) {
        String key = read.getKey();
        if (!VoteTally.isFor(row.getVote(), read.getWriteId()) || !row.hasLocation()) {
            throw Failure.NOT_FOUND.because("no copy of " + key);
        }
        return readIntact(key, row, read.getFirstBlock(), read.getBlockCount(), files)
                .orElseThrow(() -> DAMAGED.because("the copy of " + key + " is damaged"));
    }

    /** Empty if any of the blocks is damaged or cannot be read. */
    Optional<ByteString> readIntact(String key, Row row, long firstBlock, long blockCount, OpenFiles files) {
        Optional<ByteString> blocks = readStored(row, firstBlock, blockCount, files)
                .filter(stored -> Blocks.areIntact(key, firstBlock, stored));
        // A copy that was deleted or compacted during the read is not damaged.
        if (blocks.isEmpty()
                && row.getVote().getHeld()
                && disk.index().row(key).getLocation().equals(row.getLocation())) {
            LOG.warn("The copy of {} in {} is damaged, and will be replaced", key, path(row.getLocation()));
            damaged.increment();
            disk.writer().commit(batch -> batch.distrust(key, row.getLocation()));
        }
        return blocks;
    }

    /** Unverified. Empty if the disk has lost the blocks; an error that says nothing about them is thrown. */
    private Optional<ByteString> readStored(Row row, long firstBlock, long blockCount, OpenFiles files) {
        long start = firstBlock * Blocks.FRAMED_BLOCK_BYTES;
        long rest = Blocks.framedSize(row.getVote().getWrite().getSize()) - start;
        if (rest <= 0) {
            throw Failure.INVALID.because("the range lies outside the object");
        }
        ByteBuffer blocks = ByteBuffer.allocate(
                (int) Math.min(rest, Math.min(blockCount, Blocks.CHUNK_BLOCKS) * Blocks.FRAMED_BLOCK_BYTES));
        try {
            FileChannel file = files.open(path(row.getLocation()));
            return fill(blocks, file, row.getLocation().getOffset() + start)
                    ? Optional.of(UnsafeByteOperations.unsafeWrap(blocks.array()))
                    : Optional.empty();
        } catch (NoSuchFileException gone) {
            return Optional.empty();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private static boolean fill(ByteBuffer blocks, FileChannel file, long position) throws ClosedChannelException {
        try {
            while (blocks.hasRemaining()) {
                if (file.read(blocks, position + blocks.position()) < 0) {
                    return false;
                }
            }
            return true;
        } catch (ClosedChannelException interrupted) {
            throw interrupted;
        } catch (IOException badSector) {
            return false;
        }
    }

    private Path path(Location location) {
        return location.getFile() != 0
                ? disk.files().path(location.getFile())
                : disk.packs().path(location.getPack());
    }
}
