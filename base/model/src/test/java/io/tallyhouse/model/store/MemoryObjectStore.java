package io.tallyhouse.model.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The object store on the heap, for other modules' tests. It is safe for any number of threads. */
public final class MemoryObjectStore implements ObjectStore {
    private static final Comparator<String> UTF8_ORDER =
            Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned);

    private record Held(StoredObject object, byte[] bytes) {}

    private final InstantSource clock;
    private final NavigableMap<String, Held> objects = new TreeMap<>(UTF8_ORDER);
    private long lastWriteId;

    public MemoryObjectStore(InstantSource clock) {
        this.clock = clock;
    }

    /** Every key that holds an object, in listing order. */
    public synchronized List<String> keys() {
        return List.copyOf(objects.keySet());
    }

    public StoredObject put(String key, byte[] bytes) {
        return put(key, new ByteArrayInputStream(bytes));
    }

    @Override
    public StoredObject put(String key, InputStream content, Supplier<ByteString> md5) {
        if (key.isEmpty() || key.getBytes(UTF_8).length > MAX_KEY_BYTES) {
            throw Failure.INVALID.because("a key has 1 to " + MAX_KEY_BYTES + " bytes");
        }
        try {
            return keep(key, content.readAllBytes(), md5.get());
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private synchronized StoredObject keep(String key, byte[] bytes, ByteString md5) {
        int crc32c = Hashing.crc32c().hashBytes(bytes).asInt();
        Held held = objects.computeIfAbsent(
                key,
                _ -> new Held(new StoredObject(key, ++lastWriteId, bytes.length, clock.millis(), crc32c, md5), bytes));
        if (!Arrays.equals(held.bytes(), bytes)) {
            throw Failure.ALREADY_EXISTS.because("object " + key + " already exists with other content");
        }
        return held.object();
    }

    @Override
    public synchronized List<Optional<StoredObject>> statAll(List<String> keys) {
        return keys.stream()
                .map(key -> Optional.ofNullable(objects.get(key)).map(Held::object))
                .toList();
    }

    @Override
    public synchronized InputStream read(StoredObject object, long offset, long length) {
        if (offset < 0 || length < 0 || length > object.size() - offset) {
            throw Failure.INVALID.because("the range lies outside object " + object.key());
        }
        Held held = objects.get(object.key());
        if (held == null || held.object().writeId() != object.writeId()) {
            throw Failure.NOT_FOUND.because("object " + object.key() + " has been deleted");
        }
        return new ByteArrayInputStream(held.bytes(), (int) offset, (int) length);
    }

    @Override
    public synchronized List<StoredObject> list(String prefix, String after, int limit) {
        var rest =
                UTF8_ORDER.compare(after, prefix) < 0 ? objects.tailMap(prefix, true) : objects.tailMap(after, false);
        return rest.values().stream()
                .map(Held::object)
                .takeWhile(object -> object.key().startsWith(prefix))
                .limit(limit)
                .toList();
    }

    @Override
    public synchronized void deleteAll(List<ObjectVersion> versions) {
        for (ObjectVersion version : versions) {
            objects.computeIfPresent(
                    version.key(), (_, held) -> held.object().writeId() == version.writeId() ? null : held);
        }
    }
}
