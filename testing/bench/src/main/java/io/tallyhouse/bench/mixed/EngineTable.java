package io.tallyhouse.bench.mixed;

import io.tallyhouse.bench.http.ObjectCall;
import io.tallyhouse.client.storage.StorageKeys;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.io.OutputFile;

/** A loaded table, on which Iceberg's own code prepares a snapshot. The files that it writes are kept for an upload. */
final class EngineTable implements TableOperations {
    private final Errand errand;
    private final TableMetadata loaded;
    private final StorageKeys keys;
    private final List<InMemoryOutputFile> written = new ArrayList<>();

    EngineTable(Errand errand, TableMetadata loaded, StorageKeys keys) {
        this.errand = errand;
        this.loaded = loaded;
        this.keys = keys;
    }

    void uploadWrittenFiles() {
        written.forEach(file ->
                errand.send(RequestKind.ENGINE_UPLOAD, ObjectCall.put(keys, file.location(), file.toByteArray())));
    }

    @Override
    public TableMetadata current() {
        return loaded;
    }

    @Override
    public TableMetadata refresh() {
        return loaded;
    }

    @Override
    public void commit(TableMetadata base, TableMetadata next) {
        throw new UnsupportedOperationException("the caller sends the commit, once");
    }

    @Override
    public String metadataFileLocation(String fileName) {
        return loaded.location() + "/metadata/" + fileName;
    }

    @Override
    public LocationProvider locationProvider() {
        return LocationProviders.locationsFor(loaded.location(), loaded.properties());
    }

    @Override
    public FileIO io() {
        return new Files();
    }

    @SuppressWarnings("serial")
    private final class Files implements FileIO {
        /** A fast append reads nothing else. */
        @Override
        public InputFile newInputFile(String manifestList) {
            return new InMemoryInputFile(
                    manifestList,
                    errand.send(RequestKind.MANIFEST_LIST, ObjectCall.get(keys, manifestList))
                            .reply()
                            .body());
        }

        @Override
        public OutputFile newOutputFile(String location) {
            written.add(new InMemoryOutputFile(location));
            return written.getLast();
        }

        @Override
        public void deleteFile(String location) {
            written.removeIf(file -> file.location().equals(location));
        }
    }
}
