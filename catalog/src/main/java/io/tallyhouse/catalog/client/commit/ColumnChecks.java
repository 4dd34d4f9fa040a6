package io.tallyhouse.catalog.client.commit;

import io.tallyhouse.catalog.protocol.tables.FileChanges.Addition;
import io.tallyhouse.data.columns.Footers;
import io.tallyhouse.data.columns.NameHistories;
import io.tallyhouse.data.columns.NewFileIds;
import io.tallyhouse.data.columns.StatedMetrics;
import io.tallyhouse.data.columns.StoredColumn;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.decoder.UnreadableFileException;
import io.tallyhouse.data.filing.MisfiledRows;
import io.tallyhouse.data.formats.StoredTypes;
import io.tallyhouse.data.maps.RepeatedKeys;
import io.tallyhouse.data.parquet.NewFileTypes;
import io.tallyhouse.data.pruning.PartitionFit;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.KnownUpload;
import io.tallyhouse.model.catalog.NameHistory;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.LargeWork;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Compares the footers of a commit's files with the schema that the commit is for. A known upload is spared this, unless
 * the table's past lets a writer have other columns in mind. The shard sends back a commit whose node did not know that.
 */
final class ColumnChecks {
    private static final int FILES_AT_ONCE = 32;
    private static final int USUAL_SCHEMAS_ON_NODE = 128;
    private static final int LARGE_SCHEMAS_ON_NODE = 4;
    private static final int SEARCHES_ON_NODE = 2;

    /** A commit of Avro or ORC files must not take as long as writing them did. Removals have no such limit. */
    private static final long MAX_SEARCHED_ROWS = 10_000_000;

    /**
     * @param statistics those of the file's by which a filter may skip it
     * @param mayBeMisfiled only its rows can tell whether they are in its partition
     */
    private record Finding(
            List<ColumnMetrics> statistics, boolean isProved, boolean mayRepeatKeys, boolean mayBeMisfiled) {
        void applyTo(FileEntry.Builder file) {
            file.clearColumns().addAllColumns(statistics).setStatisticsProved(isProved && file.getStatisticsProved());
        }
    }

    private interface OnPassed {
        void accept(FileEntry file, long schemaDigest, boolean hasOwnIds);
    }

    private final Tables tables;

    private final LargeWork usualSchemas = new LargeWork(USUAL_SCHEMAS_ON_NODE);
    private final LargeWork largeSchemas = new LargeWork(LARGE_SCHEMAS_ON_NODE);
    private final LargeWork searches = new LargeWork(SEARCHES_ON_NODE);
    private final ReaderProcesses readers;
    private final RepeatedKeys repeatedKeys;
    private final PassedFooters passed;

    ColumnChecks(Tables tables, PassedFooters passed, ReaderProcesses readers) {
        this.readers = readers;
        this.repeatedKeys = new RepeatedKeys(readers);
        this.passed = passed;
        this.tables = tables;
    }

    /** Whether every file of the commit must be checked, against the {@link #presentLayout}. Never blocks. */
    boolean concernAll(TableId table, Commit commit, boolean wasSentBack) {
        return commit.getSnapshotsCount() > 0
                && (wasSentBack
                        || isDoubtful(commit.getDefinitionChange().getNext())
                        || tables.cachedLayout(table)
                                .filter(layout -> isDoubtful(layout.definition()))
                                .isPresent());
    }

    /**
     * Whether each file is known to be like one that has passed under the commit's layout. The shard refuses the commit if
     * that layout's schema is no longer the table's. Never blocks.
     */
    boolean arePassedAlready(TableId table, Commit commit) {
        TableLayout layout = tables.cachedLayout(table).orElse(null);
        if (layout == null || !isWrittenFor(layout, commit)) {
            return false;
        }
        Map<String, Long> digests = new HashMap<>();
        commit.getKnownUploadsList().stream()
                .filter(KnownUpload::hasSchemaDigest)
                .forEach(upload -> digests.put(upload.getPath(), upload.getSchemaDigest()));
        return commit.getSnapshotsList().stream()
                .flatMap(snapshot -> snapshot.getAddList().stream())
                .allMatch(file -> Footers.hasTableColumns(file)
                        && digests.containsKey(file.getPath())
                        && passed.contains(
                                PassedFooters.FileShape.of(table, layout, digests.get(file.getPath()), file)));
    }

    static boolean isWrittenFor(TableLayout layout, Commit commit) {
        return commit.hasSchemaId()
                && commit.getSchemaId() == layout.definition().getCurrentSchemaId()
                && commit.getLayoutVersion() == layout.definition().getVersion()
                && !commit.hasDefinitionChange();
    }

    TableLayout presentLayout(TableId table) {
        return tables.layout(table, tables.head(TableRef.byId(table)).getDefinitionVersion());
    }

    void checkSome(
            TableId table, Commit commit, List<Addition.Builder> files, List<StoredObject> objects, ObjectStore store) {
        long version = Math.max(commit.getDefinitionVersion(), commit.getLayoutVersion());
        check(table, commit, files, objects, store, () -> tables.layout(table, version));
    }

    void check(
            TableId table,
            Commit commit,
            List<Addition.Builder> files,
            List<StoredObject> objects,
            ObjectStore store,
            Supplier<TableLayout> layout) {
        List<FileEntry> entries = files.stream().map(Addition.Builder::getFile).toList();
        if (entries.stream().allMatch(file -> file.getKind() == FileKind.POSITION_DELETES)) {
            return;
        }
        // This may wait for the table's shard, so it must not hold a place.
        TableLayout now = layout.get();
        Rules rules = rules(table, commit, now);
        OnPassed onPassed = (file, digest, hasOwnIds) -> {
            if (isWrittenFor(now, commit)) {
                passed.add(PassedFooters.FileShape.of(table, now, digest, file), hasOwnIds);
            }
        };
        List<Finding> findings = IntStream.range(0, entries.size())
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        FILES_AT_ONCE,
                        index -> reading(
                                objects.get(index),
                                object -> check(table, rules, entries.get(index), store, object, onPassed))))
                .toList();
        IntStream.range(0, files.size())
                .forEach(index -> findings.get(index).applyTo(files.get(index).getFileBuilder()));
        Function<Predicate<Finding>, List<FileEntry>> which = test -> IntStream.range(0, files.size())
                .filter(index -> test.test(findings.get(index)))
                .mapToObj(entries::get)
                .toList();
        List<FileEntry> withMaps = which.apply(Finding::mayRepeatKeys);
        List<FileEntry> unplaced = which.apply(Finding::mayBeMisfiled);
        try (LargeWork.Place place = searches.placeFor(table.tenant())) {
            if (!withMaps.isEmpty()) {
                place.take();
                repeatedKeys.refuseIn(withMaps, store, table, rules.definition(), rules.schema());
            }
            if (!unplaced.isEmpty()) {
                place.take();
                refuseMisfiled(unplaced, new MisfiledRows(readers, store, table, rules.layout()), rules);
            }
        }
    }

    private static void refuseMisfiled(List<FileEntry> files, MisfiledRows search, Rules rules) {
        long rows = 0;
        for (FileEntry file : files) {
            try {
                search.firstIn(file, rules.fit(file)).ifPresent(problem -> {
                    throw Failure.INVALID.because(problem);
                });
            } catch (UnreadableFileException _) {
                // A commit may have files that only other engines can decode.
            }
            rows += file.getRecordCount();
            if (rows >= MAX_SEARCHED_ROWS) {
                return;
            }
        }
    }

    /**
     * The file's schema is in memory only while it has a place.
     *
     * @param onPassed gets the digest of that schema, if the file passes without a look at its values
     */
    private Finding check(
            TableId table, Rules rules, FileEntry file, ObjectStore store, StoredObject object, OnPassed onPassed) {
        String location = TablePaths.uri(table, file.getPath());
        Finding nothing = new Finding(file.getColumnsList(), false, false, false);
        try (LargeWork.Place usual = usualSchemas.placeFor(table.tenant());
                LargeWork.Place large = largeSchemas.placeFor(table.tenant())) {
            AtomicBoolean readsValues = new AtomicBoolean();
            NewFileTypes.Source source = new NewFileTypes.Source(store, object, () -> {
                readsValues.set(true);
                large.take();
            });
            if (Footers.hasTableColumns(file)) {
                usual.take();
                return Footers.schema(store, object, () -> {
                            usual.release();
                            large.take();
                        })
                        .map(footer -> {
                            StoredColumn identified = rules.check(footer, source, file, location);
                            if (identified == null) {
                                return new Finding(List.of(), true, false, false);
                            }
                            if (!readsValues.get()) {
                                onPassed.accept(
                                        file, footer.digest(), rules.forNewRows() && identified.equals(footer.root()));
                            }
                            return new Finding(
                                    StatedMetrics.proved(file, footer.metrics(), identified),
                                    true,
                                    footer.mayRepeatKeys() && rules.forNewRows() && file.getKind() == FileKind.DATA,
                                    rules.places(file)
                                            && !rules.fit(file)
                                                    .isShownBy(footer.metrics().byId(identified), file));
                        })
                        .orElse(nothing);
            }
            if (isAvroOrOrc(file) && isDoubtful(rules.definition())) {
                rules.check(NewFileTypes.read(source, file, location), file, location);
            }
            return file.getKind() == FileKind.POSITION_DELETES
                    ? nothing
                    : new Finding(List.of(), false, false, isAvroOrOrc(file) && rules.places(file));
        }
    }

    private static boolean isAvroOrOrc(FileEntry file) {
        return file.getKind() != FileKind.POSITION_DELETES
                && !file.getFormat().isEmpty()
                && file.getKeyMetadata().isEmpty();
    }

    private static <T> T reading(StoredObject object, Function<StoredObject, T> read) {
        try {
            return read.apply(object);
        } catch (RequestException failed) {
            throw failed.failure() == Failure.NOT_FOUND
                    ? Failure.INVALID.because(
                            "file '%s%s' is missing: it has just been deleted from the store"
                                    .formatted(TableId.BUCKET_URI, object.key()),
                            failed)
                    : failed;
        }
    }

    private static boolean isDoubtful(Definition definition) {
        return NameHistories.guardsNewFiles(definition.getNames()) || mayHaveHadOtherTypes(definition);
    }

    private static boolean mayHaveHadOtherTypes(Definition definition) {
        return definition.getNames().getHasUnfitSchema()
                || definition.getRedefinedAfterSnapshot() > 0
                || definition.getGapsCount() > 0;
    }

    private Rules rules(TableId table, Commit commit, TableLayout now) {
        DefinitionChange change = commit.getDefinitionChange();
        Definition definition = change.getNext().hasNames() ? change.getNext() : now.definition();
        int schemaId = commit.hasDefinitionChange()
                ? change.getNext().getCurrentSchemaId()
                : (commit.hasSchemaId() ? commit.getSchemaId() : definition.getCurrentSchemaId());
        Schema schema = schema(table, change, now, schemaId);
        NameHistory names = definition.getNames();
        // A copy has the columns of its original. But a restore can narrow a type while compaction writes the wider
        // one.
        boolean forNewRows = !commit.hasCopiedUnderSchemaId();
        return new Rules(
                definition,
                schema,
                specs(change, now, schema),
                TableColumns.of(schema, names),
                new NewFileIds(schema, names),
                forNewRows,
                mayHaveHadOtherTypes(definition) && (forNewRows || commit.getCopiedUnderSchemaId() != schemaId));
    }

    private static Map<Integer, PartitionSpec> specs(DefinitionChange change, TableLayout now, Schema schema) {
        Map<Integer, PartitionSpec> specs = new HashMap<>(now.specs());
        change.getAddedPartsList().stream()
                .filter(added -> added.getKind() == DefinitionPart.Kind.SPEC)
                .forEach(spec -> specs.put(
                        spec.getId(),
                        JsonUtil.parse(spec.getJson(), json -> PartitionSpecParser.fromJson(schema, json))));
        return specs;
    }

    private Schema schema(TableId table, DefinitionChange change, TableLayout now, int id) {
        return change.getAddedPartsList().stream()
                .filter(added -> added.getKind() == DefinitionPart.Kind.SCHEMA && added.getId() == id)
                .findAny()
                .or(() -> id == now.schema().schemaId()
                        ? Optional.empty()
                        : tables.parts(table, DefinitionPart.Kind.SCHEMA, List.of(id)).stream()
                                .findAny())
                .map(part -> SchemaParser.fromJson(part.getJson()))
                .orElse(now.schema());
    }

    private record Rules(
            Definition definition,
            Schema schema,
            Map<Integer, PartitionSpec> specs,
            TableColumns columns,
            NewFileIds ids,
            boolean forNewRows,
            boolean checksTypes) {
        /** The file's columns with the table's ids, or null if readers refuse it. */
        @Nullable
        StoredColumn check(Footers.Stored footer, NewFileTypes.Source source, FileEntry file, String location) {
            if (forNewRows) {
                checkNames(footer.root(), location);
                NewFileIds.requireAllOrNone(footer.root(), location);
            }
            StoredColumn identified;
            try {
                identified = columns.identify(footer.root(), location);
            } catch (RequestException _) {
                columns.requireOwnIds(footer.root(), location);
                // Readers refuse it, but only if no filter has skipped it by the bounds of other columns.
                return null;
            }
            if (checksTypes) {
                new NewFileTypes(schema, columns)
                        .requireFit(footer.elements(), source, file, spec(file.getSpecId()), location);
            }
            return identified;
        }

        void check(StoredTypes stored, FileEntry file, String location) {
            checkNames(stored.root(), location);
            if (checksTypes) {
                new NewFileTypes(schema, columns).requireFit(stored, file, spec(file.getSpecId()), location);
            }
        }

        /** Compaction's copies stay in the partitions of their originals. */
        boolean places(FileEntry file) {
            return forNewRows && PartitionFit.concerns(file) && !fit(file).isAlwaysRight();
        }

        PartitionFit fit(FileEntry file) {
            return new PartitionFit(spec(file.getSpecId()), schema);
        }

        TableLayout layout() {
            return new TableLayout(
                    definition.toBuilder()
                            .setCurrentSchemaId(schema.schemaId())
                            .clearView()
                            .build(),
                    schema,
                    specs,
                    Map.of());
        }

        private void checkNames(StoredColumn root, String location) {
            if (definition.getNames().getReusesNames()) {
                columns.requireNoReusedName(root, location);
            }
            ids.requireNoneReplaced(root, location);
            if (definition.getGapsCount() > 0) {
                ids.requireKnown(root, location);
            }
        }

        private PartitionSpec spec(int id) {
            return specs.getOrDefault(id, PartitionSpec.unpartitioned());
        }
    }
}
