package io.tallyhouse.bench.steady;

import io.tallyhouse.client.storage.Storage;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Lets Iceberg's own scan read through the S3 front. */
public record StorageFileIO(Storage storage) implements FileIO {
    @Override
    public InputFile newInputFile(String location) {
        return storage.open(location, storage.sizeBytes(location));
    }

    @Override
    public InputFile newInputFile(String location, long sizeBytes) {
        return storage.open(location, sizeBytes);
    }

    @Override
    public OutputFile newOutputFile(String location) {
        throw new UnsupportedOperationException("readers only read");
    }

    @Override
    public void deleteFile(String location) {
        throw new UnsupportedOperationException("readers only read");
    }
}
