package io.tallyhouse.store;

import com.google.common.hash.Hashing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Random calls that race on a few keys, and keep adding others. */
final class RacingCalls {
    private static final int CONTESTED_KEYS = 40;

    private final StoreCluster cluster;
    private final RecordedCalls history;
    private final Set<String> keys = ConcurrentHashMap.newKeySet();
    private final Set<Integer> refusedChecksums = ConcurrentHashMap.newKeySet();
    private final Set<Integer> readChecksums = ConcurrentHashMap.newKeySet();
    private final AtomicLong answered = new AtomicLong();

    RacingCalls(StoreCluster cluster, RecordedCalls history) {
        this.cluster = cluster;
        this.history = history;
    }

    long answered() {
        return answered.get();
    }

    void callOnce(Random random) {
        String key = contested(random.nextInt(CONTESTED_KEYS));
        int node = random.nextInt(cluster.holders.size() + 1);
        try {
            ObjectStore store = cluster.via(node == 0 ? StoreCluster.CLIENT : cluster.holders.get(node - 1));
            switch (random.nextInt(10)) {
                case 0 -> put(store, "kept/" + random.nextLong(), random);
                case 1, 2, 3 -> put(store, key, random);
                case 4, 5 -> stat(store, key).ifPresent(object -> delete(store, object));
                case 6 -> listContested(store);
                default -> stat(store, key).ifPresent(object -> read(store, object));
            }
            answered.incrementAndGet();
        } catch (RequestException failure) {
            history.expect(
                    Set.of(Failure.UNAVAILABLE, Failure.UNKNOWN, Failure.ALREADY_EXISTS)
                            .contains(failure.failure()),
                    "unexpected " + failure);
        }
    }

    /** Reads everything, once the faults are over; returns how many objects there are. */
    int audit(ObjectStore store) {
        List<StoredObject> objects =
                keys.stream().sorted().flatMap(key -> stat(store, key).stream()).toList();
        objects.forEach(object -> read(store, object));
        history.expect(store.list("", "", Integer.MAX_VALUE).equals(objects), "the listing differs from the checks");
        history.expect(Collections.disjoint(refusedChecksums, readChecksums), "a refused upload was read");
        return objects.size();
    }

    private static String contested(int number) {
        return "contested/" + number;
    }

    private void put(ObjectStore store, String key, Random random) {
        byte[] bytes = StoreCluster.bytes(random.nextLong(), random.nextInt(50) == 0 ? 300_000 : 500);
        keys.add(key);
        long startNanos = System.nanoTime();
        try {
            StoredObject object = store.put(key, new ByteArrayInputStream(bytes));
            history.saw(key, Optional.of(object), startNanos);
            history.expect(object.crc32c() == checksum(bytes), "acknowledged with other bytes: " + object);
        } catch (RequestException failure) {
            if (failure.failure() != Failure.UNKNOWN) {
                refusedChecksums.add(checksum(bytes));
            }
            throw failure;
        }
    }

    private Optional<StoredObject> stat(ObjectStore store, String key) {
        long startNanos = System.nanoTime();
        Optional<StoredObject> object = store.stat(key);
        history.saw(key, object, startNanos);
        return object;
    }

    private void delete(ObjectStore store, StoredObject object) {
        history.deleting(object);
        store.deleteAll(List.of(object.version()));
        history.deleted(object);
    }

    private void listContested(ObjectStore store) {
        long startNanos = System.nanoTime();
        Map<String, StoredObject> listed = store.list("contested/", "", CONTESTED_KEYS).stream()
                .collect(Collectors.toMap(StoredObject::key, Function.identity()));
        IntStream.range(0, CONTESTED_KEYS)
                .mapToObj(RacingCalls::contested)
                .forEach(key -> history.saw(key, Optional.ofNullable(listed.get(key)), startNanos));
    }

    private void read(ObjectStore store, StoredObject object) {
        try (InputStream content = store.read(object, 0, object.size())) {
            history.expect(checksum(content.readAllBytes()) == object.crc32c(), "read other bytes: " + object);
            readChecksums.add(object.crc32c());
        } catch (RequestException failure) {
            if (failure.failure() != Failure.NOT_FOUND) {
                throw failure;
            }
            history.expect(history.mayBeDeleted(object), "not found, though never deleted: " + object);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private static int checksum(byte[] bytes) {
        return Hashing.crc32c().hashBytes(bytes).asInt();
    }
}
