package io.tallyhouse.model.store;

import io.tallyhouse.model.TableId;
import java.util.function.Predicate;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.jspecify.annotations.Nullable;

/** One new object, for Iceberg's writers. It exists once its stream has been closed. */
public final class StoreOutputFile implements OutputFile {
    private final ObjectStore store;
    private final String key;
    private Predicate<byte[]> taker = _ -> false;
    private @Nullable UploadStream upload;

    StoreOutputFile(ObjectStore store, String key) {
        this.store = store;
        this.key = key;
    }

    /** If the file proves small, its bytes are offered to {@code taker} first, and are stored only if that declines. */
    public void offerTo(Predicate<byte[]> taker) {
        this.taker = taker;
    }

    public boolean isTaken() {
        return upload != null && upload.isTaken();
    }

    /** What was written. Call after closing the stream. */
    public StoredObject object() {
        if (upload == null) {
            throw new IllegalStateException(key + " has not been written");
        }
        return upload.stored();
    }

    @Override
    public PositionOutputStream create() {
        upload = new UploadStream(store, key, taker);
        return upload;
    }

    /** Keys are write-once, so closing the stream fails if the key holds other bytes. */
    @Override
    public PositionOutputStream createOrOverwrite() {
        return create();
    }

    @Override
    public String location() {
        return TableId.BUCKET_URI + key;
    }

    @Override
    public StoreInputFile toInputFile() {
        return new StoreInputFile(store, object());
    }
}
