package io.tallyhouse.s3;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.StoredObject;
import java.io.InputStream;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** A store in memory that counts what is listed, and lets a test act before each write or read. */
public final class WatchedStore implements ObjectStore {
    final AtomicLong listedObjects = new AtomicLong();
    final AtomicLong begunPuts = new AtomicLong();
    public volatile Runnable beforePut = () -> {};
    public volatile UnaryOperator<InputStream> onRead = content -> content;

    private final ObjectStore objects = new MemoryObjectStore(InstantSource.system());

    @Override
    public StoredObject put(String key, InputStream content, Supplier<ByteString> md5) {
        beforePut.run();
        return objects.put(key, content, md5);
    }

    @Override
    public CompletableFuture<StoredObject> beginPut(String key, byte[] content, ByteString md5) {
        begunPuts.incrementAndGet();
        return ObjectStore.super.beginPut(key, content, md5);
    }

    @Override
    public List<Optional<StoredObject>> statAll(List<String> keys) {
        return objects.statAll(keys);
    }

    @Override
    public InputStream read(StoredObject object, long offset, long length) {
        return onRead.apply(objects.read(object, offset, length));
    }

    @Override
    public List<StoredObject> list(String prefix, String after, int limit) {
        List<StoredObject> found = objects.list(prefix, after, limit);
        listedObjects.addAndGet(found.size());
        return found;
    }

    @Override
    public void deleteAll(List<ObjectVersion> versions) {
        objects.deleteAll(versions);
    }
}
