package io.tallyhouse.replication.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.platform.Disk;
import io.tallyhouse.replication.platform.Messages;
import io.tallyhouse.replication.raft.GroupContext;
import io.tallyhouse.replication.wire.CopyChunk;
import io.tallyhouse.replication.wire.CopyListing;
import io.tallyhouse.replication.wire.CopyRequest;
import io.tallyhouse.transport.Service;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Fetches a checkpoint of another replica's rows into the incoming directory, one synced chunk at a time. */
final class RowCopy {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final GroupContext context;
    private final GroupDirectory files;
    private final CopyPace pace;
    private final String source;
    private final long id;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private CompletableFuture<?> writing = completedFuture(true);
    private long index;
    private boolean cancelled;

    RowCopy(GroupContext context, GroupDirectory files, CopyPace pace, String source) {
        this.context = context;
        this.files = files;
        this.pace = pace;
        this.source = source;
        this.id = context.platform().randomLong();
    }

    /** Completes once the copy is synced and has passed its checksums. */
    CompletableFuture<Void> start() {
        then(call(request().setOpen(true)), bytes -> {
            CopyListing listing = Messages.parse(CopyListing.parser(), bytes);
            index = listing.getIndex();
            then(onDisk(files::beginIncoming), directory -> fetch(directory, listing, 0, 0));
        });
        return done.whenComplete((_, _) -> {
            var _ = call(request().setClose(true));
        });
    }

    /** An entry that the copy has applied; zero until that is known. */
    long index() {
        return index;
    }

    /** Completes when the copy no longer touches the disk. */
    CompletableFuture<?> cancel() {
        cancelled = true;
        return writing.exceptionally(_ -> null);
    }

    /** For a copy that has ended. */
    CompletableFuture<?> discard() {
        writing = Disk.submit(context.platform().disk(), () -> {
            files.discardIncoming();
            return true;
        });
        return writing;
    }

    private void fetch(Path directory, CopyListing listing, int fileNumber, long offset) {
        if (fileNumber == listing.getFilesCount()) {
            then(
                    onDisk(() -> {
                        files.verifyIncoming();
                        return directory;
                    }),
                    _ -> done.complete(null));
            return;
        }
        CopyListing.File file = listing.getFiles(fileNumber);
        if (!file.getName().matches("\\w[\\w.-]*")) {
            throw new IllegalStateException("the source named a file outside the copy");
        }
        long length = Math.min(CopySource.CHUNK_BYTES, file.getSizeBytes() - offset);
        boolean last = offset + length == file.getSizeBytes();
        CompletableFuture<Void> turn = new CompletableFuture<>();
        context.loop().schedule(() -> turn.complete(null), pace.reserve(length));
        then(
                turn,
                _ -> then(
                        call(request()
                                .setRead(CopyChunk.newBuilder()
                                        .setFile(fileNumber)
                                        .setOffset(offset))),
                        bytes -> then(
                                onDisk(() -> write(directory.resolve(file.getName()), offset, bytes)),
                                _ -> fetch(
                                        directory,
                                        listing,
                                        last ? fileNumber + 1 : fileNumber,
                                        last ? 0 : offset + length))));
    }

    private static Path write(Path path, long offset, ByteString bytes) throws IOException {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            Disk.write(file, bytes.asReadOnlyByteBuffer().slice(), offset);
            file.force(false);
        }
        return path;
    }

    /** Runs the next step on the loop. Steps are not chained, because a chain would grow with the copy. */
    private <T> void then(CompletableFuture<T> step, Consumer<T> next) {
        var _ = step.thenAcceptAsync(
                        result -> {
                            if (cancelled) {
                                throw Failure.UNAVAILABLE.because("the replica has stopped");
                            }
                            next.accept(result);
                        },
                        context.loop())
                .exceptionally(problem -> {
                    done.completeExceptionally(problem);
                    return null;
                });
    }

    private CompletableFuture<Path> onDisk(Disk.Work<Path> work) {
        CompletableFuture<Path> submitted = Disk.submit(context.platform().disk(), work);
        writing = submitted;
        return submitted;
    }

    private CompletableFuture<ByteString> call(CopyRequest.Builder request) {
        return context.transport()
                .call(source, Service.CHECKPOINT, request.build().toByteString(), TIMEOUT);
    }

    private CopyRequest.Builder request() {
        return CopyRequest.newBuilder().setGroup(context.group()).setCopyId(id);
    }
}
