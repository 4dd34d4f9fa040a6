package io.tallyhouse.model.store;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import java.util.Map;
import org.apache.iceberg.io.FileIO;

/** Iceberg's view of the object store, confined to one table's location. */
public final class TableFileIO implements FileIO {
    private final transient ObjectStore store;
    private final transient TableId table;

    public TableFileIO(ObjectStore store, TableId table) {
        this.store = store;
        this.table = table;
    }

    /** Asks the store for the object when it is first used. Its true length counts, whatever a manifest says. */
    @Override
    public StoreInputFile newInputFile(String location) {
        return new StoreInputFile(store, key(location));
    }

    @Override
    public StoreOutputFile newOutputFile(String location) {
        return new StoreOutputFile(store, key(location));
    }

    /** Does nothing: only the collector deletes, and it finds what a failed writer left behind. */
    @Override
    public void deleteFile(String location) {}

    @Override
    public Map<String, String> properties() {
        return Map.of();
    }

    private String key(String location) {
        if (!location.startsWith(table.location() + "/")) {
            throw Failure.INVALID.because(location + " is outside the table's location " + table.location());
        }
        return location.substring(TableId.BUCKET_URI.length());
    }
}
