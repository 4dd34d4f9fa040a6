package io.tallyhouse.store;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.store.SizedVersion;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.PeerReplies;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.format.Read;
import io.tallyhouse.store.format.Reads;
import io.tallyhouse.store.format.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Fetches the blocks of small objects many to a message. It asks once, and leaves what it misses to its caller. */
public record BulkReader(Coordinator coordinator) {
    public static final int MESSAGES_AT_ONCE = 4;

    private static final int MESSAGE_BYTES = Blocks.CHUNK_BYTES;
    /** However small, an object costs a seek and a row. */
    private static final int LEAST_BYTES = 4 << 10;

    private static final long HEDGE_NANOS = 250_000_000;

    public static boolean isPacked(SizedVersion object) {
        return object.size() > 0 && object.size() <= Uploader.PACKED_BYTES;
    }

    public static int costBytes(SizedVersion object) {
        return (int) Math.max(object.size(), LEAST_BYTES);
    }

    public static List<List<SizedVersion>> inMessages(List<SizedVersion> objects) {
        List<List<SizedVersion>> messages = new ArrayList<>();
        int bytes = MESSAGE_BYTES;
        for (SizedVersion object : objects) {
            bytes += costBytes(object);
            if (bytes > MESSAGE_BYTES) {
                messages.add(new ArrayList<>());
                bytes = costBytes(object);
            }
            messages.getLast().add(object);
        }
        return messages;
    }

    /** Each object comes from the first of its holders in one order of all nodes, so that few nodes are asked. */
    Map<SizedVersion, ByteString> fetch(List<SizedVersion> objects) {
        Placement placement = coordinator.placement();
        List<String> nodes = new ArrayList<>(placement.nodes());
        Collections.shuffle(nodes);
        Comparator<String> preference =
                Comparator.comparingInt(Lists.newArrayList(coordinator.peers().bestFirst(nodes))::indexOf);
        List<Map.Entry<String, List<SizedVersion>>> messages = new ArrayList<>();
        objects.stream()
                .filter(BulkReader::isPacked)
                .collect(Collectors.groupingBy(object ->
                        Collections.min(placement.holders(object.key()).members(), preference)))
                .forEach((node, held) -> inMessages(held).forEach(message -> messages.add(Map.entry(node, message))));
        Map<SizedVersion, ByteString> found = new ConcurrentHashMap<>();
        Concurrently.forEach(
                messages,
                MESSAGES_AT_ONCE,
                message -> found.putAll(fetchFrom(message.getKey(), message.getValue(), HEDGE_NANOS)));
        return found;
    }

    /** One message. Returns the verified blocks of those objects that the node has, or nothing if it is slow. */
    public Map<SizedVersion, ByteString> fetchFrom(String node, List<SizedVersion> objects, long patienceNanos) {
        Reads.Builder reads = Reads.newBuilder().addAllReads(Lists.transform(objects, BulkReader::whole));
        PeerReplies replies = coordinator
                .peers()
                .askAll(List.of(node), Request.newBuilder().setReads(reads).build());
        Map<SizedVersion, ByteString> found = new HashMap<>();
        if (replies.awaitNext(patienceNanos)) {
            List<ByteString> copies = replies.gather(1, 0).getFirst().getCopiesList();
            for (int position = 0; position < objects.size(); position++) {
                SizedVersion object = objects.get(position);
                ByteString blocks = copies.get(position);
                if (blocks.size() == Blocks.framedSize(object.size()) && Blocks.areIntact(object.key(), 0, blocks)) {
                    found.put(object, blocks);
                }
            }
        }
        return found;
    }

    /** One block more, so that a longer object does not pass for one of this size. */
    private static Read whole(SizedVersion object) {
        return Read.newBuilder()
                .setKey(object.key())
                .setWriteId(object.writeId())
                .setBlockCount((int) Blocks.count(object.size()) + 1)
                .build();
    }
}
