package io.tallyhouse.catalog.client.commit;

import com.google.common.collect.Lists;
import io.tallyhouse.catalog.protocol.tables.FileChanges.Addition;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.KnownUpload;
import io.tallyhouse.model.catalog.MetadataObject;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The part of a commit that needs I/O, and so is made before the log: are its files safely stored? */
public record StoreChecks(ObjectStore store) {
    private static final int KEYS_PER_CALL = 1_000;

    boolean mayTrust(KnownUpload upload) {
        return store.hasLostNothingFrom(upload.getWrittenAtMs());
    }

    /** Gives each file the write id and time that the store reports, and returns their objects. */
    List<StoredObject> completeFiles(TableId table, List<Addition.Builder> files) {
        List<StoredObject> objects = new ArrayList<>(files.size());
        for (List<Addition.Builder> batch : Lists.partition(files, KEYS_PER_CALL)) {
            List<StoredObject> found = find(
                    table,
                    Lists.transform(batch, file -> file.getFileOrBuilder().getPath()));
            for (int index = 0; index < batch.size(); index++) {
                FileEntry.Builder file = batch.get(index).getFileBuilder();
                StoredObject object = found.get(index);
                if (object.size() != file.getSizeBytes()) {
                    throw Failure.INVALID.because("file '%s' has a size of %d bytes, not %d"
                            .formatted(TablePaths.uri(table, file.getPath()), object.size(), file.getSizeBytes()));
                }
                file.setWriteId(object.writeId());
                batch.get(index).setWrittenWallMs(object.writtenAtMs());
            }
            objects.addAll(found);
        }
        return objects;
    }

    /** The caller has just written or read these, so they are looked for only when the shard asks for a recheck. */
    void recheckObjects(TableId table, List<MetadataObject> objects) {
        for (List<MetadataObject> batch : Lists.partition(objects, KEYS_PER_CALL)) {
            List<StoredObject> found = find(table, Lists.transform(batch, MetadataObject::getPath));
            for (int index = 0; index < batch.size(); index++) {
                if (found.get(index).writeId() != batch.get(index).getWriteId()) {
                    throw Failure.CONFLICT.because("file '%s' has been replaced"
                            .formatted(batch.get(index).getPath()));
                }
            }
        }
    }

    private List<StoredObject> find(TableId table, List<String> paths) {
        List<Optional<StoredObject>> answers = store.statAll(
                paths.stream().map(path -> TablePaths.key(table, path)).toList());
        List<StoredObject> found = new ArrayList<>(paths.size());
        for (Optional<StoredObject> answer : answers) {
            found.add(answer.orElseThrow(() ->
                    Failure.INVALID.because("file '%s' is missing: it does not exist in the store"
                            .formatted(TablePaths.uri(table, paths.get(found.size()))))));
        }
        return found;
    }
}
