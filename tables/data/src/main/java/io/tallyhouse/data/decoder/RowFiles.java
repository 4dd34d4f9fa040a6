package io.tallyhouse.data.decoder;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tallyhouse.data.merge.ColumnMerge;
import io.tallyhouse.data.merge.MergedFile;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.SizedVersion;
import io.tallyhouse.model.store.StoredObject;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Opens one table's Parquet files, for one job on one thread. */
public final class RowFiles {
    private static final int FILES_AT_ONCE = 128;
    private static final int HEADS_AT_ONCE = 32;

    private final ObjectStore store;
    private final TableId table;
    private final RowFile.Context context;

    /** Those that could not be merged by columns are read next. */
    private Map<FileEntry, RowFile> unmerged = Map.of();

    /** @param keepAlive is called every few milliseconds of reading */
    public RowFiles(ObjectStore store, TableId table, TableLayout layout, ReaderProcesses readers, Runnable keepAlive) {
        this.table = table;
        this.context = new RowFile.Context(layout, readers, keepAlive);
        this.store = store;
    }

    /** In order. Several are fetched at once, as a tiny file costs mostly round trips. */
    public Iterable<RowFile> open(List<FileEntry> files) {
        return Iterables.concat(Lists.transform(Lists.partition(files, FILES_AT_ONCE), this::fetch));
    }

    /** For files whose rows will be read in the table's schema. */
    public Iterable<RowFile> openForCopying(List<FileEntry> files) {
        return Iterables.concat(Lists.transform(Lists.partition(files, FILES_AT_ONCE), some -> {
            List<RowFile> fetched = fetch(some);
            ReadAhead.decode(context, fetched);
            return fetched;
        }));
    }

    /** All their rows in order, as one file. Empty if they must be copied by rows, which takes any kind of file. */
    public Optional<MergedFile> mergeByColumns(List<FileEntry> files) {
        unmerged = Map.of();
        if (!ColumnMerge.mayTake(context.layout(), files)) {
            return Optional.empty();
        }
        List<RowFile> fetched = new ArrayList<>();
        for (RowFile file : open(files)) {
            fetched.add(file);
            context.keepAlive().run();
        }
        Optional<MergedFile> merged = MergeRequest.send(context, fetched);
        if (merged.isEmpty()) {
            unmerged = Maps.uniqueIndex(fetched, RowFile::entry);
        }
        return merged;
    }

    private List<RowFile> fetch(List<FileEntry> files) {
        if (!unmerged.isEmpty() && unmerged.keySet().containsAll(files)) {
            return files.stream().map(unmerged::get).toList();
        }
        Iterator<ByteString> small =
                readWhole(files.stream().filter(RowFiles::isSmall).toList()).iterator();
        Iterator<RowFile> large = readHeads(
                        files.stream().filter(file -> !isSmall(file)).toList())
                .iterator();
        return files.stream()
                .map(file -> isSmall(file) ? held(file, small.next()) : large.next())
                .toList();
    }

    private static boolean isSmall(FileEntry file) {
        return file.getSizeBytes() <= RowFile.HEAD_BYTES;
    }

    private List<ByteString> readWhole(List<FileEntry> files) {
        return store.readAll(files.stream()
                .map(file -> new SizedVersion(key(file), file.getWriteId(), file.getSizeBytes()))
                .toList());
    }

    private RowFile held(FileEntry file, ByteString bytes) {
        return new RowFile(
                context,
                file,
                bytes.size(),
                (offset, length) -> bytes.substring((int) offset).newInput());
    }

    private List<RowFile> readHeads(List<FileEntry> files) {
        if (files.isEmpty()) {
            return List.of();
        }
        List<Optional<StoredObject>> objects =
                store.findAll(files.stream().map(this::key).toList());
        return IntStream.range(0, files.size())
                .boxed()
                .gather(Gatherers.mapConcurrent(HEADS_AT_ONCE, index -> open(files.get(index), objects.get(index))))
                .toList();
    }

    private String key(FileEntry file) {
        return TablePaths.key(table, file.getPath());
    }

    private RowFile open(FileEntry file, Optional<StoredObject> found) {
        StoredObject object = found.filter(stored -> stored.writeId() == file.getWriteId())
                .orElseThrow(() -> Failure.NOT_FOUND.because("the store does not have " + file.getPath()));
        return new RowFile(context, file, object.size(), (offset, length) -> store.read(object, offset, length));
    }
}
