package io.tallyhouse.model.store;

import com.google.protobuf.ByteString;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * What a read of a key has found.
 *
 * @param bytes those of a file that is rendered whenever it is read, and so is not in the store
 */
public record FoundObject(StoredObject object, @Nullable ByteString bytes) {
    public static FoundObject stored(StoredObject object) {
        return new FoundObject(object, null);
    }

    public InputStream read(ObjectStore store, long offset, long length) {
        return bytes == null
                ? store.read(object, offset, length)
                : bytes.substring((int) offset, (int) (offset + length)).newInput();
    }
}
