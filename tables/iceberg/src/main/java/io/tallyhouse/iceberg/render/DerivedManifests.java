package io.tallyhouse.iceberg.render;

import io.tallyhouse.iceberg.avro.AvroOutput.Packing;
import io.tallyhouse.iceberg.metadata.Layouts;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.FoundObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.CoreInternals;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;

/**
 * Manifests that are never stored. From the files' rows, every node makes the same bytes for as long as a snapshot that lists
 * them can be read, so nothing that may change goes into them: not even the table's present schema.
 */
record DerivedManifests(Tables tables, Layouts layouts, LoadedFiles loaded) {
    /** A node that is asked for one encodes it within a few milliseconds. */
    static final int MAX_FILES = 256;

    record Derived(ManifestFile listed, FoundObject file) {
        String path() {
            return TablePaths.pathOfKey(file.object().key());
        }
    }

    /** The files that a snapshot has from after an earlier one. It may stop once it has more than {@code most}. */
    List<FileEntry> files(TableId table, long afterId, long snapshotId, int most) {
        return loaded.take(table, afterId, snapshotId, OptionalLong.empty())
                .orElseGet(() -> read(table, afterId, snapshotId, most));
    }

    /** The same if their number is certain. There are fewer only if the snapshot has expired. */
    List<FileEntry> countedFiles(TableId table, long afterId, long snapshotId, int count) {
        return loaded.take(table, afterId, snapshotId, OptionalLong.of(count))
                .orElseGet(() -> read(table, afterId, snapshotId, count));
    }

    private List<FileEntry> read(TableId table, long afterId, long snapshotId, int most) {
        ChangeScan.Builder scan = ChangeScan.newBuilder()
                .setDirection(ChangeScan.Direction.ADDED)
                .setAfterSnapshot(afterId)
                .setThroughSnapshot(snapshotId)
                .setOnlyLive(true);
        List<FileEntry> files = new ArrayList<>();
        do {
            FilePage page =
                    tables.changes(table, scan.setLimit(most + 1 - files.size()).build());
            files.addAll(page.getFilesList());
            scan.setPageToken(page.getNextPageToken());
        } while (!scan.getPageToken().isEmpty() && files.size() <= most);
        return files;
    }

    /** @param path from a shelf's part of a name and a hash of the bytes */
    List<Derived> encode(Series series, FileRange range, List<FileEntry> files, BinaryOperator<String> path) {
        if (files.isEmpty()) {
            return List.of();
        }
        Rendition rendition = rendition(series, range, files);
        return byManifest(files, range.snapshotId()).stream()
                .map(entries -> manifest(series.table(), range, rendition, entries, path))
                .toList();
    }

    /**
     * A manifest of a tail that release 0.2.0 listed, with one for each shelf. The path has a hash of its bytes, so one that
     * would mislead an engine, by its statistics or by a null partition among others, is not found.
     */
    Optional<FoundObject> former(Series series, FileRange range, List<FileEntry> tail, String path) {
        Rendition rendition = rendition(series, range, tail).former();
        return tail.stream().collect(Collectors.groupingBy(Shelf::of)).values().stream()
                .map(entries -> manifest(series.table(), range, rendition, entries, range.list()::tail))
                .filter(manifest -> manifest.path().equals(path))
                .map(Derived::file)
                .findFirst();
    }

    static Collection<List<FileEntry>> byManifest(List<FileEntry> tail, long snapshotId) {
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

    private Rendition rendition(Series series, FileRange range, List<FileEntry> files) {
        TableLayout layout = layouts.asOf(
                series.table(),
                series.definition(),
                range.schemaId(),
                files.stream().map(FileEntry::getSpecId).collect(Collectors.toSet()));
        return new Rendition(series, layout, layout.schema());
    }

    private static Derived manifest(
            TableId table, FileRange range, Rendition rendition, List<FileEntry> entries, BinaryOperator<String> path) {
        InMemoryOutputFile output = new InMemoryOutputFile("derived.avro");
        Shelf shelf = Shelf.of(entries.getFirst());
        OpenManifest<?> open = OpenManifest.of(shelf, rendition, output, range.shownId(), Packing.REPEATABLE);
        entries.forEach(entry -> open.live(entry, range.snapshotId()));
        ManifestFile written = open.finish(range.snapshotId());
        FoundObject file = UnstoredObjects.of(
                output, range.timestampMs(), hash -> TablePaths.key(table, path.apply(shelf.namePart(), hash)));
        return new Derived(
                CoreInternals.movedTo(
                        written, TableId.BUCKET_URI + file.object().key()),
                file);
    }
}
