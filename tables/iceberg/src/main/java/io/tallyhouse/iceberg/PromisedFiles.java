package io.tallyhouse.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tallyhouse.iceberg.avro.AvroOutput;
import io.tallyhouse.iceberg.avro.AvroOutput.Packing;
import io.tallyhouse.iceberg.commit.RecentUploads;
import io.tallyhouse.iceberg.compat.ListReader;
import io.tallyhouse.iceberg.compat.NullPartitionLists;
import io.tallyhouse.iceberg.compat.SparkGuards;
import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.iceberg.metadata.RecentHolds;
import io.tallyhouse.iceberg.metadata.TableListings;
import io.tallyhouse.iceberg.metadata.TableVersion;
import io.tallyhouse.iceberg.render.ConflictMarks;
import io.tallyhouse.iceberg.render.FileRange;
import io.tallyhouse.iceberg.render.ManifestLists;
import io.tallyhouse.iceberg.render.Renderings;
import io.tallyhouse.iceberg.render.UnreadableHistory;
import io.tallyhouse.iceberg.view.Views;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.TableDescription;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.FoundObject;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.StoredObject;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.view.ViewMetadataParser;

/** Renders a file that a load has named when it is first read. */
final class PromisedFiles implements RenderedObjects {
    private final Catalog catalog;
    private final TableLoader loader;
    private final Renderings renderings;
    private final TableListings listings;
    private final ManifestLists lists;
    private final RecentHolds holds;
    private final RecentUploads uploads;

    PromisedFiles(
            Catalog catalog,
            TableLoader loader,
            Renderings renderings,
            TableListings listings,
            ManifestLists lists,
            RecentHolds holds,
            RecentUploads uploads) {
        this.catalog = catalog;
        this.loader = loader;
        this.renderings = renderings;
        this.listings = listings;
        this.lists = lists;
        this.holds = holds;
        this.uploads = uploads;
    }

    @Override
    public void noteUpload(String key, String receipt, ByteString content) {
        uploads.note(key, receipt, content);
    }

    @Override
    public Optional<FoundObject> resolve(TableId table, String shownPath, String userAgent) {
        String path = NullPartitionLists.original(shownPath);
        try {
            return PromisedNames.parseList(path)
                    .map(name -> manifestList(table, name, ListReader.of(userAgent)))
                    .or(() -> tableIfDerived(table, path)
                            .flatMap(now -> lists.derivedManifest(table, now.getDefinition(), path)))
                    .or(() -> stored(table, path).map(FoundObject::stored));
        } catch (RequestException failure) {
            if (IcebergRefusals.isGone(failure)) {
                return Optional.empty();
            }
            throw failure;
        }
    }

    /** A run belongs to many lists, and lasts by the hold that its reader took with one of them. */
    private Optional<TableDescription> tableIfDerived(TableId table, String path) {
        return PromisedNames.parseTail(path)
                .map(name -> hold(table, name))
                .or(() -> FileRange.ofRun(path)
                        .map(run -> holds.of(table)
                                .filter(held -> held.getHead().getSnapshotId()
                                                >= run.list().snapshotId()
                                        && Definitions.edition(held.getDefinition())
                                                >= run.list().edition())
                                .orElseGet(() -> catalog.tables().describe(TableRef.byId(table)))));
    }

    private Optional<StoredObject> stored(TableId table, String path) {
        return TableVersion.ofPath(path)
                .map(version -> metadataFile(table, version, path))
                .or(() -> PromisedNames.isEmptyList(path) ? Optional.of(emptyList(table)) : Optional.empty())
                .or(() -> PromisedNames.parseUnreadable(path)
                        .map(name -> new UnreadableHistory(renderings).list(table, name.snapshotId(), path)))
                .or(() -> renderings.store().find(TablePaths.key(table, ConflictMarks.storedPath(path))));
    }

    private FoundObject manifestList(TableId table, PromisedNames.ListName name, ListReader reader) {
        TableDescription now = hold(table, name);
        if (name.edition() > Definitions.edition(now.getDefinition())) {
            throw Failure.NOT_FOUND.because("the table has had no edition " + name.edition());
        }
        return lists.file(table, now, name, reader);
    }

    private TableDescription hold(TableId table, PromisedNames.ListName name) {
        return holds.at(table, name.snapshotId())
                .filter(held -> Definitions.edition(held.getDefinition()) == name.edition())
                .orElseGet(() -> loader.holdFor(table, name));
    }

    private StoredObject metadataFile(TableId table, TableVersion version, String path) {
        SparkGuards guards = path.equals(version.guardedPath()) ? SparkGuards.SELECTS : SparkGuards.NONE;
        return renderings.once(table, version.snapshotId(), version.definitionVersion(), path, (file, _) -> {
            TableDescription now = catalog.tables().describe(TableRef.byId(table));
            if (version.snapshotId() > now.getHead().getSnapshotId()) {
                throw Failure.NOT_FOUND.because("the table never had the version " + version);
            }
            Definition definition = catalog.tables().definition(table, version.definitionVersion());
            String json = now.getHead().getIsView()
                    ? ViewMetadataParser.toJson(Views.metadata(table, definition))
                    : listings.of(table, version, definition, now.getWriterMarkersList())
                            .with(guards)
                            .metadataJson();
            try (OutputStream out = file.create()) {
                out.write(json.getBytes(UTF_8));
            } catch (IOException problem) {
                throw new UncheckedIOException(problem);
            }
        });
    }

    private StoredObject emptyList(TableId table) {
        long head = catalog.tables().head(TableRef.byId(table)).getSnapshotId();
        return renderings.once(
                table,
                head,
                0,
                PromisedNames.EMPTY_LIST,
                (file, _) -> AvroOutput.writeList(file, Packing.DEFLATED, 0, null, 0, List.of()));
    }
}
