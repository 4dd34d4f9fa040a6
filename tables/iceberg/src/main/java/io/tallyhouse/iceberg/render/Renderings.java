package io.tallyhouse.iceberg.render;

import com.google.common.collect.Lists;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.MetadataObject;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.RenderingDraft;
import io.tallyhouse.model.catalog.RenderingView;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.StoreOutputFile;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.store.TableFileIO;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.apache.iceberg.io.OutputFile;

/** Writes rendered files under unique keys, and records them so that the collector keeps and then deletes them. */
public record Renderings(Catalog catalog, ObjectStore store) {
    /** A rendering that is never recorded is an orphan, and this has the table swept for it. */
    private static final Duration WRITE_TIME = Duration.ofMinutes(1);

    /**
     * The one object of a snapshot's file with this promised name.
     *
     * @param definitionVersion the version that the file shows, or zero
     * @param writer adds to the list any other objects that it writes
     */
    public StoredObject once(
            TableId table,
            long snapshotId,
            long definitionVersion,
            String promisedPath,
            BiConsumer<OutputFile, List<StoredObject>> writer) {
        return catalog.tables()
                .latestRendering(table, promisedPath, snapshotId)
                .map(rendering -> object(table, rendering))
                .orElseGet(() -> {
                    catalog.commits().allowWrites(TableRef.byId(table), WRITE_TIME);
                    StoreOutputFile file =
                            newFile(table, "file", "-" + promisedPath.substring(RenderedObjects.DIRECTORY.length()));
                    List<StoredObject> parts = new ArrayList<>();
                    writer.accept(file, parts);
                    RenderingDraft.Builder draft =
                            draft(snapshotId, promisedPath, file.object(), parts, List.of()).toBuilder();
                    draft.getRenderingBuilder().setDefinitionVersion(definitionVersion);
                    return object(table, catalog.commits().recordRendering(table, draft.build()));
                });
    }

    StoreOutputFile newFile(TableId table, String prefix, String suffix) {
        String path = RenderedObjects.DIRECTORY + prefix + "-" + UUID.randomUUID() + suffix;
        return new TableFileIO(store, table).newOutputFile(TablePaths.uri(table, path));
    }

    static RenderingDraft draft(
            long snapshotId, String name, StoredObject file, List<StoredObject> parts, List<String> reusedPaths) {
        return RenderingDraft.newBuilder()
                .setRendering(Rendering.newBuilder()
                        .setSnapshotId(snapshotId)
                        .setName(name)
                        .setView(view(file)))
                .addNewObjects(metadataObject(file))
                .addAllNewObjects(Lists.transform(parts, Renderings::metadataObject))
                .addAllReusedPaths(reusedPaths)
                .build();
    }

    static RenderingView view(StoredObject file) {
        return RenderingView.newBuilder()
                .setPath(TablePaths.pathOfKey(file.key()))
                .setWriteId(file.writeId())
                .setSizeBytes(file.size())
                .setWrittenAtMs(file.writtenAtMs())
                .setCrc32C(file.crc32c())
                .build();
    }

    public static MetadataObject metadataObject(StoredObject object) {
        return MetadataObject.newBuilder()
                .setPath(TablePaths.pathOfKey(object.key()))
                .setWriteId(object.writeId())
                .setWrittenAtMs(object.writtenAtMs())
                .build();
    }

    static StoredObject object(TableId table, Rendering rendering) {
        RenderingView file = rendering.getView();
        return new StoredObject(
                TablePaths.key(table, file.getPath()),
                file.getWriteId(),
                file.getSizeBytes(),
                file.getWrittenAtMs(),
                file.getCrc32C());
    }
}
