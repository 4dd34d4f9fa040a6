package io.tallyhouse.store;

import com.google.protobuf.ByteString;
import io.tallyhouse.store.agreement.PeerReplies;
import io.tallyhouse.store.agreement.Peers;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.disk.LocalCopies;
import io.tallyhouse.store.format.Read;
import io.tallyhouse.store.format.Request;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Fetches blocks of one write from whichever holder has them intact. */
public final class CopyReader {
    private static final long HEDGE_NANOS = 100_000_000;

    private final Supplier<Placement> placements;
    private final Peers peers;

    public CopyReader(Supplier<Placement> placements, Peers peers) {
        this.placements = placements;
        this.peers = peers;
    }

    /** If every copy of the range has damage, each block may still have a copy that has none. */
    public ByteString fetch(Read read) {
        PeerReplies replies = ask(read);
        if (replies.awaitUntil(answers -> !answers.isEmpty(), Long.MAX_VALUE)) {
            return replies.gather(1, 0).getFirst().getBlocks();
        }
        if (read.getBlockCount() == 1 || !replies.anyFailedWith(LocalCopies.DAMAGED)) {
            throw replies.shortfall();
        }
        return ByteString.copyFrom(IntStream.range(0, read.getBlockCount())
                .mapToObj(block -> fetch(read.toBuilder()
                        .setFirstBlock(read.getFirstBlock() + block)
                        .setBlockCount(1)
                        .build()))
                .toList());
    }

    /** Tries each holder once, turning to the next as soon as one fails or is slow. */
    private PeerReplies ask(Read read) {
        Request request = Request.newBuilder().setRead(read).build();
        PeerReplies replies = new PeerReplies();
        List<String> holders = placements.get().holders(read.getKey()).all();
        for (Iterator<String> nodes = peers.bestFirst(holders); nodes.hasNext(); ) {
            String node = nodes.next();
            replies.expect(node, peers.call(node, request).thenApply(response -> {
                Blocks.requireIntact(read.getKey(), read.getFirstBlock(), response.getBlocks());
                return response;
            }));
            if (replies.awaitNext(HEDGE_NANOS)) {
                break;
            }
        }
        return replies;
    }
}
