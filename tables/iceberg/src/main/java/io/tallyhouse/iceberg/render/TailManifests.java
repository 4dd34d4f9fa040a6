package io.tallyhouse.iceberg.render;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tallyhouse.iceberg.avro.AvroOutput;
import io.tallyhouse.iceberg.avro.AvroOutput.Packing;
import io.tallyhouse.iceberg.metadata.Lineage;
import io.tallyhouse.iceberg.metadata.ListedSnapshot;
import io.tallyhouse.iceberg.render.DerivedManifests.Derived;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.RenderingDraft;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.FoundObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;

/**
 * Renders a snapshot that has not many files more than a stored list, or than none, and stores nothing. Its newest few files are
 * its tail, which each list encodes for itself. A tail that grows too long becomes a run, which later lists name without reading
 * or encoding it. The catalog notes the stored list and the runs. See journal/design/rendering.md.
 */
final class TailManifests {
    private static final int MAX_FILES = 16;
    private static final int MAX_ENTRY_BYTES = 128 << 10;
    private static final int MAX_RUN_ENTRY_BYTES = 512 << 10;
    /** Each takes about 100 bytes in every later note. */
    private static final int MAX_RUNS = 8;
    /** Only the catalog knows whether a run's files are still kept. */
    private static final Duration RUN_CACHE_TIME = Duration.ofMinutes(1);

    private final DerivedManifests derived;
    private final Cache<String, FoundObject> runsByKey;

    TailManifests(DerivedManifests derived, LongSupplier nanos, long cacheBytes) {
        this.derived = derived;
        this.runsByKey = Caffeine.newBuilder()
                .ticker(nanos::getAsLong)
                .expireAfterWrite(RUN_CACHE_TIME)
                .maximumWeight(cacheBytes)
                .weigher((String _, FoundObject run) ->
                        Math.toIntExact(run.object().size()))
                .build();
    }

    /** Empty if the snapshot's list must be stored. */
    Optional<DraftList> draft(Series series, Snapshot snapshot, TailBase earlier) {
        if (SnapshotRenderer.removesFiles(snapshot) || Lineage.changesDeletesUnseen(snapshot)) {
            return Optional.empty();
        }
        return earlier.fallbacks()
                .filter(base -> canContinue(series, snapshot.getSchemaId(), base))
                .flatMap(base -> draftOn(series, snapshot, base).stream())
                .findFirst();
    }

    /** The note for an append that will land on this parent, if it leaves the tail small. */
    Optional<RenderingDraft> noteAhead(
            Series series, Optional<ManifestList> parent, SnapshotDraft append, long snapshotId) {
        Optional<ManifestList.Tail> before = parent.map(ManifestList::tail);
        int files = before.map(ManifestList.Tail::files).orElse(0) + append.getAddCount();
        long bytes = before.map(ManifestList.Tail::entryBytes).orElse(0L) + bytes(append.getAddList());
        TailBase base = parent.map(ManifestList::base).orElse(TailBase.NONE);
        int schemaId = append.hasSchemaId()
                ? append.getSchemaId()
                : series.definition().getCurrentSchemaId();
        boolean hasLostSpec = hasLostSource(series, append.getAddList())
                || parent.stream()
                        .flatMap(list -> list.manifests().stream())
                        .anyMatch(manifest -> hasLostSource(series, manifest.partitionSpecId()));
        return canContinue(series, schemaId, base) && !hasLostSpec && fitsTail(files, bytes)
                ? Optional.of(base.note(series, snapshotId, files))
                : Optional.empty();
    }

    /** The list that a note describes. */
    ManifestList open(Series series, ListedSnapshot snapshot, TailBase base, Rendering note) {
        return render(series, snapshot, base, tail(series, base.snapshotId(), note));
    }

    /** The name has a hash of the bytes, so a run is not found once any of its files has been collected. */
    Optional<FoundObject> run(Series series, FileRange range, String path) {
        return Optional.ofNullable(runsByKey.getIfPresent(TablePaths.key(series.table(), path)))
                .or(() -> Stream.of(derived.files(
                                series.table(), range.afterId(), range.snapshotId(), DerivedManifests.MAX_FILES))
                        .filter(files -> fitsRuns(files, range, MAX_RUNS))
                        .flatMap(files -> encodeRuns(series, range, files).stream())
                        .filter(run -> run.path().equals(path))
                        .map(Derived::file)
                        .findFirst());
    }

    /** @param note one of release 0.2.0 */
    Optional<FoundObject> formerManifest(Series series, ListedSnapshot snapshot, Rendering note, String path) {
        long afterId = note.getView().getTailAfter();
        return derived.former(series, new FileRange(series, afterId, snapshot), tail(series, afterId, note), path);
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

    private Optional<DraftList> draftOn(Series series, Snapshot snapshot, TailBase base) {
        long missing =
                snapshot.getTotals().getDataFiles() + snapshot.getTotals().getDeleteFiles() - base.liveFiles();
        if (missing < 0 || missing > DerivedManifests.MAX_FILES) {
            return Optional.empty();
        }
        List<FileEntry> files = base.liveFiles() == 0
                ? derived.countedFiles(series.table(), base.snapshotId(), snapshot.getId(), (int) missing)
                : derived.files(series.table(), base.snapshotId(), snapshot.getId(), (int) missing);
        // The counts agree only if the snapshot has every file of the base.
        if (files.size() != missing || hasLostSource(series, files)) {
            return Optional.empty();
        }
        ListedSnapshot listed = ListedSnapshot.of(snapshot);
        if (fitsTail(files.size(), bytes(files))) {
            return Optional.of(withNote(series, listed, base, files));
        }
        FileRange range = new FileRange(series, base.snapshotId(), listed);
        if (!fitsRuns(files, range, MAX_RUNS - base.runs().size())) {
            return Optional.empty();
        }
        TailBase longer = base.withNewer(
                encodeRuns(series, range, files).stream().map(Derived::listed).toList());
        return Optional.of(withNote(series, listed, longer, List.of()));
    }

    private DraftList withNote(Series series, ListedSnapshot snapshot, TailBase base, List<FileEntry> tail) {
        return new DraftList(render(series, snapshot, base, tail), base.note(series, snapshot.id(), tail.size()));
    }

    private List<Derived> encodeRuns(Series series, FileRange range, List<FileEntry> files) {
        List<Derived> runs = derived.encode(series, range, files, range::runPath);
        runs.forEach(run -> runsByKey.put(run.file().object().key(), run.file()));
        return runs;
    }

    private List<FileEntry> tail(Series series, long afterId, Rendering note) {
        int count = note.getView().getTailFiles();
        List<FileEntry> tail =
                count == 0 ? List.of() : derived.countedFiles(series.table(), afterId, note.getSnapshotId(), count);
        if (tail.size() != count) {
            throw Failure.EXPIRED.because("snapshot " + note.getSnapshotId() + " expired while it was being rendered");
        }
        return tail;
    }

    private ManifestList render(Series series, ListedSnapshot snapshot, TailBase base, List<FileEntry> tail) {
        FileRange range = new FileRange(series, base.snapshotId(), snapshot);
        List<ManifestFile> manifests = new ArrayList<>();
        Map<String, FoundObject> unstored = new HashMap<>();
        for (Derived manifest : derived.encode(series, range, tail, range.list()::tail)) {
            manifests.add(manifest.listed());
            unstored.put(manifest.path(), manifest.file());
        }
        manifests.addAll(base.manifests());
        List<ManifestFile> listed = AdditionsFirst.sorted(manifests, snapshot.id());
        return new ManifestList(
                snapshot.id(),
                list(series, snapshot, listed),
                listed,
                new ManifestList.Tail(base, tail.size(), bytes(tail), unstored));
    }

    /**
     * A tail is shown in its snapshot's schema, which must be the present one. So must that of the runs, since nothing else may
     * keep it. A base that lists removed files is not kept alive, since its ranges may show a value that has been erased.
     */
    private static boolean canContinue(Series series, int schemaId, TailBase base) {
        return schemaId == series.definition().getCurrentSchemaId()
                && base.runs().stream()
                        .map(run -> FileRange.ofRun(RenderedManifest.path(series.table(), run))
                                .orElseThrow())
                        .allMatch(range -> range.schemaId() == schemaId)
                && base.stored().stream()
                        .allMatch(list -> Rendition.hasPresentTypes(list)
                                && list.manifests().stream()
                                        .allMatch(manifest -> RenderedManifest.liveFiles(manifest) > 0));
    }

    private static boolean fitsTail(int files, long bytes) {
        return files <= MAX_FILES && bytes <= MAX_ENTRY_BYTES;
    }

    private static boolean fitsRuns(List<FileEntry> files, FileRange range, int mostRuns) {
        return files.size() <= DerivedManifests.MAX_FILES
                && bytes(files) <= MAX_RUN_ENTRY_BYTES
                && DerivedManifests.byManifest(files, range.snapshotId()).size() <= mostRuns;
    }

    private static boolean hasLostSource(Series series, List<FileEntry> files) {
        return files.stream().anyMatch(entry -> hasLostSource(series, entry.getSpecId()));
    }

    /** Such a spec takes its types from another schema than the snapshot's. */
    private static boolean hasLostSource(Series series, int specId) {
        return series.definition().getView().containsSpecSchemaIds(specId);
    }

    /** A later removal must not change what fits, or a listed manifest could not be derived again. */
    private static long bytes(List<FileEntry> entries) {
        return entries.stream()
                .map(entry -> entry.getRemovedSnapshot() == 0
                        ? entry
                        : entry.toBuilder().clearRemovedSnapshot().build())
                .mapToLong(FileEntry::getSerializedSize)
                .sum();
    }
}
