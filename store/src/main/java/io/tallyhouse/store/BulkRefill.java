package io.tallyhouse.store;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.tallyhouse.store.format.Payload;
import io.tallyhouse.store.format.Read;
import io.tallyhouse.store.format.Reads;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Write;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Fetches small objects many to a message and to a sync. One at a time they would come at the pace of round trips,
 * which a busy node makes slow. What this misses is left to {@link Refiller}.
 */
record BulkRefill(Disk disk, Coordinator coordinator, RateLimiter bytesPerSecond, Counter repaired) {
    private static final int MESSAGE_BYTES = Blocks.CHUNK_BYTES;
    private static final int MESSAGES_AT_ONCE = 4;
    /** However small, an object costs a seek and a row. */
    private static final int LEAST_BYTES = 4 << 10;

    private static final long PATIENCE_NANOS = 2_000_000_000;

    private record Lacking(String key, Write write) {
        int costBytes() {
            return (int) Math.max(write.getSize(), LEAST_BYTES);
        }

        Read whole() {
            return Read.newBuilder()
                    .setKey(key)
                    .setWriteId(write.getId())
                    .setBlockCount(Blocks.CHUNK_BLOCKS)
                    .build();
        }
    }

    void fetch(List<String> keys) {
        List<Lacking> small = keys.stream()
                .map(key -> new Lacking(key, disk.index().row(key).getVote().getWrite()))
                .filter(object -> object.write().getSize() > 0 && object.write().getSize() <= Uploader.PACKED_BYTES)
                .toList();
        coordinator
                .placement()
                .inBatches(
                        small,
                        Lacking::key,
                        (holders, objects) -> Concurrently.forEach(
                                inMessages(objects), MESSAGES_AT_ONCE, message -> fetch(holders, message)));
    }

    private static List<List<Lacking>> inMessages(List<Lacking> objects) {
        List<List<Lacking>> messages = new ArrayList<>();
        int bytes = MESSAGE_BYTES;
        for (Lacking object : objects) {
            bytes += object.costBytes();
            if (bytes > MESSAGE_BYTES) {
                messages.add(new ArrayList<>());
                bytes = object.costBytes();
            }
            messages.getLast().add(object);
        }
        return messages;
    }

    private void fetch(Holders holders, List<Lacking> objects) {
        Peers peers = coordinator.peers();
        List<String> others = holders.members().stream()
                .filter(node -> !node.equals(peers.self()))
                .toList();
        if (others.isEmpty()) {
            return;
        }
        bytesPerSecond.acquire(objects.stream().mapToInt(Lacking::costBytes).sum());
        Reads.Builder reads = Reads.newBuilder().addAllReads(Lists.transform(objects, Lacking::whole));
        Replies replies = peers.askAll(
                List.of(peers.bestFirst(others).next()),
                Request.newBuilder().setReads(reads).build());
        if (replies.awaitNext(PATIENCE_NANOS)) {
            keep(objects, replies.gather(1, 0).getFirst().getCopiesList());
        }
    }

    private void keep(List<Lacking> objects, List<ByteString> copies) {
        Map<Lacking, Payload> intact = new LinkedHashMap<>();
        for (int position = 0; position < objects.size(); position++) {
            Lacking object = objects.get(position);
            ByteString blocks = copies.get(position);
            if (blocks.size() == Blocks.framedSize(object.write().getSize())) {
                InputStream content = ObjectStream.whole(object.key(), object.write(), _ -> blocks);
                Staged staged = coordinator
                        .uploader()
                        .stage(
                                object.key(),
                                content,
                                Holders.only(coordinator.peers().self()));
                if (staged.matches(object.write())) {
                    intact.put(object, staged.payload());
                }
            }
        }
        disk.writer()
                .commit(batch -> intact.forEach((object, payload) -> {
                    if (batch.refill(object.key(), object.write(), payload)) {
                        repaired.increment();
                    }
                }));
    }
}
