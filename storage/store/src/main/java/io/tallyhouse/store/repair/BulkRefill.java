package io.tallyhouse.store.repair;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.tallyhouse.model.store.SizedVersion;
import io.tallyhouse.store.BulkReader;
import io.tallyhouse.store.Concurrently;
import io.tallyhouse.store.ObjectStream;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Holders;
import io.tallyhouse.store.agreement.Peers;
import io.tallyhouse.store.agreement.StagedBytes;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.Payload;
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
record BulkRefill(StoreDisk disk, Coordinator coordinator, SparePace pace, Counter repaired) {
    private static final long PATIENCE_NANOS = 2_000_000_000;

    private record Fetched(String key, Write write, Payload payload) {}

    void fetch(List<String> keys) {
        Map<SizedVersion, Write> lacking = new LinkedHashMap<>();
        for (String key : keys) {
            Write write = disk.index().row(key).getVote().getWrite();
            lacking.put(new SizedVersion(key, write.getId(), write.getSize()), write);
        }
        coordinator
                .placement()
                .inBatches(
                        lacking.keySet().stream().filter(BulkReader::isPacked).toList(),
                        SizedVersion::key,
                        (holders, objects) -> Concurrently.forEach(
                                BulkReader.inMessages(objects),
                                BulkReader.MESSAGES_AT_ONCE,
                                message -> keep(lacking, fetch(holders, message))));
    }

    private Map<SizedVersion, ByteString> fetch(Holders holders, List<SizedVersion> objects) {
        Peers peers = coordinator.peers();
        List<String> others = holders.members().stream()
                .filter(node -> !node.equals(peers.self()))
                .toList();
        if (others.isEmpty()) {
            return Map.of();
        }
        pace.acquire(objects.stream().mapToInt(BulkReader::costBytes).sum());
        return new BulkReader(coordinator).fetchFrom(peers.bestFirst(others).next(), objects, PATIENCE_NANOS);
    }

    private void keep(Map<SizedVersion, Write> lacking, Map<SizedVersion, ByteString> copies) {
        List<Fetched> intact = new ArrayList<>();
        copies.forEach((object, blocks) -> {
            Write write = requireNonNull(lacking.get(object));
            InputStream content = ObjectStream.whole(object.key(), write, _ -> blocks);
            StagedBytes staged = coordinator
                    .uploader()
                    .stage(
                            object.key(),
                            content,
                            Holders.only(coordinator.peers().self()));
            if (staged.matches(write)) {
                intact.add(new Fetched(object.key(), write, staged.payload()));
            }
        });
        if (!intact.isEmpty()) {
            disk.writer()
                    .commit(batch -> intact.forEach(object -> {
                        if (batch.refill(object.key(), object.write(), object.payload())) {
                            repaired.increment();
                        }
                    }));
        }
    }
}
