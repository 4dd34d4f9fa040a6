package io.tallyhouse.torture.client;

import io.tallyhouse.bench.steady.StorageFileIO;
import io.tallyhouse.client.storage.Storage;
import java.io.ByteArrayOutputStream;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;

/** Lets Iceberg's client write and read its manifests through the S3 front. */
record EngineFiles(Storage storage) implements FileIO {
    @Override
    public InputFile newInputFile(String location) {
        return new StorageFileIO(storage).newInputFile(location);
    }

    @Override
    public OutputFile newOutputFile(String location) {
        return new Upload(location);
    }

    /** The store would ignore it. */
    @Override
    public void deleteFile(String location) {}

    private final class Upload implements OutputFile {
        private final String location;

        Upload(String location) {
            this.location = location;
        }

        @Override
        public PositionOutputStream create() {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            return new PositionOutputStream() {
                @Override
                public long getPos() {
                    return bytes.size();
                }

                @Override
                public void write(int value) {
                    bytes.write(value);
                }

                @Override
                public void write(byte[] from, int offset, int length) {
                    bytes.write(from, offset, length);
                }

                @Override
                public void close() {
                    storage.put(location, bytes.toByteArray());
                }
            };
        }

        @Override
        public PositionOutputStream createOrOverwrite() {
            return create();
        }

        @Override
        public String location() {
            return location;
        }

        @Override
        public InputFile toInputFile() {
            return newInputFile(location);
        }
    }
}
