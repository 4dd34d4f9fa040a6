package io.tallyhouse.data.merge;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.tallyhouse.data.pages.Unpacker;
import io.tallyhouse.data.parquet.RowReader;
import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.data.thrift.Elements;
import io.tallyhouse.data.thrift.Shape;
import io.tallyhouse.data.thrift.Tape;
import io.tallyhouse.data.thrift.ThriftStruct;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.model.catalog.StoredNumbers;
import io.tallyhouse.model.catalog.TableLayout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.types.Type;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type.Repetition;

/** One merge, of files that are held whole, into one row group. */
public final class ColumnMerge {
    /** With what they unpack to, this fits the smallest heap of a reader process. */
    private static final long MAX_INPUT_BYTES = 8 << 20;

    private static final long MAX_VALUE_BYTES = 24 << 20;
    private static final long MAX_UNPACKED_BYTES = 24 << 20;

    /** Well under the size at which a row makes its file unreadable. */
    private static final long MAX_ROW_BYTES = 1 << 20;

    private static final Shape FOOTER = Shape.of(FileMetaData.class);
    private static final ByteBuffer MAGIC = ByteBuffer.wrap(ParquetFileWriter.MAGIC);
    private static final int TRAILER_BYTES = 8;

    private final TableLayout layout;
    private final RowReader reader;
    private final Unpacker unpacker;
    private final MessageType schema;
    private final boolean numbersRows;
    private final List<ColumnValues> columns;
    private final List<ColumnPlaces> shapes = new ArrayList<>();

    /** @param reader for the table's schema */
    public ColumnMerge(TableLayout layout, RowReader reader, int rows) {
        this.layout = layout;
        this.reader = reader;
        this.unpacker = reader.codecs();
        this.schema = MergedFile.schemaOf(layout);
        this.numbersRows = RowNumbers.areIn(layout.schema());
        Room room = new Room(MAX_VALUE_BYTES);
        this.columns = schema.getFields().stream()
                .map(column -> new ColumnValues(column.asPrimitiveType(), rows, room))
                .toList();
    }

    /** False if their entries already show that they must be merged by rows. */
    public static boolean mayTake(TableLayout layout, List<FileEntry> files) {
        long rows = files.stream().mapToLong(FileEntry::getRecordCount).sum();
        return rows > 0
                && rows <= RowWriter.ROW_GROUP_ROWS
                && files.stream().mapToLong(FileEntry::getSizeBytes).sum() <= MAX_INPUT_BYTES
                && files.stream()
                        .allMatch(file -> file.getFormat().isEmpty()
                                && file.getKeyMetadata().isEmpty()
                                && file.getStoredNumbers() != StoredNumbers.FOR_SOME_ROWS)
                && layout.schema().columns().stream().map(field -> field.type()).allMatch(Type::isPrimitiveType);
    }

    public void add(FileEntry entry, byte[] file) throws IOException {
        int end = file.length - TRAILER_BYTES;
        int start = end - ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(end);
        checkArgument(file.length == entry.getSizeBytes() && start >= 0 && start < end);
        checkArgument(ByteBuffer.wrap(file, end + Integer.BYTES, Integer.BYTES).equals(MAGIC));
        Tape tape = new Tape(file, start, end);
        ThriftStruct footer = tape.nextStruct(FOOTER);
        ColumnPlaces places = placesIn(footer, entry, file);
        ChunkReader chunks = new ChunkReader(file, unpacker, new Room(MAX_UNPACKED_BYTES));
        Elements groups = footer.list(FileMetaData._Fields.ROW_GROUPS);
        long rowsLeft = entry.getRecordCount();
        for (int index = 0; index < groups.size(); index++) {
            ThriftStruct group = groups.struct(index);
            long rows = group.number(RowGroup._Fields.NUM_ROWS);
            checkArgument(rows >= 0 && rows <= rowsLeft);
            rowsLeft -= rows;
            if (rows > 0) {
                addGroup(group.list(RowGroup._Fields.COLUMNS), (int) rows, places, chunks, entry);
            }
        }
        checkArgument(rowsLeft == 0);
    }

    public MergedFile finish() throws IOException {
        checkArgument(columns.stream().mapToLong(ColumnValues::longest).sum() <= MAX_ROW_BYTES);
        for (ColumnValues column : columns) {
            checkArgument(column.nulls.isEmpty() || column.type.isRepetition(Repetition.OPTIONAL));
        }
        return MergedFile.of(layout, schema, columns);
    }

    private void addGroup(Elements stored, int rows, ColumnPlaces places, ChunkReader chunks, FileEntry entry)
            throws IOException {
        int inherited = numbersRows && entry.getStoredNumbers() == StoredNumbers.FOR_NO_ROW
                ? columns.size() - 1
                : ColumnPlaces.DROPPED;
        checkArgument(stored.size() == places.storedColumns());
        for (int index = 0; index < stored.size(); index++) {
            ThriftStruct chunk = stored.struct(index);
            ThriftStruct metadata = requireNonNull(chunk.struct(ColumnChunk._Fields.META_DATA));
            checkArgument(!chunk.has(ColumnChunk._Fields.CRYPTO_METADATA)
                    && places.isPathOf(index, metadata.list(ColumnMetaData._Fields.PATH_IN_SCHEMA)));
            int position = places.positionInTable(index);
            if (position != ColumnPlaces.DROPPED && position != inherited) {
                chunks.read(metadata, rows, places.isOptional(index), columns.get(position));
            }
        }
        for (int position : places.lacking()) {
            if (position != inherited) {
                columns.get(position).addRows(rows, true);
            }
        }
        if (inherited != ColumnPlaces.DROPPED) {
            columns.get(inherited).addRowsOf(RowNumbers.newest(entry), rows);
        }
    }

    /** The files of a merge mostly describe their columns in the very same bytes. */
    private ColumnPlaces placesIn(ThriftStruct footer, FileEntry entry, byte[] file) throws IOException {
        ByteBuffer described = footer.list(FileMetaData._Fields.SCHEMA).encoded();
        for (ColumnPlaces shape : shapes) {
            if (shape.described().equals(described)) {
                return shape;
            }
        }
        shapes.add(ColumnPlaces.of(
                described, reader.columnsToCopy(layout, entry, file), schema, layout.spec(entry.getSpecId())));
        return shapes.getLast();
    }
}
