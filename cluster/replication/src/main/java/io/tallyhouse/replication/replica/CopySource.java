package io.tallyhouse.replication.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.platform.Disk;
import io.tallyhouse.replication.raft.GroupContext;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.CopyListing;
import io.tallyhouse.replication.wire.CopyRequest;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Lends checkpoints of a replica's rows, one to each node that asks. Its methods wait for the disk. */
final class CopySource {
    static final int CHUNK_BYTES = 1 << 20;
    private static final Duration IDLE_LIMIT = Duration.ofSeconds(60);

    private record Loan(long id, Path directory, CopyListing listing, AtomicLong usedNanos) {}

    private final GroupContext context;
    private final Path directory;
    private final Map<String, Loan> loans = new ConcurrentHashMap<>();

    CopySource(GroupContext context, Path directory) {
        this.context = context;
        this.directory = directory;
    }

    ByteString serve(String node, CopyRequest request, RowStore rows) throws IOException {
        if (request.hasOpen()) {
            return open(node, request.getCopyId(), rows).toByteString();
        }
        Loan loan = loans.get(node);
        if (loan == null || loan.id() != request.getCopyId()) {
            throw Failure.UNAVAILABLE.because("the copy of group " + context.group() + " has ended");
        }
        if (request.hasClose()) {
            end(node, loan);
            return ByteString.EMPTY;
        }
        loan.usedNanos().set(context.platform().nanoTime());
        CopyListing.File file = loan.listing().getFiles(request.getRead().getFile());
        long offset = request.getRead().getOffset();
        try (FileChannel channel = FileChannel.open(loan.directory().resolve(file.getName()))) {
            return UnsafeByteOperations.unsafeWrap(
                    Disk.read(channel, offset, Math.clamp(file.getSizeBytes() - offset, 0, CHUNK_BYTES)));
        }
    }

    /** A checkpoint keeps compacted files on disk, so one whose borrower died must go. */
    void endIdleLoans() throws IOException {
        for (Map.Entry<String, Loan> loan : loans.entrySet()) {
            if (context.platform().nanoTime() - loan.getValue().usedNanos().get() > IDLE_LIMIT.toNanos()) {
                end(loan.getKey(), loan.getValue());
            }
        }
    }

    private synchronized CopyListing open(String node, long id, RowStore rows) throws IOException {
        Loan earlier = loans.get(node);
        if (earlier != null) {
            end(node, earlier);
        }
        Files.createDirectories(directory);
        Path checkpoint = directory.resolve(HexFormat.of().toHexDigits(id));
        CopyListing.Builder listing = CopyListing.newBuilder().setIndex(rows.checkpoint(checkpoint));
        context.log().hold(node, listing.getIndex());
        for (Path file : Disk.list(checkpoint)) {
            listing.addFilesBuilder().setName(file.getFileName().toString()).setSizeBytes(Files.size(file));
        }
        Loan loan = new Loan(
                id,
                checkpoint,
                listing.build(),
                new AtomicLong(context.platform().nanoTime()));
        loans.put(node, loan);
        return loan.listing();
    }

    private void end(String node, Loan loan) throws IOException {
        if (loans.remove(node, loan)) {
            Disk.deleteTree(loan.directory());
        }
    }
}
