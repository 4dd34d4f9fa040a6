package io.tallyhouse.ingest;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.KeptReceipt;
import io.tallyhouse.model.catalog.ReceiptBytes;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.model.events.RejectedEvent;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongFunction;

/** Which events a post leaves out depends on the table at that moment, so its receipt is committed with its key. */
final class KeptReceipts {
    private static final int MAX_BYTES = 256 << 10;
    private static final String FORGOTTEN = "the reason is no longer kept";

    private KeptReceipts() {}

    static RequestKey keyToCommit(WaitingPost post, LongFunction<Receipt> receipt) {
        Receipt kept = receipt.apply(0);
        if (kept.duplicates().orElse(0) == 0
                && (!post.post.options().skipsBadEvents() || post.post.key().isEmpty())) {
            return post.key;
        }

        return post.key.toBuilder()
                .setReply(encode(kept, RejectedEvent::message))
                .setLastingReply(kept.rejected().isEmpty() ? ByteString.EMPTY : encode(kept, _ -> FORGOTTEN))
                .build();
    }

    static void requireShort(RequestKey key) {
        if (key.getReply().size() > MAX_BYTES) {
            throw Failure.TOO_LARGE.because("the list of bad events is too long to keep; send fewer events at once");
        }
    }

    /** For a post whose key was known. One that kept no receipt dropped nothing, though all its ids are known by now. */
    static Receipt first(CommitResult result, RequestKey key, LongFunction<Receipt> receipt) {
        return find(result, key).orElseGet(() -> {
            Receipt now = receipt.apply(result.getKnownKeysOrThrow(key.getKey()));
            return now.duplicates().isEmpty()
                    ? now
                    : new Receipt(
                                    now.snapshotId(),
                                    now.rows() + now.duplicates().getAsLong(),
                                    now.truncatedTimes(),
                                    now.replacedTexts(),
                                    now.rejected())
                            .withDuplicates(0);
        });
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
        receipt.duplicates().ifPresent(kept::setDuplicates);
        for (RejectedEvent event : receipt.rejected()) {
            kept.addRejectedBuilder()
                    .setLine(event.line())
                    .setIndex(event.index())
                    .setMessage(message.apply(event));
        }
        return ReceiptBytes.compress(kept.build());
    }

    private static Receipt decode(ByteString reply, long snapshotId) {
        KeptReceipt kept = ReceiptBytes.parse(reply);
        return new Receipt(
                snapshotId,
                kept.getRows(),
                kept.getTruncatedTimes(),
                kept.getReplacedTexts(),
                kept.getRejectedList().stream()
                        .map(event -> new RejectedEvent(
                                event.getLine(),
                                event.getIndex(),
                                event.getMessage().isEmpty() ? FORGOTTEN : event.getMessage()))
                        .toList(),
                kept.hasDuplicates() ? OptionalLong.of(kept.getDuplicates()) : OptionalLong.empty());
    }
}
