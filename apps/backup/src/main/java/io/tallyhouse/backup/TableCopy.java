package io.tallyhouse.backup;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tallyhouse.backup.repository.ShardPacks;
import io.tallyhouse.backup.wire.NewTableStep;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.backup.wire.StepReply;
import io.tallyhouse.backup.wire.StepRequest;
import io.tallyhouse.data.deletes.DeleteIndex;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.AttachedFiles;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.ObjectVersion;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.util.UUIDUtil;

/**
 * Makes new tables and views in a serving cluster from those of a saved tenant. A table gets the columns, partitioning,
 * properties and rows of the saved one's head, and none of its history, whose snapshots name files of the old location.
 *
 * @param owner names the tenant that gets them
 * @param leftOut is told the key of each file that a copy lacks
 */
record TableCopy(
        ClusterSteps cluster, SavedTenant saved, NewTableStep owner, CopyProgress progress, Consumer<String> leftOut) {
    private static final int FILES_PER_BATCH = 500;
    private static final Duration TIME_PER_BATCH = Duration.ofSeconds(1);
    private static final int ATTACHED_PER_STEP = ObjectParts.PART_BYTES / AttachedFiles.MAX_FILE_BYTES;

    void createNamespace(List<String> levels, Map<String, String> properties) {
        take(owner.toBuilder()
                .setName(TableName.newBuilder().addAllNamespace(levels))
                .setCreateNamespace(NewTableStep.Properties.newBuilder().putAllProperties(properties)));
    }

    /** @param packs those of the source's shard */
    TableId copy(SavedTenant.Named source, TableName name, ShardPacks packs) {
        TableLayout layout = tables().layout(source.id(), 0);
        DefinitionChange first = firstDefinition(source.id(), layout);
        NewTableStep.Builder step = owner.toBuilder().setName(name);
        if (source.head().getIsView()) {
            return made(take(step.setCreateView(first)));
        }

        // The guards are for new files. These are as old as the saved table, and may have its earlier names and types.
        DefinitionChange.Builder unguarded = first.toBuilder();
        unguarded.getNextBuilder().getNamesBuilder().clearReusesNames().clearHasUnfitSchema();
        TableId copy = made(take(step.setStage(unguarded)));
        step.setTableUuid(copy.toString());
        SavedFiles contents = new SavedFiles(saved.catalog().attached().apply(source.id()), packs);
        Set<String> unusable = unusablePaths(source.id(), contents);
        Supplier<Stream<FileEntry>> usable =
                () -> files(source.id()).filter(file -> !unusable.contains(file.getPath()));
        unusable.forEach(path -> leftOut.accept(TablePaths.key(source.id(), path)));
        sendDataFiles(source.id(), usable, copy, packs, contents);
        commitFiles(usable, copy, new SavedDeletes(source.id(), layout, contents), step);
        take(step.setCommit(Commit.newBuilder()
                .setDefinitionVersion(1)
                .setDefinitionChange(DefinitionChange.newBuilder()
                        .setNext(relocated(first.getNext(), source.id(), copy))
                        .setWidensColumn(source.head().hasNarrowFiles()))));
        take(step.setPublish(true));
        return copy;
    }

    static ObjectVersion version(TableId table, FileEntry file) {
        return new ObjectVersion(TablePaths.key(table, file.getPath()), file.getWriteId());
    }

    /** The saved definition, without whatever speaks of snapshots or earlier versions. */
    private DefinitionChange firstDefinition(TableId source, TableLayout layout) {
        Definition.Builder next =
                layout.definition().toBuilder().clearTags().clearGaps().clearRedefinedAfterSnapshot();
        // A commit would list a spec that its files use, and so change the version that the last one expects.
        files(source)
                .map(FileEntry::getSpecId)
                .distinct()
                .filter(spec -> !layout.definition().getSpecIdsList().contains(spec))
                .forEach(next::addSpecIds);
        next.getViewBuilder().clearEarlier().clearStatistics();
        layout.definition().getTagsMap().keySet().forEach(next.getViewBuilder()::removeRefRetention);
        List<Integer> schemas = Stream.concat(
                        next.getSchemaIdsList().stream(), next.getView().getSpecSchemaIdsMap().values().stream())
                .distinct()
                .toList();
        return DefinitionChange.newBuilder()
                .setNext(next)
                .addAllAddedParts(tables().parts(source, DefinitionPart.Kind.SCHEMA, schemas))
                .addAllAddedParts(tables().parts(
                                source,
                                DefinitionPart.Kind.SPEC,
                                List.copyOf(layout.specs().keySet())))
                .addAllAddedParts(tables().parts(source, DefinitionPart.Kind.SORT_ORDER, next.getSortOrderIdsList()))
                .build();
    }

    /** Properties such as {@code write.data.path} name places within the table's own location. */
    private static Definition relocated(Definition definition, TableId source, TableId copy) {
        Map<String, String> properties = new HashMap<>(definition.getPropertiesMap());
        properties.replaceAll(
                (key, value) -> key.startsWith("write.") ? value.replace(source.location(), copy.location()) : value);
        return definition.toBuilder().putAllProperties(properties).build();
    }

    /** The lost files, and the data files whose deleted rows would come back without them. */
    private Set<String> unusablePaths(TableId source, SavedFiles contents) {
        Set<String> paths = new HashSet<>();
        if (saved.lost().stream().noneMatch(version -> version.key().startsWith(source.keyPrefix()))) {
            return paths;
        }
        DeleteIndex<FileEntry> lostDeletes = new DeleteIndex<>(entry -> entry);
        files(source)
                .gather(Gatherers.windowFixed(FILES_PER_BATCH))
                .flatMap(some -> contents.lostAmong(some, saved.lost()))
                .forEach(file -> {
                    paths.add(file.getPath());
                    if (file.getKind() != FileKind.DATA) {
                        lostDeletes.add(file);
                    }
                });
        files(source)
                .filter(file -> file.getKind() == FileKind.DATA
                        && !lostDeletes.applyingTo(file).isEmpty())
                .forEach(file -> paths.add(file.getPath()));
        return paths;
    }

    private void sendDataFiles(
            TableId source, Supplier<Stream<FileEntry>> files, TableId copy, ShardPacks packs, SavedFiles contents) {
        ObjectReturn objects = new ObjectReturn(cluster, progress);
        UnaryOperator<SavedObject> moved = object -> object.toBuilder()
                .setKey(TablePaths.key(copy, TablePaths.pathOfKey(object.getKey())))
                .clearWriteId()
                .build();
        SideBySide.forEach(
                packs
                        .locate(files.get()
                                .filter(file -> file.getKind() == FileKind.DATA && !contents.isAttached(file))
                                .map(file -> version(source, file)))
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

    /** A listing gives every delete file before any data file. */
    private void commitFiles(
            Supplier<Stream<FileEntry>> files, TableId copy, SavedDeletes deletes, NewTableStep.Builder step) {
        try (deletes) {
            files.get().takeWhile(file -> file.getKind() != FileKind.DATA).forEach(deletes::add);
            Iterator<List<FileEntry>> batches = Iterators.partition(
                    files.get().filter(file -> file.getKind() == FileKind.DATA).iterator(), FILES_PER_BATCH);
            if (!batches.hasNext()) {
                return;
            }
            // It is one commit, since a snapshot with only some of the files would give wrong answers.
            NewTableStep.Builder commit = step.clone();
            SnapshotDraft.Builder snapshot =
                    commit.getCommitBuilder().setBaseSnapshotId(0).addSnapshotsBuilder();
            batches.forEachRemaining(some -> {
                SnapshotDraft batch = adding(some, copy, deletes);
                String path = "data/restoring-" + UUID.randomUUID();
                new ObjectReturn(cluster, progress).sendNew(TablePaths.key(copy, path), batch.toByteString());
                commit.addBatches(path);
                if (batch.getOperation() != Operation.APPEND) {
                    snapshot.setOperation(batch.getOperation());
                }
            });
            take(commit);
        }
    }

    private SnapshotDraft adding(List<FileEntry> dataFiles, TableId copy, SavedDeletes deletes) {
        SnapshotDraft.Builder draft = SnapshotDraft.newBuilder();
        for (FileEntry data : dataFiles) {
            draft.addAdd(data.toBuilder()
                    .clearDataSequenceNumber()
                    .clearWriteId()
                    .clearAddedSnapshot()
                    .clearAddedAlias()
                    .clearRemovedSnapshot());
            deletes.forCopyOf(data, copy).ifPresent(written -> {
                new ObjectReturn(cluster, progress)
                        .sendNew(TablePaths.key(copy, written.entry().getPath()), written.content());
                draft.addAdd(written.entry()).setOperation(Operation.OVERWRITE);
            });
        }
        return draft.build();
    }

    private Stream<FileEntry> files(TableId table) {
        Function<ByteString, FilePage> read = token -> tables().files(
                        TableRef.byId(table),
                        FileScan.newBuilder()
                                .setLimit(FILES_PER_BATCH)
                                .setPageToken(token)
                                .build());
        return Stream.iterate(
                        Optional.of(read.apply(ByteString.EMPTY)),
                        Optional::isPresent,
                        page -> page.map(FilePage::getNextPageToken)
                                .filter(token -> !token.isEmpty())
                                .map(read))
                .flatMap(page -> page.orElseThrow().getFilesList().stream());
    }

    private Tables tables() {
        return saved.catalog().tables();
    }

    private StepReply take(NewTableStep.Builder step) {
        step.setKey(RequestKey.newBuilder().setKey(UUIDUtil.generateUuidV7().toString()));
        return cluster.takeAllowing(
                StepRequest.newBuilder().setNewTable(step), TIME_PER_BATCH.multipliedBy(step.getBatchesCount()));
    }

    private static TableId made(StepReply reply) {
        return TableId.parse(reply.getTableUuid()).orElseThrow();
    }
}
