package io.tallyhouse.iceberg.commit;

import com.google.common.collect.Iterables;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.decoder.RowFiles;
import io.tallyhouse.data.decoder.UnreadableFileException;
import io.tallyhouse.data.deletes.DeletedKeys;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.LargeWork;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Reads whether data files hold a key of some equality deletes. A child process decodes them, and starts with the first search. */
final class KeySearch {
    private static final long MAX_ROWS = 50_000_000;
    private static final long MAX_KEY_BYTES = 64 << 20;
    private static final int SEARCHES_ON_NODE = 2;
    /** It sizes each process's heap as if there were this many. */
    private static final int HEAP_SHARES = 8;

    private final ObjectStore store;
    private final ReaderProcesses readers = new ReaderProcesses(HEAP_SHARES);
    private final LargeWork searches = new LargeWork(SEARCHES_ON_NODE);

    KeySearch(ObjectStore store) {
        this.store = store;
    }

    /** True also if they are too large to search, or unreadable. The deletes need not be committed. */
    boolean mayFind(TableId table, TableLayout layout, List<FileEntry> deletes, List<FileEntry> data) {
        if (data.stream().mapToLong(FileEntry::getRecordCount).sum() > MAX_ROWS) {
            return true;
        }
        try (LargeWork.Place place = searches.placeFor(table.tenant())) {
            place.take();
            RowFiles files = new RowFiles(store, table, layout, readers, () -> {});
            DeletedKeys keys = new DeletedKeys(MAX_KEY_BYTES);
            files.open(deletes.stream().map(delete -> stored(table, delete)).toList())
                    .forEach(keys::add);
            AtomicBoolean found = new AtomicBoolean();
            return Iterables.any(files.open(data), file -> {
                keys.match(file, _ -> found.set(true));
                return found.get();
            });
        } catch (UnreadableFileException _) {
            return true;
        }
    }

    private FileEntry stored(TableId table, FileEntry file) {
        StoredObject object = store.stat(TablePaths.key(table, file.getPath()))
                .orElseThrow(() -> Failure.INVALID.because("file '%s' is missing".formatted(file.getPath())));
        return file.toBuilder()
                .setWriteId(object.writeId())
                .setSizeBytes(object.size())
                .build();
    }
}
