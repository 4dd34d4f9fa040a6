package io.tallyhouse.query.results;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.protocol.queries.Result;
import io.tallyhouse.catalog.protocol.queries.ResultStream;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;

/** Cuts an Arrow IPC stream between its messages, without decoding them, into pages that are each a whole stream. */
public final class PageWriter extends OutputStream {
    private static final int PAGE_BYTES = 512 << 10;
    /** A result of this size stays in its query's row, which saves a write, a read, a listing and a delete in the store. */
    private static final int MAX_INLINE_BYTES = 4 << 10;

    /** The query goes on while so much is on its way to the store. */
    private static final int MAX_UNSTORED_BYTES = 4 << 20;

    private static final int MAX_MESSAGE_BYTES = 32 << 20;
    /** A continuation marker, and the length of the message's metadata, which is zero at the end of the stream. */
    private static final int PREFIX_BYTES = 8;

    private static final ByteString END = ByteString.fromHex("ffffffff00000000");

    private final Result.Builder result;
    private final long maxBytes;
    private final BiConsumer<Integer, ByteString> store;
    private final Consumer<ResultStream.Builder> onStored;
    private ByteString schema = ByteString.empty();
    private ByteString page = ByteString.empty();
    private ByteString unparsed = ByteString.empty();
    private long neededBytes = PREFIX_BYTES;
    private volatile boolean hasFailed;
    private final Semaphore room = new Semaphore(MAX_UNSTORED_BYTES);

    /** It completes once every page so far has been stored, or has failed. */
    private CompletableFuture<?> stored = CompletableFuture.completedFuture(true);

    /** @param onStored is told as pages become readable before the end, and must not block */
    PageWriter(
            String run, long maxBytes, BiConsumer<Integer, ByteString> store, Consumer<ResultStream.Builder> onStored) {
        this.onStored = onStored;
        this.result = Result.newBuilder().setRun(run);
        this.maxBytes = maxBytes;
        this.store = store;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        unparsed = unparsed.concat(ByteString.copyFrom(bytes, offset, length));
        while (unparsed.size() >= neededBytes) {
            parse();
        }
    }

    /** Stores the last page. A result with no rows has one too, for its columns; one with no columns has none. */
    public Result.Builder finish() {
        if (!unparsed.isEmpty()) {
            throw Failure.UNAVAILABLE.because("the result was cut short");
        }
        if (page.isEmpty() && result.getPages() == 0) {
            page = schema;
        }
        if (!page.isEmpty() && result.getPages() == 0 && page.size() <= MAX_INLINE_BYTES) {
            result.setInlinePage(page.concat(END)).setPages(1).setBytes(page.size());
        } else if (!page.isEmpty()) {
            storePage();
        }
        Futures.await(stored);
        return result;
    }

    /** The name of its run, if that may have pages in the store. It waits for those on their way. */
    public Optional<String> storedRun() {
        stored.handle((_, _) -> true).join();
        return result.getPages() > 0 ? Optional.of(result.getRun()) : Optional.empty();
    }

    private void parse() {
        long metadataBytes =
                Integer.toUnsignedLong(littleEndian(0, PREFIX_BYTES).getInt(Integer.BYTES));
        if (metadataBytes == 0) {
            take(PREFIX_BYTES);
        } else if (has(PREFIX_BYTES + metadataBytes)) {
            Message message = Message.getRootAsMessage(littleEndian(PREFIX_BYTES, (int) metadataBytes));
            if (has(PREFIX_BYTES + metadataBytes + Math.clamp(message.bodyLength(), 0, MAX_MESSAGE_BYTES))) {
                add(message, take((int) neededBytes));
            }
        }
    }

    private void add(Message message, ByteString bytes) {
        if (message.headerType() == MessageHeader.Schema) {
            schema = bytes;
            return;
        }
        if (message.headerType() != MessageHeader.RecordBatch) {
            throw Failure.UNSUPPORTED.because("a column of the result cannot be stored; cast it to VARCHAR");
        }
        page = (page.isEmpty() ? schema : page).concat(bytes);
        result.setRows(result.getRows() + ((RecordBatch) message.header(new RecordBatch())).length());
        if (result.getBytes() + page.size() > maxBytes) {
            throw Failure.TOO_LARGE.because(
                    "the result is over %d bytes; write it to a table with CREATE TABLE AS".formatted(maxBytes));
        }
        if (page.size() >= PAGE_BYTES) {
            storePage();
            ResultStream.Builder soFar =
                    ResultStream.newBuilder().setRun(result.getRun()).setPages(result.getPages());
            var _ = stored.thenRun(() -> onStored.accept(soFar));
        }
    }

    private void storePage() {
        int number = result.getPages();
        ByteString bytes = page.concat(END);
        int permits = Math.min(bytes.size(), MAX_UNSTORED_BYTES);
        room.acquireUninterruptibly(permits);
        CompletableFuture<Void> put = CompletableFuture.runAsync(
                        () -> store.accept(number, bytes), Thread::startVirtualThread)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        hasFailed = true;
                    }
                    room.release(permits);
                });
        stored = CompletableFuture.allOf(stored, put);
        result.setPages(result.getPages() + 1).setBytes(result.getBytes() + page.size());
        page = ByteString.empty();
        if (hasFailed) {
            Futures.await(stored);
        }
    }

    private boolean has(long bytes) {
        if (bytes > MAX_MESSAGE_BYTES) {
            throw Failure.TOO_LARGE.because("a row of the result is over %d MiB".formatted(MAX_MESSAGE_BYTES >> 20));
        }
        neededBytes = bytes;
        return unparsed.size() >= bytes;
    }

    private ByteString take(int bytes) {
        ByteString taken = unparsed.substring(0, bytes);
        unparsed = unparsed.substring(bytes);
        neededBytes = PREFIX_BYTES;
        return taken;
    }

    private ByteBuffer littleEndian(int offset, int length) {
        return ByteBuffer.wrap(unparsed.substring(offset, offset + length).toByteArray())
                .order(ByteOrder.LITTLE_ENDIAN);
    }
}
