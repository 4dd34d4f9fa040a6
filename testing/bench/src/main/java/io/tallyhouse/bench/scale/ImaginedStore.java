package io.tallyhouse.bench.scale;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.KnownUpload;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Says that any file was uploaded a moment ago, so that a catalog can be filled without filling a store. */
record ImaginedStore(InstantSource clock) implements ObjectStore {
    private static final long SMALLEST_BYTES = 100_000;
    private static final int SIZES = 10_000_000;

    static long sizeBytes(String path) {
        return SMALLEST_BYTES + Math.floorMod(path.hashCode(), SIZES);
    }

    static KnownUpload upload(String path) {
        return KnownUpload.newBuilder()
                .setPath(path)
                .setWriteId(writeId(path))
                .setWrittenAtMs(System.currentTimeMillis())
                .build();
    }

    @Override
    public List<Optional<StoredObject>> statAll(List<String> keys) {
        long nowMs = clock.millis();
        return keys.stream()
                .map(key -> Optional.of(
                        new StoredObject(key, writeId(key), sizeBytes(TablePaths.pathOfKey(key)), nowMs, 0)))
                .toList();
    }

    @Override
    public StoredObject put(String key, InputStream content, Supplier<ByteString> md5) {
        throw onlyLooksUp();
    }

    @Override
    public InputStream read(StoredObject object, long offset, long length) {
        return new ByteArrayInputStream(new byte[Math.toIntExact(length)]);
    }

    @Override
    public List<StoredObject> list(String prefix, String after, int limit) {
        throw onlyLooksUp();
    }

    @Override
    public void deleteAll(List<ObjectVersion> versions) {
        throw onlyLooksUp();
    }

    /** As hard to compress as a real one. */
    private static long writeId(String key) {
        return Hashing.farmHashFingerprint64().hashUnencodedChars(key).asLong() | 1;
    }

    private static UnsupportedOperationException onlyLooksUp() {
        return new UnsupportedOperationException("imagined files can only be looked up and read");
    }
}
