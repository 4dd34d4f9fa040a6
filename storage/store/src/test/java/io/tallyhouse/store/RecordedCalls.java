package io.tallyhouse.store;

import io.tallyhouse.model.store.StoredObject;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/** What callers of a store asked and were told, checked against what write-once objects allow. */
final class RecordedCalls {
    /** One call's view of a key: a write id, or zero for nothing. */
    private record Sighting(String key, long writeId, long startNanos, long endNanos) {}

    private final Map<String, Queue<Sighting>> sightings = new ConcurrentHashMap<>();
    private final Map<Long, StoredObject> objects = new ConcurrentHashMap<>();
    private final Map<Long, Long> deleteStartNanos = new ConcurrentHashMap<>();
    private final Map<Long, Long> deleteEndNanos = new ConcurrentHashMap<>();
    private final Queue<String> violations = new ConcurrentLinkedQueue<>();

    void saw(String key, Optional<StoredObject> object, long startNanos) {
        long writeId = object.map(StoredObject::writeId).orElse(0L);
        sightings
                .computeIfAbsent(key, _ -> new ConcurrentLinkedQueue<>())
                .add(new Sighting(key, writeId, startNanos, System.nanoTime()));
        object.ifPresent(seen ->
                expect(objects.computeIfAbsent(writeId, _ -> seen).equals(seen), "described in two ways: " + seen));
    }

    void deleting(StoredObject object) {
        deleteStartNanos.putIfAbsent(object.writeId(), System.nanoTime());
    }

    void deleted(StoredObject object) {
        deleteEndNanos.putIfAbsent(object.writeId(), System.nanoTime());
    }

    boolean mayBeDeleted(StoredObject object) {
        return deleteStartNanos.containsKey(object.writeId());
    }

    void expect(boolean holds, String otherwise) {
        if (!holds) {
            violations.add(otherwise);
        }
    }

    int objectCount() {
        return objects.size();
    }

    int deleteCount() {
        return deleteEndNanos.size();
    }

    List<String> violations() {
        for (Queue<Sighting> ofKey : sightings.values()) {
            ofKey.stream()
                    .filter(sighting -> sighting.writeId() != 0)
                    .collect(Collectors.groupingBy(Sighting::writeId))
                    .forEach((writeId, ofWrite) -> check(writeId, ofWrite, ofKey));
        }
        return List.copyOf(violations);
    }

    // A write is there for one unbroken span, which only its delete ends.
    private void check(long writeId, List<Sighting> ofWrite, Collection<Sighting> ofKey) {
        long firstSeenBy = ofWrite.stream().mapToLong(Sighting::endNanos).min().orElseThrow();
        long lastSeenAfter =
                ofWrite.stream().mapToLong(Sighting::startNanos).max().orElseThrow();
        expect(
                lastSeenAfter <= deleteEndNanos.getOrDefault(writeId, Long.MAX_VALUE),
                "seen after its delete: " + objects.get(writeId));
        long thereUntil = Math.max(lastSeenAfter, deleteStartNanos.getOrDefault(writeId, Long.MAX_VALUE));
        ofKey.stream()
                .filter(other -> other.writeId() != writeId)
                .filter(other -> other.startNanos() > firstSeenBy && other.endNanos() < thereUntil)
                .findFirst()
                .ifPresent(other -> violations.add(objects.get(writeId) + " was there, yet a call saw " + other));
    }
}
