package io.tallyhouse.iceberg.render;

import static java.util.Objects.requireNonNull;

import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.iceberg.avro.AvroOutput;
import io.tallyhouse.iceberg.avro.AvroOutput.Packing;
import io.tallyhouse.iceberg.avro.ManifestInput;
import io.tallyhouse.iceberg.metadata.Lineage;
import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.iceberg.metadata.SnapshotIds;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FileTotals;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.Totals;
import io.tallyhouse.model.store.FoundObject;
import io.tallyhouse.model.store.StoreOutputFile;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.store.TableFileIO;
import io.tallyhouse.model.upgrade.Change;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/**
 * Renders and stores one snapshot, from an earlier one's stored manifests and the changes since.
 *
 * <p>Only the rendering of the snapshot that added a file marks it as added, and only one rendering of a snapshot is
 * kept. So an incremental read meets each file once, in whatever order snapshots were rendered.
 */
final class SnapshotRenderer {
    /** Past this many, starting afresh takes less memory than remembering which files to leave out. */
    private static final int MAX_REMOVALS = 200_000;

    private static final int READS_AT_ONCE = 8;

    /** Each has buffers, and a spec of many fields could have a shelf for every file. */
    private static final int MAX_OPEN_MANIFESTS = 512;

    private final Renderings renderings;
    private final TableId table;
    private final Rendition rendition;
    private final Snapshot snapshot;
    private final ChangePages changes;

    private final List<ManifestFile> manifests = new ArrayList<>();
    private final ManifestUploads uploads;
    private final List<String> reusedPaths = new ArrayList<>();
    private final Map<Shelf, OpenManifest<?>> open = new HashMap<>();
    private int removals;
    private boolean reachedOwnFiles;

    SnapshotRenderer(
            Renderings renderings, TableId table, Rendition rendition, Snapshot snapshot, ChangePages changes) {
        this.renderings = renderings;
        this.table = table;
        this.rendition = rendition;
        this.snapshot = snapshot;
        this.changes = changes;
        this.uploads = new ManifestUploads(changes);
    }

    /** The files, all stored, and the note that makes them the snapshot's once the catalog has it. */
    DraftList render(Optional<ManifestList> base, String noteName) {
        boolean continues = !SnapshotIds.startsAfresh(snapshot);
        long baseId = continues && base.filter(rendition::canBuildOn).isPresent() && carryOver(base.get())
                ? base.get().snapshotId()
                : 0;
        writeAdditions(baseId);
        if (continues && removesFiles(snapshot)) {
            writeRemovals();
        }
        if (Lineage.changesDeletesUnseen(snapshot)) {
            writeConflictMarks();
        }
        // Newest first, as Iceberg's writers order them.
        List<ManifestFile> listed = AdditionsFirst.sorted(manifests.reversed(), snapshot.getId());
        StoredObject list = changes.step(() -> writeList(listed));
        return new DraftList(
                new ManifestList(snapshot.getId(), FoundObject.stored(list), listed, null),
                Renderings.draft(snapshot.getId(), noteName, list, uploads.await(), reusedPaths));
    }

    private StoredObject writeList(List<ManifestFile> listed) {
        StoreOutputFile list = renderings.newFile(table, rendition.listPrefix(snapshot.getId()), ".avro");
        AvroOutput.writeList(
                list,
                Packing.DEFLATED,
                SnapshotIds.shown(snapshot),
                SnapshotIds.shownParent(snapshot),
                snapshot.getId(),
                listed);
        return list.object();
    }

    private void writeRemovals() {
        Totals.Builder found = Totals.newBuilder();
        changes.forEach(ChangeScan.Direction.REMOVED, snapshot.getId() - 1, snapshot.getId(), entry -> {
            FileTotals.add(found, entry);
            openFor(entry).deleted(withoutDeletedValues(entry));
        });
        if (snapshot.getOperation() != Operation.REPLACE
                && found.getDataFiles() < snapshot.getRemoved().getDataFiles()) {
            writeForgottenRemovals(snapshot.getRemoved().getRecords() - found.getRecords());
        }
        finishOpen();
    }

    /**
     * A filter can pass over a data file's stand-in, since nobody knows its partition any more. But Iceberg's changelog refuses
     * any snapshot that has a manifest of delete files, and no other reader minds one whose only entry is removed.
     */
    private void writeForgottenRemovals(long records) {
        FileEntry forgotten = rendition.forgottenRemovals(records);
        openFor(forgotten).deleted(forgotten);
        if (renderings.catalog().has(Change.FORGOTTEN_REMOVALS_STOP_CHANGELOGS)) {
            FileEntry stop = forgotten.toBuilder()
                    .setKind(FileKind.POSITION_DELETES)
                    .setPath(forgotten.getPath() + ".deletes")
                    .build();
            openFor(stop).deleted(stop);
        } else {
            writeBesideAdditions(forgotten);
        }
    }

    /** At level 5, only a changelog whose filter lets one of the snapshot's new files through meets a stand-in. */
    private void writeBesideAdditions(FileEntry forgotten) {
        Set<PartitionId> covered = new HashSet<>(Set.of(DeleteScope.partitionOf(forgotten)));
        changes.forEach(ChangeScan.Direction.ADDED, snapshot.getId() - 1, snapshot.getId(), added -> {
            if (covered.add(DeleteScope.partitionOf(added))) {
                FileEntry beside = forgotten.toBuilder()
                        .setPath(forgotten.getPath() + "." + covered.size())
                        .setSpecId(added.getSpecId())
                        .setPartition(added.getPartition())
                        .build();
                openFor(beside).deleted(beside);
            }
        });
    }

    private void writeConflictMarks() {
        new ConflictMarks(table, snapshot, changes)
                .write(
                        () -> uploads.inBackground(renderings.newFile(table, ConflictMarks.NAME, ConflictMarks.SUFFIX)),
                        data -> openFor(data).deleted(data),
                        mark -> openFor(
                                        mark,
                                        () -> ConflictMarks.NAME
                                                + Shelf.of(mark).namePart())
                                .live(mark, snapshot.getId()));
        finishOpen();
    }

    /** The head never expires, so a deleted row's value would live on in the bounds of the file that held it. */
    private FileEntry withoutDeletedValues(FileEntry removed) {
        boolean sameRows = snapshot.getOperation() == Operation.REPLACE
                && snapshot.getAdded().getRecords() == snapshot.getRemoved().getRecords();
        return sameRows && removed.getKind() == FileKind.DATA
                ? removed
                : removed.toBuilder().clearColumns().build();
    }

    private boolean carryOver(ManifestList base) {
        Map<Shelf, NavigableMap<Position, RenderedManifest>> shelves = new HashMap<>();
        for (ManifestFile manifest : base.manifests()) {
            if (RenderedManifest.liveFiles(manifest) > 0) {
                RenderedManifest run = RenderedManifest.of(manifest);
                shelves.computeIfAbsent(run.shelf(), _ -> new TreeMap<>()).put(run.start(), run);
            }
        }
        boolean nothingRemoved = base.snapshotId() == snapshot.getId() - 1 && !removesFiles(snapshot);
        if (!nothingRemoved
                && !changes.visit(
                        ChangeScan.Direction.REMOVED,
                        base.snapshotId(),
                        snapshot.getId(),
                        entry -> entry.getAddedSnapshot() > base.snapshotId() || strikeOut(shelves, entry))) {
            return false;
        }
        shelves.values().forEach(runs -> ManifestTiers.plan(runs.values()).forEach(this::keep));
        return true;
    }

    private boolean strikeOut(Map<Shelf, NavigableMap<Position, RenderedManifest>> shelves, FileEntry removed) {
        RenderedManifest run = requireNonNull(shelves.get(Shelf.of(removed)))
                .floorEntry(Position.of(removed))
                .getValue();
        run.removedPaths().add(TablePaths.uri(table, removed.getPath()));
        return ++removals <= MAX_REMOVALS;
    }

    private void keep(List<RenderedManifest> runs) {
        RenderedManifest first = runs.getFirst();
        if (runs.size() == 1 && first.removedPaths().isEmpty()) {
            manifests.add(first.manifest());
            reusedPaths.add(RenderedManifest.path(table, first.manifest()));
            return;
        }
        Shelf shelf = first.shelf();
        OpenManifest<?> merged = start(shelf, RenderedManifest.namePrefix(shelf, first.start()));
        Iterator<InputFile> contents = runs.stream()
                .gather(Gatherers.mapConcurrent(READS_AT_ONCE, this::fetch))
                .iterator();
        for (RenderedManifest run : runs) {
            ManifestInput.ofOwnFiles()
                    .forEachLive(run.manifest(), contents.next(), rendition.spec(shelf.specId()), entry -> {
                        if (!run.removedPaths().contains(entry.file().location())) {
                            merged.existing(entry);
                        }
                    });
        }
        finish(merged);
    }

    private InputFile fetch(RenderedManifest run) {
        String location = run.manifest().path();
        try (InputStream in = new TableFileIO(renderings.store(), table)
                .newInputFile(location)
                .fetchedIfSmall()
                .newStream()) {
            return new InMemoryInputFile(location, in.readAllBytes());
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private void writeAdditions(long baseId) {
        AdditionOrder order = new AdditionOrder();
        int carriedOver = manifests.size();
        changes.forEach(ChangeScan.Direction.ADDED, baseId, snapshot.getId(), entry -> {
            if (AdditionOrder.concerns(entry, snapshot.getId())) {
                if (order.cutsBefore(entry) || (!reachedOwnFiles && mustSeparateOwnFiles())) {
                    finishOpen();
                }
                reachedOwnFiles = true;
            }
            openFor(entry).live(entry, snapshot.getId());
        });
        finishOpen();
        // The whole list is reversed later.
        manifests
                .subList(carriedOver, manifests.size())
                .sort(order.ofManifests().reversed());
    }

    /** Any two files may turn out to need two manifests. */
    private boolean mustSeparateOwnFiles() {
        return AdditionsFirst.mustSeparate(open.keySet(), snapshot.getAdded().getDataFiles() > 1);
    }

    static boolean removesFiles(Snapshot snapshot) {
        return snapshot.getRemoved().getDataFiles() + snapshot.getRemoved().getDeleteFiles() > 0;
    }

    private OpenManifest<?> openFor(FileEntry entry) {
        return openFor(entry, () -> RenderedManifest.namePrefix(Shelf.of(entry), Position.of(entry)));
    }

    private OpenManifest<?> openFor(FileEntry entry, Supplier<String> namePrefix) {
        Shelf shelf = Shelf.of(entry);
        OpenManifest<?> manifest = open.get(shelf);
        if (manifest == null || manifest.isFull()) {
            if (manifest != null) {
                finish(manifest);
            } else if (open.size() >= MAX_OPEN_MANIFESTS) {
                finishOpen();
            }
            manifest = start(shelf, namePrefix.get());
            open.put(shelf, manifest);
        }
        return manifest;
    }

    private OpenManifest<?> start(Shelf shelf, String namePrefix) {
        String suffix = rendition.isGuarded() ? PromisedNames.GUARDED_SUFFIX : PromisedNames.SUFFIX;
        OutputFile file = uploads.inBackground(renderings.newFile(table, namePrefix, suffix));
        return OpenManifest.of(shelf, rendition, file, SnapshotIds.shown(snapshot), Packing.DEFLATED);
    }

    private void finishOpen() {
        open.values().forEach(this::finish);
        open.clear();
    }

    private void finish(OpenManifest<?> manifest) {
        manifests.add(manifest.finish(snapshot.getId()));
    }
}
