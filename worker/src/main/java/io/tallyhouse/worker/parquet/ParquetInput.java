package io.tallyhouse.worker.parquet;

import io.tallyhouse.model.store.RangedInputStream;
import java.io.IOException;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.SeekableInputStream;

/** A file that is fetched in ranges, for Parquet's reader. */
record ParquetInput(String path, long sizeBytes, RangedInputStream.Ranges ranges) implements InputFile {
    @Override
    public long getLength() {
        return sizeBytes;
    }

    @Override
    public SeekableInputStream newStream() {
        RangedInputStream stream = new RangedInputStream(path, sizeBytes, ranges);
        return new DelegatingSeekableInputStream(stream) {
            @Override
            public long getPos() {
                return stream.getPos();
            }

            @Override
            public void seek(long position) throws IOException {
                stream.seek(position);
            }
        };
    }

    @Override
    public String toString() {
        return path;
    }
}
