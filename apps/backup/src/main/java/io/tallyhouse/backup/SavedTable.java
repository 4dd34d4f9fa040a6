package io.tallyhouse.backup;

import com.google.common.collect.Lists;
import io.tallyhouse.backup.repository.ShardPacks;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.catalog.client.copy.OriginalTable;
import io.tallyhouse.catalog.client.copy.TableCopier;
import io.tallyhouse.data.deletes.DeleteIndex;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.AttachedFiles;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.IdLine;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.replication.IdFloor;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.io.SeekableInputStream;

/**
 * A table in a backup, as the source of a copy.
 *
 * @param leftOut is told the key of each file that the copy lacks
 */
record SavedTable(
        SavedTenant saved,
        TableId id,
        ShardPacks packs,
        SavedFiles contents,
        ObjectReturn objects,
        Consumer<String> leftOut)
        implements OriginalTable {
    private static final int ATTACHED_PER_STEP = ObjectParts.PART_BYTES / AttachedFiles.MAX_FILE_BYTES;

    @Override
    public Tables tables() {
        return saved.catalog().tables();
    }

    @Override
    public FileScan.Builder scan() {
        return FileScan.newBuilder();
    }

    /** The table went on after the backup, so this skips what a rebuild would. */
    @Override
    public long lastPossibleId(Head head) {
        return Math.max(IdLine.of(head).next(head.getSnapshotId()), IdFloor.at(System.currentTimeMillis()));
    }

    @Override
    public SeekableInputStream open(FileEntry file) {
        return contents.open(file);
    }

    /** The lost files, and the data files whose deleted rows would come back without them. */
    @Override
    public Set<String> unusablePaths(Supplier<Stream<FileEntry>> files) {
        Set<String> paths = new HashSet<>();
        if (saved.lost().stream().noneMatch(version -> version.key().startsWith(id.keyPrefix()))) {
            return paths;
        }
        DeleteIndex<FileEntry> lostDeletes = new DeleteIndex<>(entry -> entry);
        files.get()
                .gather(Gatherers.windowFixed(TableCopier.FILES_PER_BATCH))
                .flatMap(some -> contents.lostAmong(some, saved.lost()))
                .forEach(file -> {
                    paths.add(file.getPath());
                    if (file.getKind() != FileKind.DATA) {
                        lostDeletes.add(file);
                    }
                });
        files.get()
                .filter(file -> file.getKind() == FileKind.DATA
                        && !lostDeletes.applyingTo(file).isEmpty())
                .forEach(file -> paths.add(file.getPath()));
        paths.forEach(path -> leftOut.accept(TablePaths.key(id, path)));
        return paths;
    }

    @Override
    public void send(Supplier<Stream<FileEntry>> files, TableId copy) {
        UnaryOperator<SavedObject> moved = object -> object.toBuilder()
                .setKey(TablePaths.key(copy, TablePaths.pathOfKey(object.getKey())))
                .clearWriteId()
                .build();
        SideBySide.forEach(
                packs
                        .locate(files.get()
                                .filter(file -> !contents.isAttached(file))
                                .map(file -> TableCopy.version(id, file)))
                        .entrySet()
                        .stream(),
                ObjectReturn.PACKS_AT_ONCE,
                needed -> objects.send(needed.getKey(), needed.getValue(), moved));
        files.get()
                .filter(contents::isAttached)
                .gather(Gatherers.windowFixed(ATTACHED_PER_STEP))
                .forEach(some -> objects.sendSmall(
                        Lists.transform(some, file -> TablePaths.key(copy, file.getPath())),
                        contents.readAttached(some)));
    }
}
