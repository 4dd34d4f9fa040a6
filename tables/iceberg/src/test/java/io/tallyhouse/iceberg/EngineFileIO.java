package io.tallyhouse.iceberg;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.FoundObject;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.StoreInputFile;
import io.tallyhouse.model.store.TableFileIO;
import java.util.Map;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** The store as the S3 front shows it to a tenant. */
record EngineFileIO(RenderedObjects rendered, ObjectStore store, TableId table, String userAgent) implements FileIO {
    @Override
    public InputFile newInputFile(String location) {
        String path = location.substring(TablePaths.uri(table, "").length());
        if (!path.startsWith(RenderedObjects.DIRECTORY)) {
            return new TableFileIO(store, table).newInputFile(location);
        }
        FoundObject found =
                rendered.resolve(table, path, userAgent).orElseThrow(() -> new NotFoundException("no %s", location));
        return found.bytes() == null
                ? new StoreInputFile(store, found.object())
                : new InMemoryInputFile(location, found.bytes().toByteArray());
    }

    @Override
    public OutputFile newOutputFile(String location) {
        return new TableFileIO(store, table).newOutputFile(location);
    }

    @Override
    public void deleteFile(String location) {}

    @Override
    public Map<String, String> properties() {
        return Map.of();
    }
}
