package io.tallyhouse.catalog.client.copy;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.EventIdPage;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The one way to copy a table, for a restore from a backup and for UNDROP. The copy gets the definition, the files and the ids of
 * events of the head, and none of the history, whose snapshots name files of the old location. It holds one page of files at a time.
 */
public record TableCopier(OriginalTable source, CopyTarget target) {
    public static final int FILES_PER_BATCH = 500;

    /** Returns the copy, which is whole but has no name yet. */
    public TableId copy() {
        Head head = head();
        DefinitionChange first = firstDefinition();
        // The guards are for new files. These are as old as the table, and may have its earlier names and types.
        DefinitionChange.Builder unguarded = first.toBuilder();
        unguarded.getNextBuilder().getNamesBuilder().clearReusesNames().clearHasUnfitSchema();
        if (target.has(Change.COPIED_HISTORY)) {
            // A consumer's offset in the original must not pass for one in the copy.
            unguarded.setSkipsIdsThrough(source.lastPossibleId(head));
        }
        TableId copy = target.stage(unguarded.build());
        Set<String> unusable = source.unusablePaths(this::files);
        Supplier<Stream<FileEntry>> usable = () -> files().filter(file -> !unusable.contains(file.getPath()));
        source.send(() -> usable.get().filter(file -> file.getKind() == FileKind.DATA), copy);
        // Events that were lost with a file must be able to land again.
        if (unusable.isEmpty() && target.has(Change.COPIED_HISTORY)) {
            copyEventIds(copy);
        }
        commitFiles(usable, copy);
        target.commit(
                copy,
                Commit.newBuilder()
                        .setDefinitionVersion(Math.max(1, unguarded.getSkipsIdsThrough()))
                        .setDefinitionChange(DefinitionChange.newBuilder()
                                .setNext(relocated(first.getNext(), source.id(), copy))
                                .setWidensColumn(head.hasNarrowFiles()))
                        .build(),
                List.of());
        return copy;
    }

    /** The definition, without whatever speaks of snapshots or earlier versions. */
    public DefinitionChange firstDefinition() {
        TableLayout layout = layout();
        Definition.Builder next =
                layout.definition().toBuilder().clearTags().clearGaps().clearRedefinedAfterSnapshot();
        // A commit would list a spec that its files use, and so change the version that the last one expects.
        files().map(FileEntry::getSpecId)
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
                .addAllAddedParts(source.tables().parts(source.id(), DefinitionPart.Kind.SCHEMA, schemas))
                .addAllAddedParts(source.tables()
                        .parts(
                                source.id(),
                                DefinitionPart.Kind.SPEC,
                                List.copyOf(layout.specs().keySet())))
                .addAllAddedParts(
                        source.tables().parts(source.id(), DefinitionPart.Kind.SORT_ORDER, next.getSortOrderIdsList()))
                .build();
    }

    /** Properties such as {@code write.data.path} name places within the table's own location. */
    private static Definition relocated(Definition definition, TableId source, TableId copy) {
        Map<String, String> properties = new HashMap<>(definition.getPropertiesMap());
        properties.replaceAll(
                (key, value) -> key.startsWith("write.") ? value.replace(source.location(), copy.location()) : value);
        return definition.toBuilder().putAllProperties(properties).build();
    }

    /** They count from the next snapshot, which has the files. */
    private void copyEventIds(TableId copy) {
        ByteString from = ByteString.EMPTY;
        do {
            EventIdPage page = source.tables().eventIds(source.id(), from);
            if (page.getIdsCount() > 0) {
                target.commit(
                        copy,
                        Commit.newBuilder()
                                .addAllCopiedEventIds(page.getIdsList())
                                .build(),
                        List.of());
            }
            from = page.getNext();
        } while (!from.isEmpty());
    }

    /** It is one commit, since a snapshot with only some of the files would give wrong answers. */
    private void commitFiles(Supplier<Stream<FileEntry>> files, TableId copy) {
        try (CopiedDeletes deletes = new CopiedDeletes(source.id(), layout(), source)) {
            // A listing gives every delete file before any data file.
            files.get().takeWhile(file -> file.getKind() != FileKind.DATA).forEach(deletes::add);
            Commit.Builder commit = Commit.newBuilder().setBaseSnapshotId(0);
            SnapshotDraft.Builder snapshot = commit.addSnapshotsBuilder();
            List<String> batches = new ArrayList<>();
            Iterators.partition(
                            files.get()
                                    .filter(file -> file.getKind() == FileKind.DATA)
                                    .iterator(),
                            FILES_PER_BATCH)
                    .forEachRemaining(some -> {
                        SnapshotDraft batch = adding(some, copy, deletes);
                        batches.add("data/restoring-" + UUID.randomUUID());
                        target.put(TablePaths.key(copy, batches.getLast()), batch.toByteString());
                        if (batch.getOperation() != Operation.APPEND) {
                            snapshot.setOperation(batch.getOperation());
                        }
                    });
            if (!batches.isEmpty()) {
                target.commit(copy, commit.build(), batches);
            }
        }
    }

    private SnapshotDraft adding(List<FileEntry> dataFiles, TableId copy, CopiedDeletes deletes) {
        SnapshotDraft.Builder draft = SnapshotDraft.newBuilder();
        for (FileEntry data : dataFiles) {
            Scheduler.giveWay();
            draft.addAdd(data.toBuilder()
                    .clearDataSequenceNumber()
                    .clearWriteId()
                    .clearAddedSnapshot()
                    .clearAddedAlias()
                    .clearRemovedSnapshot()
                    .clearStoredNumbers()
                    .clearNewestRowNumber());
            deletes.forCopyOf(data, copy).ifPresent(written -> {
                target.put(TablePaths.key(copy, written.entry().getPath()), written.content());
                draft.addAdd(written.entry()).setOperation(Operation.OVERWRITE);
            });
        }
        return draft.build();
    }

    private Stream<FileEntry> files() {
        Function<ByteString, FilePage> read = token -> source.tables()
                .files(
                        TableRef.byId(source.id()),
                        source.scan()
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

    private Head head() {
        return source.tables().head(TableRef.byId(source.id()));
    }

    private TableLayout layout() {
        return source.tables().layout(source.id(), head().getDefinitionVersion());
    }
}
