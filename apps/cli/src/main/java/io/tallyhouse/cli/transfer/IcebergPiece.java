package io.tallyhouse.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.parquet.Records;
import io.tallyhouse.data.parquet.RowReader;
import io.tallyhouse.model.catalog.Partitions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.GenericDeleteFilter;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.types.Type;
import org.apache.parquet.schema.MessageType;

/** A data file of another Iceberg table. Iceberg's own library finds the deletes that apply to it, and reads them. */
record IcebergPiece(BaseTable source, FileScanTask task, SourceFooter footer) implements ImportSource.Piece {
    static ImportSource source(SourceFiles files, String metadataFile) {
        BaseTable source = new BaseTable(
                new StaticTableOperations(TableMetadataParser.read(files, metadataFile), files), metadataFile, _ -> {});
        try (CloseableIterable<FileScanTask> tasks = source.newScan().planFiles()) {
            return new ImportSource(
                    source::spec,
                    Streams.stream(tasks)
                            .map(new UuidDeletes(source)::complete)
                            .sorted(Comparator.comparing(
                                            (FileScanTask task) -> task.file().location())
                                    .thenComparing(task -> task.file().dataSequenceNumber()))
                            .gather(Gatherers.mapConcurrent(SourceFiles.LOOKUPS_AT_ONCE, task -> of(source, task)))
                            .filter(piece -> piece.footer.rows() > 0)
                            .sorted(Comparator.comparing(
                                    IcebergPiece::partition, ByteString.unsignedLexicographicalComparator()))
                            .toList());
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private static IcebergPiece of(BaseTable source, FileScanTask task) {
        String location = task.file().location();
        checkArgument(
                task.file().format() == FileFormat.PARQUET, "%s: only Parquet data files can be imported", location);
        return new IcebergPiece(source, task, SourceFooter.of(source.io().newInputFile(location)));
    }

    /** Iceberg never changes a file. */
    @Override
    public String id() {
        return ImportLog.digest(task.file().location());
    }

    /** The metadata gives every machine the same location. */
    @Override
    public String fingerprint() {
        return id();
    }

    @Override
    public String version() {
        return source.schema().schemaId() + " "
                + task.deletes().stream().map(DeleteFile::location).sorted().toList();
    }

    @Override
    public void requireFit(Schema table) {
        checkArgument(
                outline(table.asStruct()).equals(outline(source.schema().asStruct())),
                "the table has other columns than the source; import into a new table");
        RowReader.requireReadable(identify(footer.columns()), source.schema());
    }

    @Override
    public boolean standsAlone() {
        MessageType stored = footer.columns();
        return task.deletes().isEmpty()
                && stored.equals(TableColumns.identifyByName(stored, source.schema()))
                && outline(footer.types()).equals(outline(source.schema().asStruct()));
    }

    @Override
    public void forEachRow(Schema table, Consumer<StructLike> each) {
        Schema schema = source.schema();
        GenericDeleteFilter deletes = new GenericDeleteFilter(source.io(), task, schema, schema);
        PositionDeleteIndex positions =
                deletes.hasPosDeletes() ? deletes.deletedRowPositions() : PositionDeleteIndex.empty();
        Predicate<Record> hasLiveKey = deletes.eqDeletedRowFilter();
        AtomicLong position = new AtomicLong();
        new StoredRows(footer, schema, this::identify, task.spec(), partition()).forEach(row -> {
            if (!positions.isDeleted(position.getAndIncrement())
                    && (!deletes.hasEqDeletes() || hasLiveKey.test(Records.fromRow(schema.asStruct(), row)))) {
                each.accept(row);
            }
        });
    }

    private ByteString partition() {
        return Partitions.encode(task.spec(), task.partition());
    }

    private MessageType identify(MessageType stored) {
        if (ParquetSchemaUtil.hasIds(stored)) {
            return stored;
        }
        String mapping = source.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
        checkArgument(mapping != null, "it has no field ids, and its table has no name mapping");
        return ParquetSchemaUtil.applyNameMapping(stored, NameMappingParser.fromJson(mapping));
    }

    /** The names and types in their order, without ids, comments or what is required. */
    private static Object outline(Type type) {
        return type.isNestedType()
                ? List.of(
                        type.typeId(),
                        Lists.transform(
                                type.asNestedType().fields(), field -> List.of(field.name(), outline(field.type()))))
                : type;
    }
}
