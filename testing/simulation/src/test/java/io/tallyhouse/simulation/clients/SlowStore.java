package io.tallyhouse.simulation.clients;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.simulation.world.World;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** A store whose calls take time on the way there and back, now and then long enough to outlast a lease. */
record SlowStore(World world, ObjectStore store) implements ObjectStore {
    @Override
    public StoredObject put(String key, InputStream content, Supplier<ByteString> md5) {
        return slowly(() -> store.put(key, content, md5));
    }

    @Override
    public List<Optional<StoredObject>> statAll(List<String> keys) {
        return slowly(() -> store.statAll(keys));
    }

    @Override
    public InputStream read(StoredObject object, long offset, long length) {
        return slowly(() -> store.read(object, offset, length));
    }

    @Override
    public List<StoredObject> list(String prefix, String after, int limit) {
        return slowly(() -> store.list(prefix, after, limit));
    }

    @Override
    public void deleteAll(List<ObjectVersion> versions) {
        slowly(() -> {
            store.deleteAll(versions);
            world.count("deletes");
            return versions;
        });
    }

    private <T> T slowly(Supplier<T> call) {
        travel();
        T result = call.get();
        travel();
        return result;
    }

    private void travel() {
        world.sleep(
                world.chance().oneIn(100)
                        ? world.chance().nanos(100, 5_000)
                        : world.chance().nanos(0.1, 5));
    }
}
