package io.tallyhouse.iceberg.render;

import io.tallyhouse.iceberg.avro.AvroOutput;
import io.tallyhouse.iceberg.avro.ManifestInput;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.RenderingDraft;
import io.tallyhouse.model.catalog.RenderingView;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.StoredObject;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.CoreInternals;
import org.apache.iceberg.ManifestFile;

/**
 * The manifests that a tail continues.
 *
 * @param runs derived manifests of the files that came after the stored list, newest first
 */
record TailBase(Optional<ManifestList> stored, List<ManifestFile> runs) {
    static final TailBase NONE = new TailBase(Optional.empty(), List.of());

    static TailBase noted(TableId table, Optional<ManifestList> stored, Rendering note) {
        return new TailBase(
                stored,
                note.getView().getRunsList().stream()
                        .map(ManifestInput::listRecord)
                        .map(run -> CoreInternals.movedTo(run, TablePaths.uri(table, run.path())))
                        .toList());
    }

    /** The last snapshot whose files it has. */
    long snapshotId() {
        return runs.isEmpty() ? storedId() : runs.getFirst().sequenceNumber();
    }

    List<ManifestFile> manifests() {
        return Stream.concat(runs.stream(), stored.stream().flatMap(list -> list.manifests().stream()))
                .toList();
    }

    long liveFiles() {
        return manifests().stream().mapToLong(RenderedManifest::liveFiles).sum();
    }

    TailBase withNewer(List<ManifestFile> newer) {
        return new TailBase(stored, Stream.concat(newer.stream(), runs.stream()).toList());
    }

    /** Itself, and then less and less of it. */
    Stream<TailBase> fallbacks() {
        return Stream.of(this, new TailBase(stored, List.of()), NONE).distinct();
    }

    /** The note keeps the stored objects from the collector for as long as the snapshot can be read. */
    RenderingDraft note(Series series, long snapshotId, int tailFiles) {
        RenderingDraft.Builder draft = RenderingDraft.newBuilder();
        RenderingView.Builder view = RenderingView.newBuilder();
        stored.ifPresent(list -> {
            StoredObject object = list.file().object();
            view.mergeFrom(Renderings.view(object));
            draft.addReusedPaths(TablePaths.pathOfKey(object.key()));
            list.manifests().forEach(manifest -> draft.addReusedPaths(RenderedManifest.path(series.table(), manifest)));
        });
        for (ManifestFile run : runs) {
            view.addRuns(AvroOutput.listRecord(CoreInternals.movedTo(run, RenderedManifest.path(series.table(), run))));
        }
        return draft.setRendering(Rendering.newBuilder()
                        .setSnapshotId(snapshotId)
                        .setName(series.noteName())
                        .setView(view.setTailAfter(storedId()).setTailFiles(tailFiles)))
                .build();
    }

    private long storedId() {
        return stored.map(ManifestList::snapshotId).orElse(0L);
    }
}
