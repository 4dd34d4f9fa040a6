package io.tallyhouse.store.agreement;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.store.format.Payload;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Write;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Bytes that are ready for holders to vote on: carried in the proposal if small, and otherwise on their disks already.
 *
 * @param write describes the bytes; it has no id yet, unless it is being restored
 * @param deliveries by node, the last call of a large upload; a slow node's may still be under way
 * @param proposals by node, what completes once it has answered every proposal of these bytes
 */
public record StagedBytes(
        Write write,
        Payload payload,
        Map<String, CompletableFuture<Response>> deliveries,
        Map<String, CompletableFuture<?>> proposals) {
    public StagedBytes(Write write, Payload payload, Map<String, CompletableFuture<Response>> deliveries) {
        this(write, payload, deliveries, new HashMap<>());
    }

    void proposedTo(String node, CompletableFuture<Response> answer) {
        proposals.merge(node, answer, CompletableFuture::allOf);
    }

    /** By node of a large upload, what completes when no vote can claim it any more. */
    public Map<String, CompletableFuture<?>> lastUses() {
        return Maps.transformEntries(deliveries, (node, delivery) -> proposals.getOrDefault(node, delivery));
    }

    public StagedBytes withMd5(ByteString md5) {
        return new StagedBytes(write.toBuilder().setMd5(md5).build(), payload, deliveries, proposals);
    }

    public StagedBytes writtenAs(StoredObject original) {
        Write same = write.toBuilder()
                .setId(original.writeId())
                .setWrittenAtMs(original.writtenAtMs())
                .setMd5(original.md5())
                .build();
        return new StagedBytes(same, payload, deliveries, proposals);
    }

    public boolean matches(Write other) {
        return write.getSha256().equals(other.getSha256());
    }

    /** Completes when {@code node} has all of the bytes, or never will. */
    CompletableFuture<?> settledAt(String node) {
        CompletableFuture<Response> delivery = deliveries.get(node);
        return delivery == null ? CompletableFuture.completedFuture(null) : delivery.handle((_, _) -> node);
    }
}
