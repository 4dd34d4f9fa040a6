package io.tallyhouse.model.store;

import com.google.common.base.Suppliers;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;

/** One object, for Iceberg's readers. */
public final class StoreInputFile implements InputFile {
    private static final int SMALL_BYTES = 128 << 10;

    private final ObjectStore store;
    private final String key;
    private final Supplier<Optional<StoredObject>> found;

    StoreInputFile(ObjectStore store, String key) {
        this.store = store;
        this.key = key;
        this.found = Suppliers.memoize(() -> store.find(key));
    }

    public StoreInputFile(ObjectStore store, StoredObject object) {
        this.store = store;
        this.key = object.key();
        this.found = () -> Optional.of(object);
    }

    /** The write that every stream of this file reads; {@code NOT_FOUND} if there is none. */
    public StoredObject object() {
        return found.get().orElseThrow(() -> Failure.NOT_FOUND.because(location() + " does not exist"));
    }

    /** A small file in memory, for one round trip less than a stream, which first checks that the write still exists. */
    public InputFile fetchedIfSmall() {
        StoredObject object = object();
        if (object.size() > SMALL_BYTES) {
            return this;
        }
        SizedVersion version = new SizedVersion(key, object.writeId(), object.size());
        return new InMemoryInputFile(
                location(), store.readAll(List.of(version)).getFirst().toByteArray());
    }

    @Override
    public long getLength() {
        return object().size();
    }

    @Override
    public SeekableInputStream newStream() {
        StoredObject object = object();
        return new RangedInputStream(key, object.size(), (offset, length) -> {
            try (InputStream content = store.read(object, offset, length)) {
                return content.readNBytes(length);
            }
        });
    }

    @Override
    public String location() {
        return TableId.BUCKET_URI + key;
    }

    @Override
    public boolean exists() {
        return found.get().isPresent();
    }
}
