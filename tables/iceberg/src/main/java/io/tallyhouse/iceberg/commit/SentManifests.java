package io.tallyhouse.iceberg.commit;

import com.google.protobuf.ByteString;
import io.tallyhouse.iceberg.avro.ManifestInput;
import io.tallyhouse.iceberg.compat.CommitChecks;
import io.tallyhouse.iceberg.compat.NullPartitionLists;
import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.iceberg.render.ManifestLists;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.FoundObject;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.StoreInputFile;
import io.tallyhouse.model.store.TableFileIO;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.InputFile;

/** Reads the manifest lists and manifests that one commit names, within its share of memory. */
final class SentManifests implements CommitChecks.Sent {
    /** Estimates of the heap that parsed things take, beside their own bytes. */
    static final int OBJECT_BYTES = 200;

    private static final int MANIFEST_BYTES = 1000;

    private final TableListing head;
    private final ManifestLists rendered;
    private final TableFileIO io;
    private final RecentUploads uploads;
    private final ImportMemory.Share memory;
    private final ManifestInput input;
    private final Map<String, List<ManifestFile>> lists = new HashMap<>();

    SentManifests(
            TableListing head,
            ManifestLists rendered,
            ObjectStore store,
            RecentUploads uploads,
            ImportMemory.Share memory) {
        this.head = head;
        this.rendered = rendered;
        this.io = new TableFileIO(store, head.table());
        this.uploads = uploads;
        this.memory = memory;
        this.input = new ManifestInput(memory);
    }

    /** With their true names and specs. */
    List<ManifestFile> of(Snapshot snapshot) {
        return asSent(snapshot).stream().map(NullPartitionLists::original).toList();
    }

    /** Whether the snapshot was built on a guarded list. Empty if it has kept nothing that tells. */
    Optional<Boolean> isBuiltOnGuarded(Snapshot snapshot) {
        String ours = TablePaths.uri(head.table(), RenderedObjects.DIRECTORY);
        return asSent(snapshot).stream()
                .filter(manifest ->
                        manifest.partitionSpecId() < 0 || manifest.path().startsWith(ours))
                .map(manifest ->
                        manifest.partitionSpecId() < 0 || manifest.path().endsWith(PromisedNames.GUARDED_SUFFIX))
                .findFirst();
    }

    @Override
    public boolean keepsRelisted(Snapshot snapshot) {
        return asSent(snapshot).stream().anyMatch(manifest -> manifest.partitionSpecId() < 0);
    }

    @Override
    public void forEachDropped(Snapshot snapshot, TableLayout layout, ObjIntConsumer<ContentFile<?>> action) {
        for (ManifestFile sent : asSent(snapshot)) {
            if (sent.content() == ManifestContent.DATA && Objects.equals(sent.snapshotId(), snapshot.snapshotId())) {
                ManifestFile manifest = NullPartitionLists.original(sent);
                PartitionSpec spec = layout.spec(manifest.partitionSpecId());
                input.forEachFile(manifest, open(manifest.path()), spec, listed -> {
                    if (!listed.isLive()) {
                        action.accept(listed.file(), sent.partitionSpecId());
                    }
                });
            }
        }
    }

    void forEachLive(ManifestFile manifest, PartitionSpec spec, Consumer<ContentFile<?>> action) {
        input.forEachLive(manifest, open(manifest.path()), spec, listed -> action.accept(listed.file()));
    }

    private List<ManifestFile> asSent(Snapshot snapshot) {
        return lists.computeIfAbsent(snapshot.manifestListLocation(), this::readList);
    }

    private List<ManifestFile> readList(String location) {
        Map<String, ManifestFile> byPath = new LinkedHashMap<>();
        input.forEachManifest(open(location), manifest -> {
            int summaries =
                    manifest.partitions() == null ? 0 : manifest.partitions().size();
            memory.take(MANIFEST_BYTES + (long) summaries * OBJECT_BYTES);
            if (byPath.put(manifest.path(), manifest) != null) {
                throw Failure.INVALID.because("manifest '%s' is listed twice".formatted(manifest.path()));
            }
        });
        return List.copyOf(byPath.values());
    }

    private InputFile open(String location) {
        StoreInputFile file = io.newInputFile(location);
        String path = location.substring(TablePaths.uri(head.table(), "").length());
        Optional<ByteString> atHand = uploads.takeContent(TablePaths.key(head.table(), path))
                .or(() -> rendered.derivedManifest(head.table(), head.definition(), path)
                        .map(FoundObject::bytes));
        if (atHand.isPresent()) {
            return new InMemoryInputFile(location, atHand.get().toByteArray());
        }
        if (!file.exists()) {
            throw Failure.INVALID.because("manifest file '%s' does not exist".formatted(location));
        }
        return file.fetchedIfSmall();
    }
}
