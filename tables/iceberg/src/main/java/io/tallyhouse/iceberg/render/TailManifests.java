package io.tallyhouse.iceberg.render;

import io.tallyhouse.iceberg.avro.AvroOutput;
import io.tallyhouse.iceberg.avro.AvroOutput.Packing;
import io.tallyhouse.iceberg.metadata.Layouts;
import io.tallyhouse.iceberg.metadata.Lineage;
import io.tallyhouse.iceberg.metadata.ListedSnapshot;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.RenderingDraft;
import io.tallyhouse.model.catalog.RenderingView;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.FoundObject;
import io.tallyhouse.model.store.StoredObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.CoreInternals;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;

/**
 * Renders a snapshot that has only a few files more than a stored list, and stores nothing. The catalog notes which list
 * that is. From the note and the files' rows, every node makes the same bytes for as long as the snapshot can be read, so
 * nothing that may change goes into them: not even the table's present schema. See journal/design/rendering.md.
 */
record TailManifests(Tables tables, Layouts layouts) {
    /** Each snapshot encodes its whole tail, and the one that overflows it pays for two puts. */
    private static final int MAX_FILES = 16;

    private static final int MAX_ENTRY_BYTES = 128 << 10;

    /** Files that have come and gone since the base are read too. */
    private static final int MAX_ROWS_READ = 4 * MAX_FILES;

    private record Unstored(ManifestFile written, FoundObject file) {
        String path() {
            return TablePaths.pathOfKey(file.object().key());
        }
    }

    /** The snapshot's tail, if it can have one on this base. */
    Optional<List<FileEntry>> find(Series series, Snapshot snapshot, Optional<ManifestList> base) {
        long files = snapshot.getTotals().getDataFiles()
                + snapshot.getTotals().getDeleteFiles()
                - base.map(ManifestList::liveFiles).orElse(0L);
        if (files < 0
                || files > MAX_FILES
                || SnapshotRenderer.removesFiles(snapshot)
                || Lineage.changesDeletesUnseen(snapshot)
                || !canContinue(series, snapshot.getSchemaId(), base)) {
            return Optional.empty();
        }
        FilePage page = tables.changes(
                series.table(),
                additions(idOf(base), snapshot.getId()).setLimit(MAX_ROWS_READ).build());
        List<FileEntry> tail = live(page, snapshot.getId());
        // The counts agree only if the snapshot has every file of the base.
        return page.getNextPageToken().isEmpty() && tail.size() == files && fits(series, tail, 0, 0)
                ? Optional.of(tail)
                : Optional.empty();
    }

    /** The note for an append that will land on this parent, if it leaves the tail small. */
    Optional<RenderingDraft> noteAhead(
            Series series, Optional<ManifestList> parent, SnapshotDraft append, long snapshotId) {
        Optional<ManifestList.Tail> before = parent.map(ManifestList::tail);
        int files = before.map(ManifestList.Tail::files).orElse(0);
        long bytes = before.map(ManifestList.Tail::entryBytes).orElse(0L);
        Optional<ManifestList> base = parent.flatMap(ManifestList::stored);
        int schemaId = append.hasSchemaId()
                ? append.getSchemaId()
                : series.definition().getCurrentSchemaId();
        boolean hasLostSpec = parent.stream()
                .flatMap(list -> list.manifests().stream())
                .anyMatch(manifest -> hasLostSource(series, manifest.partitionSpecId()));
        return canContinue(series, schemaId, base) && !hasLostSpec && fits(series, append.getAddList(), files, bytes)
                ? Optional.of(note(series, snapshotId, base, files + append.getAddCount()))
                : Optional.empty();
    }

    /** The note keeps the base's objects from the collector for as long as the snapshot can be read. */
    static RenderingDraft note(Series series, long snapshotId, Optional<ManifestList> base, int files) {
        RenderingDraft.Builder draft = RenderingDraft.newBuilder();
        RenderingView.Builder view = RenderingView.newBuilder();
        base.ifPresent(list -> {
            StoredObject object = list.file().object();
            view.mergeFrom(Renderings.view(object));
            draft.addReusedPaths(TablePaths.pathOfKey(object.key()));
            list.manifests().forEach(manifest -> draft.addReusedPaths(RenderedManifest.path(series.table(), manifest)));
        });
        return draft.setRendering(Rendering.newBuilder()
                        .setSnapshotId(snapshotId)
                        .setName(series.noteName())
                        .setView(view.setTailAfter(idOf(base)).setTailFiles(files)))
                .build();
    }

    /** The files of a tail that has been noted. */
    List<FileEntry> read(Series series, Rendering note) {
        ChangeScan.Builder scan =
                additions(note.getView().getTailAfter(), note.getSnapshotId()).setLimit(MAX_ROWS_READ);
        List<FileEntry> tail = new ArrayList<>();
        do {
            FilePage page = tables.changes(series.table(), scan.build());
            tail.addAll(live(page, note.getSnapshotId()));
            scan.setPageToken(page.getNextPageToken());
        } while (!scan.getPageToken().isEmpty());
        if (tail.size() != note.getView().getTailFiles()) {
            throw Failure.EXPIRED.because("snapshot " + note.getSnapshotId() + " expired while it was being rendered");
        }
        return tail;
    }

    ManifestList render(Series series, ListedSnapshot snapshot, Optional<ManifestList> base, List<FileEntry> tail) {
        Rendition rendition = rendition(series, snapshot, tail);
        List<ManifestFile> manifests = new ArrayList<>();
        Map<String, FoundObject> unstored = new HashMap<>();
        byManifest(tail, snapshot.id()).forEach(entries -> {
            Unstored manifest = manifest(series, snapshot, rendition, entries);
            manifests.add(CoreInternals.movedTo(manifest.written(), TablePaths.uri(series.table(), manifest.path())));
            unstored.put(manifest.path(), manifest.file());
        });
        base.ifPresent(list -> manifests.addAll(list.manifests()));
        List<ManifestFile> listed = AdditionsFirst.sorted(manifests, snapshot.id());
        return new ManifestList(
                snapshot.id(),
                list(series, snapshot, listed),
                listed,
                new ManifestList.Tail(base, tail.size(), bytes(tail), unstored));
    }

    /**
     * A manifest of a tail that release 0.2.0 listed, with one for each shelf. The path has a hash of its bytes, so one that
     * would mislead an engine, by its statistics or by a null partition among others, is not found.
     */
    Optional<FoundObject> formerManifest(Series series, ListedSnapshot snapshot, List<FileEntry> tail, String path) {
        Rendition rendition = rendition(series, snapshot, tail).former();
        return tail.stream().collect(Collectors.groupingBy(Shelf::of)).values().stream()
                .map(entries -> manifest(series, snapshot, rendition, entries))
                .filter(manifest -> manifest.path().equals(path))
                .map(Unstored::file)
                .findFirst();
    }

    private Rendition rendition(Series series, ListedSnapshot snapshot, List<FileEntry> tail) {
        TableLayout layout = layouts.asOf(
                series.table(),
                series.definition(),
                snapshot.schemaId(),
                tail.stream().map(FileEntry::getSpecId).collect(Collectors.toSet()));
        return new Rendition(series, layout, layout.schema());
    }

    private static Unstored manifest(
            Series series, ListedSnapshot snapshot, Rendition rendition, List<FileEntry> entries) {
        InMemoryOutputFile output = new InMemoryOutputFile("tail.avro");
        Shelf shelf = Shelf.of(entries.getFirst());
        OpenManifest<?> open = OpenManifest.of(shelf, rendition, output, snapshot.shownId(), Packing.REPEATABLE);
        entries.forEach(entry -> open.live(entry, snapshot.id()));
        ManifestFile written = open.finish(snapshot.id());
        FoundObject file = UnstoredObjects.of(
                output,
                snapshot.timestampMs(),
                hash -> TablePaths.key(
                        series.table(), series.listName(snapshot.id()).tail(shelf.namePart(), hash)));
        return new Unstored(written, file);
    }

    private static Collection<List<FileEntry>> byManifest(List<FileEntry> tail, long snapshotId) {
        Predicate<FileEntry> isOlder = entry -> entry.getAddedSnapshot() != snapshotId;
        AdditionOrder order = new AdditionOrder();
        Map<Position, Integer> cutsBefore = new HashMap<>();
        int cuts = 0;
        for (FileEntry entry : tail) {
            if (AdditionOrder.concerns(entry, snapshotId)) {
                cuts += order.cutsBefore(entry) ? 1 : 0;
                cutsBefore.put(Position.of(entry), cuts);
            }
        }
        boolean separate = AdditionsFirst.mustSeparate(
                tail.stream().filter(isOlder).map(Shelf::of).toList(), cuts > 0);
        return tail.stream()
                .collect(Collectors.groupingBy(
                        entry -> Map.entry(
                                Shelf.of(entry),
                                separate && isOlder.test(entry) ? -1 : cutsBefore.getOrDefault(Position.of(entry), 0)),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values();
    }

    static FoundObject list(Series series, ListedSnapshot snapshot, List<ManifestFile> manifests) {
        InMemoryOutputFile output = new InMemoryOutputFile("list.avro");
        AvroOutput.writeList(
                output, Packing.REPEATABLE, snapshot.shownId(), snapshot.shownParentId(), snapshot.id(), manifests);
        return UnstoredObjects.of(
                output,
                snapshot.timestampMs(),
                _ -> TablePaths.key(
                        series.table(), series.listName(snapshot.id()).path()));
    }

    /**
     * A tail is shown in its snapshot's schema, which must be the present one. A base that lists removed files is not kept
     * alive, since its ranges may show a value that has been erased.
     */
    private static boolean canContinue(Series series, int schemaId, Optional<ManifestList> base) {
        return schemaId == series.definition().getCurrentSchemaId()
                && base.stream()
                        .allMatch(list -> Rendition.hasPresentTypes(list)
                                && list.manifests().stream()
                                        .allMatch(manifest -> RenderedManifest.liveFiles(manifest) > 0));
    }

    private static boolean fits(Series series, List<FileEntry> more, int files, long bytes) {
        return files + more.size() <= MAX_FILES
                && bytes + bytes(more) <= MAX_ENTRY_BYTES
                && more.stream().noneMatch(entry -> hasLostSource(series, entry.getSpecId()));
    }

    /** Such a spec takes its types from another schema than the snapshot's. */
    private static boolean hasLostSource(Series series, int specId) {
        return series.definition().getView().containsSpecSchemaIds(specId);
    }

    private static ChangeScan.Builder additions(long afterSnapshot, long throughSnapshot) {
        return ChangeScan.newBuilder()
                .setDirection(ChangeScan.Direction.ADDED)
                .setAfterSnapshot(afterSnapshot)
                .setThroughSnapshot(throughSnapshot);
    }

    private static List<FileEntry> live(FilePage page, long snapshotId) {
        return page.getFilesList().stream()
                .filter(entry -> SnapshotRenderer.isLive(entry, snapshotId))
                .toList();
    }

    private static long bytes(List<FileEntry> entries) {
        return entries.stream().mapToLong(FileEntry::getSerializedSize).sum();
    }

    private static long idOf(Optional<ManifestList> base) {
        return base.map(ManifestList::snapshotId).orElse(0L);
    }
}
