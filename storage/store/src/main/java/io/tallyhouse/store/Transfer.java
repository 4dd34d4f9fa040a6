package io.tallyhouse.store;

import static java.util.Objects.requireNonNull;

import io.tallyhouse.store.agreement.Holders;
import io.tallyhouse.store.agreement.PeerReplies;
import io.tallyhouse.store.agreement.Peers;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.format.Append;
import io.tallyhouse.store.format.Payload;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Streams one large object to its nodes at the pace of a majority, with a few chunks in memory. */
final class Transfer {
    private static final int MAJORITY_LAG_CHUNKS = 2;
    private static final int STRAGGLER_LAG_CHUNKS = 6;
    private static final long STRAGGLER_GRACE_NANOS = 250_000_000;

    private final Peers peers;
    private final String key;
    private final Holders holders;
    private final boolean completing;
    private final long upload = ThreadLocalRandom.current().nextLong();
    private final Map<String, CompletableFuture<Response>> lastCalls = new HashMap<>();
    private final Set<String> receivers;
    private final List<PeerReplies> window = new ArrayList<>();

    Transfer(Peers peers, String key, Holders holders, boolean completing) {
        this.peers = peers;
        this.key = key;
        this.holders = holders;
        this.completing = completing;
        this.receivers = new HashSet<>(holders.all());
        receivers.forEach(
                node -> lastCalls.put(node, CompletableFuture.completedFuture(Response.getDefaultInstance())));
    }

    /** Returns the object's size once a majority have synced it. A short chunk is the last. */
    long send(byte[] first, Supplier<byte[]> rest) {
        long size = 0;
        for (byte[] chunk = first; ; chunk = rest.get()) {
            boolean last = chunk.length < Blocks.CHUNK_BYTES;
            dispatch(size / Blocks.BLOCK_BYTES, chunk, last);
            size += chunk.length;
            if (last) {
                window.getLast().awaitQuorum(holders);
                return size;
            }
            keepPace();
        }
    }

    Payload payload() {
        return Payload.newBuilder().setUpload(upload).build();
    }

    Map<String, CompletableFuture<Response>> deliveries() {
        return Map.copyOf(lastCalls);
    }

    private void dispatch(long firstBlock, byte[] chunk, boolean last) {
        Request request = Request.newBuilder()
                .setAppend(Append.newBuilder()
                        .setUpload(upload)
                        .setKey(key)
                        .setFirstBlock(firstBlock)
                        .setBlocks(Blocks.frame(key, firstBlock, chunk))
                        .setCompleting(completing)
                        .setLast(last))
                .build();
        PeerReplies replies = new PeerReplies();
        for (String node : receivers) {
            CompletableFuture<Response> call =
                    requireNonNull(lastCalls.get(node)).thenCompose(_ -> peers.call(node, request));
            lastCalls.put(node, call);
            replies.expect(node, call);
        }
        window.add(replies);
    }

    // A node that falls too far behind is left out, and repair gives it the object later.
    private void keepPace() {
        if (window.size() > MAJORITY_LAG_CHUNKS) {
            window.get(window.size() - 1 - MAJORITY_LAG_CHUNKS).awaitQuorum(holders);
        }
        if (window.size() > STRAGGLER_LAG_CHUNKS) {
            PeerReplies oldest = window.removeFirst();
            oldest.awaitUntil(answers -> answers.keySet().containsAll(receivers), STRAGGLER_GRACE_NANOS);
            receivers.retainAll(oldest.answers().keySet());
        }
    }
}
