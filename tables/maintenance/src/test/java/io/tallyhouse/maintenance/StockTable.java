package io.tallyhouse.maintenance;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;

import com.google.common.collect.Lists;
import io.tallyhouse.data.columns.NameHistories;
import io.tallyhouse.data.columns.TypeChanges;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.KnownUpload;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.StoredObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Types;

/** A table as its users see it: written and read with stock Iceberg code. */
public final class StockTable {
    public static final Schema EVENTS =
            new Schema(required(1, "id", Types.LongType.get()), optional(2, "region", Types.StringType.get()));

    public final TableId id;
    public final TableRef ref;
    public final FileUploader writer;
    private final Warehouse warehouse;
    private final Catalog catalog;
    private final List<Schema> pastSchemas = new ArrayList<>();

    StockTable(Warehouse warehouse, TableId id) {
        this.warehouse = warehouse;
        this.catalog = warehouse.catalog;
        this.id = id;
        this.ref = TableRef.byId(id);
        this.writer = new FileUploader(warehouse, this);
    }

    public static Record record(Types.StructType type, Object... values) {
        Record record = GenericRecord.create(type);
        for (int position = 0; position < values.length; position++) {
            record.set(position, values[position]);
        }
        return record;
    }

    public static List<Long> range(long from, long until) {
        return LongStream.range(from, until).boxed().toList();
    }

    public Record row(Object... values) {
        return record(layout().schema().asStruct(), values);
    }

    public Head head() {
        return catalog.tables().head(ref);
    }

    public TableLayout layout() {
        return catalog.tables().layout(id, head().getDefinitionVersion());
    }

    public FileEntry append(long... ids) {
        return append(Arrays.stream(ids).mapToObj(each -> row(each, "eu")).toList());
    }

    public FileEntry append(List<Record> rows) {
        return append(writer.data(rows));
    }

    public FileEntry append(FileEntry file) {
        commit(Operation.APPEND, List.of(file), List.of());
        return file;
    }

    /** As an earlier release did, without a look at its footer. */
    public FileEntry appendUnseen(FileEntry file) {
        StoredObject object =
                warehouse.store.stat(TablePaths.key(id, file.getPath())).orElseThrow();
        Commit commit = Commit.newBuilder()
                .addSnapshots(SnapshotDraft.newBuilder()
                        .setOperation(Operation.APPEND)
                        .addAdd(file))
                .addKnownUploads(KnownUpload.newBuilder()
                        .setPath(file.getPath())
                        .setWriteId(object.writeId())
                        .setWrittenAtMs(object.writtenAtMs()))
                .build();
        catalog.commits().commit(ref, commit);
        return file;
    }

    /** As a backup of release 0.6.0 brings files back, with whatever their writers stated. */
    public void appendUnproved(FileEntry... files) {
        Commit commit = Commit.newBuilder()
                .addSnapshots(SnapshotDraft.newBuilder().setOperation(Operation.APPEND))
                .build();
        catalog.commits().commitFromBackup(id, commit, List.of(List.of(files)));
    }

    /** One file and one commit for each id. */
    public List<FileEntry> appendEach(long from, long until) {
        return LongStream.range(from, until).mapToObj(this::append).toList();
    }

    public void remove(FileEntry... files) {
        commit(Operation.DELETE, List.of(), List.of(files));
    }

    public FileEntry delete(FileEntry deletes) {
        commit(Operation.DELETE, List.of(deletes), List.of());
        return deletes;
    }

    public FileEntry deleteIds(long... ids) {
        Schema key = layout().schema().select("id");
        return delete(writer.equalityDeletes(
                key,
                Arrays.stream(ids)
                        .mapToObj(each -> record(key.asStruct(), each))
                        .toList()));
    }

    public long commit(Operation operation, List<FileEntry> add, List<FileEntry> remove) {
        return commit(head().getSnapshotId(), operation, add, remove);
    }

    public long commit(long readSnapshot, Operation operation, List<FileEntry> add, List<FileEntry> remove) {
        Commit commit = Commit.newBuilder()
                .setReadSnapshotId(readSnapshot)
                .addSnapshots(SnapshotDraft.newBuilder()
                        .setOperation(operation)
                        .addAllAdd(add)
                        .addAllRemove(Lists.transform(remove, FileEntry::getPath)))
                .build();
        return catalog.commits().commit(ref, commit).getSnapshotId();
    }

    public void alter(UnaryOperator<Definition.Builder> change, DefinitionPart... parts) {
        Definition present = layout().definition();
        Commit commit = Commit.newBuilder()
                .setDefinitionVersion(present.getVersion())
                .setDefinitionChange(DefinitionChange.newBuilder()
                        .setNext(change.apply(present.toBuilder()))
                        .setWidensColumn(Arrays.stream(parts).anyMatch(this::widens))
                        .addAllAddedParts(List.of(parts)))
                .build();
        catalog.commits().commit(ref, commit);
    }

    private boolean widens(DefinitionPart part) {
        return part.getKind() == DefinitionPart.Kind.SCHEMA
                && TypeChanges.changesAType(layout().schema(), SchemaParser.fromJson(part.getJson()));
    }

    public void evolve(Types.NestedField... columns) {
        pastSchemas.addFirst(layout().schema());
        Schema next = new Schema(head().getSchemaId() + 1, columns);
        alter(
                definition -> definition
                        .setCurrentSchemaId(next.schemaId())
                        .addSchemaIds(next.schemaId())
                        .setNames(NameHistories.moved(definition.getNames(), pastSchemas.getFirst(), next))
                        .setLastColumnId(Math.max(definition.getLastColumnId(), next.highestFieldId())),
                Definitions.part(next));
    }

    public void partitionBy(String column) {
        int specId = head().getSpecId() + 1;
        PartitionSpec spec = PartitionSpec.builderFor(layout().schema())
                .withSpecId(specId)
                .identity(column)
                .build();
        alter(definition -> definition.setDefaultSpecId(specId).addSpecIds(specId), Definitions.part(spec));
    }

    public void rename(String name) {
        warehouse.memory.rename(id, name);
    }

    public void drop() {
        warehouse.memory.drop(id);
    }

    public List<FileEntry> files(long snapshotId) {
        return Lists.newArrayList(
                Pages.files(catalog.tables(), id, FileScan.newBuilder().setSnapshotId(snapshotId)));
    }

    public List<FileEntry> files(FileKind kind) {
        return files(head().getSnapshotId()).stream()
                .filter(file -> file.getKind() == kind)
                .toList();
    }

    public List<FileEntry> dataFiles() {
        return files(FileKind.DATA);
    }

    /** The paths of the table's objects in the store. */
    public List<String> stored() {
        return warehouse.store.keys().stream()
                .filter(key -> key.startsWith(id.keyPrefix()))
                .map(TablePaths::pathOfKey)
                .toList();
    }

    public List<String> livePaths() {
        return files(head().getSnapshotId()).stream().map(FileEntry::getPath).toList();
    }

    public List<StockReader.Row> scan(long snapshotId) {
        return new StockReader(warehouse.files, id, layout(), pastSchemas).read(files(snapshotId));
    }

    public List<Record> rows() {
        return scan(head().getSnapshotId()).stream()
                .map(StockReader.Row::values)
                .toList();
    }

    public List<Long> ids(long snapshotId) {
        return scan(snapshotId).stream().map(StockReader.Row::id).sorted().toList();
    }

    public List<Long> ids() {
        return ids(head().getSnapshotId());
    }
}
