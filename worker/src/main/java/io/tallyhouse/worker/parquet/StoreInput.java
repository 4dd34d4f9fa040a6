package io.tallyhouse.worker.parquet;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoreInputFile;
import io.tallyhouse.model.store.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;

/** An object, for Parquet's reader. A failed read surfaces as the store's failure, so the file is not blamed for it. */
final class StoreInput extends DelegatingSeekableInputStream implements InputFile {
    private final Source source;
    private final long size;

    StoreInput(SeekableInputStream stream, String key, long size) {
        super(new Source(stream, key));
        this.source = (Source) getStream();
        this.size = size;
    }

    /** Fetches the first range, which is all of a small object. */
    static StoreInput open(ObjectStore store, StoredObject object) {
        StoreInput input = new StoreInput(new StoreInputFile(store, object).newStream(), object.key(), object.size());
        var _ = input.source.read();
        return input;
    }

    @Override
    public long getLength() {
        return size;
    }

    @Override
    public org.apache.parquet.io.SeekableInputStream newStream() {
        return this;
    }

    @Override
    public long getPos() throws IOException {
        return source.stream.getPos();
    }

    @Override
    public void seek(long position) throws IOException {
        source.stream.seek(position);
    }

    @Override
    public String toString() {
        return source.key;
    }

    private static final class Source extends InputStream {
        private final SeekableInputStream stream;
        private final String key;

        Source(SeekableInputStream stream, String key) {
            this.stream = stream;
            this.key = key;
        }

        @Override
        public int read() {
            try {
                return stream.read();
            } catch (IOException problem) {
                throw unavailable(problem);
            }
        }

        @Override
        public int read(byte[] target, int offset, int length) {
            try {
                return stream.read(target, offset, length);
            } catch (IOException problem) {
                throw unavailable(problem);
            }
        }

        private RuntimeException unavailable(IOException problem) {
            return Failure.UNAVAILABLE.because("cannot read " + key + ": " + problem.getMessage(), problem);
        }
    }
}
