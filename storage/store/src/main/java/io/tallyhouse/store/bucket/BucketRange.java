package io.tallyhouse.store.bucket;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.store.agreement.Deadline;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.format.Read;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;

/** Verified blocks of one copy in the bucket. Reads that follow each other share one request. */
final class BucketRange implements Closeable {
    private final BucketClient bucket;
    private final CopyName name;
    private final long end;
    private @Nullable ResponseInputStream<?> response;
    private long position;
    private boolean brief;

    /** @param endOffset in the object; no later block will be asked for */
    BucketRange(BucketClient bucket, CopyName name, long size, long endOffset) {
        this.bucket = bucket;
        this.name = name;
        this.end = Math.min(Blocks.framedSize(size), Blocks.count(endOffset) * Blocks.FRAMED_BLOCK_BYTES);
    }

    /** Gives the bucket only a moment to begin its answer. */
    BucketRange briefly() {
        brief = true;
        return this;
    }

    ByteString fetch(Read read) {
        return fetchIfIntact(read).orElseThrow(() -> bucket.damage(name));
    }

    Optional<ByteString> fetchIfIntact(Read read) {
        long start = read.getFirstBlock() * Blocks.FRAMED_BLOCK_BYTES;
        if (response == null || position != start) {
            close();
            response = bucket.open(name, start, end, brief);
            position = start;
        }
        byte[] bytes = new byte[(int) Math.min(end - start, (long) read.getBlockCount() * Blocks.FRAMED_BLOCK_BYTES)];
        try {
            readInTime(response, bytes);
            position += bytes.length;
            if (position == end) {
                response.close();
                response = null;
            }
        } catch (IOException | SdkException problem) {
            close();
            throw bucket.failure(problem);
        }
        ByteString blocks = UnsafeByteOperations.unsafeWrap(bytes);
        if (!Blocks.areIntact(read.getKey(), read.getFirstBlock(), blocks)) {
            close();
            bucket.damagedRanges().put(name, read);
            return Optional.empty();
        }
        return Optional.of(blocks);
    }

    /** The client's limits end with an answer's headers, and the socket's timeout bounds no body that trickles. */
    private void readInTime(InputStream body, byte[] bytes) throws IOException {
        Deadline deadline = new Deadline(bucket.timeToMove(bytes.length));
        for (int filled = 0; filled < bytes.length; ) {
            if (deadline.remainingNanos() < 0) {
                throw new SocketTimeoutException("the answer came too slowly");
            }
            int count = body.read(bytes, filled, bytes.length - filled);
            if (count < 0) {
                throw new EOFException("the answer ended early");
            }
            filled += count;
        }
    }

    /** Closing the response would read the rest of it. */
    @Override
    public void close() {
        if (response != null) {
            response.abort();
            response = null;
        }
    }
}
