package io.tallyhouse.iceberg.render;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.model.store.FoundObject;
import io.tallyhouse.model.store.StoredObject;
import java.util.function.Function;
import org.apache.iceberg.inmemory.InMemoryOutputFile;

/** Describes a file that is rendered in memory as the store would, and alike on every node. */
final class UnstoredObjects {
    private UnstoredObjects() {}

    /** @param key from a hash of the bytes */
    static FoundObject of(InMemoryOutputFile written, long timestampMs, Function<String, String> key) {
        byte[] bytes = written.toByteArray();
        HashCode hash = Hashing.farmHashFingerprint64().hashBytes(bytes);
        int crc = Hashing.crc32c().hashBytes(bytes).asInt();
        return new FoundObject(
                new StoredObject(key.apply(hash.toString()), hash.asLong() | 1, bytes.length, timestampMs, crc),
                UnsafeByteOperations.unsafeWrap(bytes));
    }
}
