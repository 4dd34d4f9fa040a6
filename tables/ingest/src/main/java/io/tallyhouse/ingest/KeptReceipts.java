package io.tallyhouse.ingest;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.KeptReceipt;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.model.events.RejectedEvent;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Which events a post leaves out depends on the table at that moment, so its receipt is committed with its key. */
final class KeptReceipts {
    private static final int MAX_BYTES = 256 << 10;

    private KeptReceipts() {}

    static RequestKey keyToCommit(WaitingPost post, LongFunction<Receipt> receipt) {
        if (!post.post.options().skipsBadEvents() || post.post.key().isEmpty()) {
            return post.key;
        }
        Receipt kept = receipt.apply(0);
        ByteString reply = encode(kept, RejectedEvent::message);
        if (reply.size() > MAX_BYTES) {
            throw Failure.TOO_LARGE.because("the list of bad events is too long to keep; send fewer events at once");
        }
        return post.key.toBuilder()
                .setReply(reply)
                .setLastingReply(
                        kept.rejected().isEmpty()
                                ? ByteString.EMPTY
                                : encode(kept, _ -> "the reason is no longer kept"))
                .build();
    }

    /** Empty unless the key was known, and has a receipt. */
    static Optional<Receipt> find(CommitResult result, RequestKey key) {
        return Optional.ofNullable(result.getKnownRepliesMap().get(key.getKey()))
                .map(reply -> decode(reply, result.getKnownKeysOrThrow(key.getKey())));
    }

    private static ByteString encode(Receipt receipt, Function<RejectedEvent, String> message) {
        KeptReceipt.Builder kept = KeptReceipt.newBuilder()
                .setRows(receipt.rows())
                .setTruncatedTimes(receipt.truncatedTimes())
                .setReplacedTexts(receipt.replacedTexts());
        for (RejectedEvent event : receipt.rejected()) {
            kept.addRejectedBuilder()
                    .setLine(event.line())
                    .setIndex(event.index())
                    .setMessage(message.apply(event));
        }
        ByteString.Output bytes = ByteString.newOutput();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            kept.build().writeTo(out);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        return bytes.toByteString();
    }

    private static Receipt decode(ByteString reply, long snapshotId) {
        try (InputStream in = new GZIPInputStream(reply.newInput())) {
            KeptReceipt kept = KeptReceipt.parseFrom(in);
            return new Receipt(
                    snapshotId,
                    kept.getRows(),
                    kept.getTruncatedTimes(),
                    kept.getReplacedTexts(),
                    kept.getRejectedList().stream()
                            .map(event -> new RejectedEvent(event.getLine(), event.getIndex(), event.getMessage()))
                            .toList());
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}
