package io.tallyhouse.data.parquet;

import io.tallyhouse.model.catalog.FileEntry;
import java.io.IOException;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.SeekableInputStream;

/** Iceberg's kind of stream, as Parquet's reader wants it. */
record ParquetInput(FileEntry entry, org.apache.iceberg.io.SeekableInputStream stream) implements InputFile {
    @Override
    public long getLength() {
        return entry.getSizeBytes();
    }

    @Override
    public SeekableInputStream newStream() {
        return new DelegatingSeekableInputStream(stream) {
            @Override
            public long getPos() throws IOException {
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
        return entry.getPath();
    }
}
