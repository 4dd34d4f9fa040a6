package io.tallyhouse.simulation.clients;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.SizedVersion;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.simulation.world.Chance;
import io.tallyhouse.simulation.world.World;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A store that does the worst that its contract allows. A call can outlast a lease, there are outages, and a change whose
 * outcome is unknown has happened, or happens later, or never does.
 */
final class FailingStore implements ObjectStore {
    /** The sweep relies on an upload's ending within the orphans' grace, which is 2 s in a run. */
    private static final double LONGEST_UPLOAD_MS = 400;

    private static final double LONGEST_CALL_MS = 5_000;

    private final World world;
    private final Chance chance;
    private final MemoryObjectStore objects;
    private final Map<String, byte[]> everSent = new HashMap<>();
    private boolean fails;
    private long downUntilNanos;

    FailingStore(World world, MemoryObjectStore objects) {
        this.world = world;
        this.chance = world.chance();
        this.objects = objects;
        this.fails = chance.oneIn(2);
    }

    void heal() {
        fails = false;
    }

    /** For the checks. It outlasts the object. */
    byte[] contentOf(String key) {
        return everSent.get(key);
    }

    @Override
    public StoredObject put(String key, InputStream content, Supplier<ByteString> md5) {
        try {
            byte[] bytes = content.readAllBytes();
            everSent.put(key, bytes);
            return change(LONGEST_UPLOAD_MS, () -> objects.put(key, bytes));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    @Override
    public List<Optional<StoredObject>> statAll(List<String> keys) {
        return ask(() -> objects.statAll(keys));
    }

    /** A commit reads its files' footers on several threads at once, so this neither takes time nor draws. */
    @Override
    public InputStream read(StoredObject object, long offset, long length) {
        requireUp();
        return objects.read(object, offset, length);
    }

    /** Those threads read a small file whole. */
    @Override
    public List<ByteString> readAll(List<SizedVersion> versions) {
        if (world.isOnFiber()) {
            return ask(() -> objects.readAll(versions));
        }
        requireUp();
        return objects.readAll(versions);
    }

    @Override
    public List<StoredObject> list(String prefix, String after, int limit) {
        return ask(() -> objects.list(prefix, after, limit));
    }

    @Override
    public void deleteAll(List<ObjectVersion> versions) {
        change(LONGEST_CALL_MS, () -> {
            objects.deleteAll(versions);
            world.count("deletes");
            return versions;
        });
    }

    private <T> T ask(Supplier<T> question) {
        return call(LONGEST_CALL_MS, question);
    }

    private <T> T change(double longestMs, Supplier<T> change) {
        return call(longestMs, () -> {
            if (!fails || !chance.oneIn(8)) {
                return change.get();
            }
            switch (chance.below(3)) {
                case 0 -> change.get();
                case 1 -> world.after(chance.nanos(1, longestMs), change::get);
                default -> world.note("the store loses a change");
            }
            world.count("unknown outcomes in the store");
            throw Failure.UNKNOWN.because("the store did not answer");
        });
    }

    private <T> T call(double longestMs, Supplier<T> work) {
        travel(longestMs);
        if (fails && chance.oneIn(50)) {
            world.count("outages of the store");
            downUntilNanos = world.nowNanos() + chance.nanos(1, 2_000);
        }
        requireUp();
        T result = work.get();
        travel(LONGEST_CALL_MS);
        return result;
    }

    private void requireUp() {
        if (world.nowNanos() < downUntilNanos) {
            throw Failure.UNAVAILABLE.because("the store is down");
        }
    }

    private void travel(double longestMs) {
        world.sleep(chance.oneIn(100) ? chance.nanos(100, longestMs) : chance.nanos(0.1, 5));
    }
}
