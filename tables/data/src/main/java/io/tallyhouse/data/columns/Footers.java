package io.tallyhouse.data.columns;

import com.google.common.hash.Hashing;
import io.tallyhouse.data.maps.MapWriters;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.SizedVersion;
import io.tallyhouse.model.store.StoredObject;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.hadoop.ParquetFileWriter;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;
import shaded.parquet.org.apache.thrift.protocol.TProtocolUtil;

/**
 * Reads the columns of a tenant's file inside a node. Parquet's own reader allocates whatever a length in the file says,
 * so this decodes a piece at a time, with every length bounded.
 */
public final class Footers {
    /** The footer's length and the magic number. */
    private static final int TRAILER_BYTES = 8;

    private static final int TAIL_BYTES = 32 << 10;

    private static final int USUAL_FOOTER_BYTES = 64 << 10;

    /** Decoded, a column takes some hundred bytes, however few it takes in the file. */
    private static final int USUAL_COLUMNS = 4096;

    private static final int MAX_SCHEMA_BYTES = 4 << 20;

    private static final int MAX_SKIPPED_DEPTH = 16;
    private static final byte END_OF_STRUCT = 0;

    /**
     * A file's schema as a tree, and as its footer lists it.
     *
     * @param mayRepeatKeys see {@link MapWriters}
     * @param digest of the footer's bytes up to the end of the schema
     */
    public record Stored(
            StoredColumn root,
            List<SchemaElement> elements,
            FooterMetrics metrics,
            boolean mayRepeatKeys,
            long digest) {}

    /** @param footerBytes zero if the object does not end as a Parquet file does */
    private record Glance(Optional<Stored> schema, int footerBytes) {}

    private Footers() {}

    /** Whether the file is plain Parquet whose columns are the table's. */
    public static boolean hasTableColumns(FileEntry file) {
        return file.getKind() != FileKind.POSITION_DELETES
                && file.getFormat().isEmpty()
                && file.getKeyMetadata().isEmpty();
    }

    /** Empty if the object has no footer that can be decoded, in which case no reader shows any of its values. */
    public static Optional<StoredColumn> columns(ObjectStore store, StoredObject object) {
        return schema(store, object, () -> {}).map(Stored::root);
    }

    /**
     * Empty where {@link #columns} is.
     *
     * @param beforeLargeRead runs before a schema is read that may take many megabytes. Nothing is held meanwhile
     */
    public static Optional<Stored> schema(ObjectStore store, StoredObject object, Runnable beforeLargeRead) {
        Glance first = glance(store, object);
        if (first.schema().isPresent() || first.footerBytes() == 0) {
            return first.schema();
        }
        beforeLargeRead.run();
        return decode(footerStart(store, object, first.footerBytes(), MAX_SCHEMA_BYTES), Integer.MAX_VALUE);
    }

    private static Glance glance(ObjectStore store, StoredObject object) {
        int tailBytes = (int) Math.min(TAIL_BYTES, object.size());
        byte[] tail =
                tailBytes < TRAILER_BYTES ? new byte[0] : read(store, object, object.size() - tailBytes, tailBytes);
        int length = footerLength(tail);
        if (length <= 0 || length > object.size() - TRAILER_BYTES) {
            return new Glance(Optional.empty(), 0);
        }
        if (length > USUAL_FOOTER_BYTES) {
            return new Glance(Optional.empty(), length);
        }
        byte[] footer = footerIn(tail).orElseGet(() -> footerStart(store, object, length, length));
        return new Glance(decode(footer, USUAL_COLUMNS), length);
    }

    private static byte[] footerStart(ObjectStore store, StoredObject object, int footerBytes, int maxBytes) {
        return read(store, object, object.size() - TRAILER_BYTES - footerBytes, Math.min(footerBytes, maxBytes));
    }

    /** Empty unless these last bytes of a file hold its whole footer. */
    static Optional<Stored> schemaIn(byte[] tail) {
        return footerIn(tail).flatMap(footer -> decode(footer, Integer.MAX_VALUE));
    }

    private static Optional<byte[]> footerIn(byte[] tail) {
        int end = tail.length - TRAILER_BYTES;
        int length = footerLength(tail);
        return length <= 0 || length > end
                ? Optional.empty()
                : Optional.of(Arrays.copyOfRange(tail, end - length, end));
    }

    /** Not positive if the bytes do not end as a Parquet file does. */
    static int footerLength(byte[] tail) {
        int end = tail.length - TRAILER_BYTES;
        return end >= 0
                        && Arrays.equals(
                                Arrays.copyOfRange(tail, end + Integer.BYTES, tail.length), ParquetFileWriter.MAGIC)
                ? ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt(end)
                : 0;
    }

    private static Optional<Stored> decode(byte[] footer, int maxColumns) {
        try {
            ByteBuffer bytes = ByteBuffer.wrap(footer);
            TProtocol thrift = BoundedThrift.of(bytes);
            List<SchemaElement> elements = elements(thrift, maxColumns);
            long digest = Hashing.farmHashFingerprint64()
                    .hashBytes(footer, 0, bytes.position())
                    .asLong();
            FooterMetrics metrics = new FooterMetrics(elements);
            Optional<FileMetaData> rest = rest(elements, thrift, metrics);
            return Optional.of(new Stored(
                    StoredColumn.of(elements.stream().map(Footers::node).toList()),
                    elements,
                    metrics,
                    MapWriters.hasMap(elements)
                            && rest.map(MapWriters::mayRepeatKeys).orElse(true),
                    digest));
        } catch (TException | RuntimeException | StackOverflowError damaged) {
            // Generated code skips unknown fields to any depth.
            return Optional.empty();
        }
    }

    /** A chunk at a time, since a wide table's row group takes megabytes once it is decoded. */
    private static void readRowGroup(TProtocol thrift, FooterMetrics metrics) throws TException {
        thrift.readStructBegin();
        for (TField field = thrift.readFieldBegin(); field.type != END_OF_STRUCT; field = thrift.readFieldBegin()) {
            if (field.id == RowGroup._Fields.COLUMNS.getThriftFieldId()) {
                int leaves = thrift.readListBegin().size;
                for (int leaf = 0; leaf < leaves; leaf++) {
                    ColumnChunk chunk = new ColumnChunk();
                    chunk.read(thrift);
                    metrics.add(leaf, chunk);
                }
            } else {
                TProtocolUtil.skip(thrift, field.type, MAX_SKIPPED_DEPTH);
            }
        }
        thrift.readStructEnd();
    }

    /** What follows the schema, or empty if that is cut short. The row groups go to {@code metrics}, and are not kept. */
    private static Optional<FileMetaData> rest(List<SchemaElement> elements, TProtocol rest, FooterMetrics metrics) {
        FileMetaData footer = new FileMetaData().setSchema(elements);
        try {
            for (TField field = rest.readFieldBegin(); field.type != END_OF_STRUCT; field = rest.readFieldBegin()) {
                if (field.id == FileMetaData._Fields.CREATED_BY.getThriftFieldId()) {
                    footer.setCreated_by(rest.readString());
                } else if (field.id == FileMetaData._Fields.KEY_VALUE_METADATA.getThriftFieldId()) {
                    readNotes(rest, footer);
                } else if (field.id == FileMetaData._Fields.ROW_GROUPS.getThriftFieldId()) {
                    for (int left = rest.readListBegin().size; left > 0; left--) {
                        readRowGroup(rest, metrics);
                    }
                } else {
                    TProtocolUtil.skip(rest, field.type, MAX_SKIPPED_DEPTH);
                }
            }
            return Optional.of(footer);
        } catch (TException | RuntimeException | StackOverflowError cutShort) {
            return Optional.empty();
        }
    }

    private static void readNotes(TProtocol thrift, FileMetaData footer) throws TException {
        for (int left = thrift.readListBegin().size; left > 0; left--) {
            KeyValue note = new KeyValue();
            note.read(thrift);
            footer.addToKey_value_metadata(note);
        }
    }

    private static List<SchemaElement> elements(TProtocol thrift, int maxColumns) throws TException {
        thrift.readStructBegin();
        TField field = thrift.readFieldBegin();
        while (field.id != FileMetaData._Fields.SCHEMA.getThriftFieldId()) {
            if (field.type == END_OF_STRUCT) {
                throw new TException("the footer has no schema");
            }
            TProtocolUtil.skip(thrift, field.type, MAX_SKIPPED_DEPTH);
            field = thrift.readFieldBegin();
        }
        int columns = thrift.readListBegin().size;
        if (columns > maxColumns) {
            throw new TException("the schema has too many columns");
        }
        List<SchemaElement> elements = new ArrayList<>();
        for (int left = columns; left > 0; left--) {
            SchemaElement element = new SchemaElement();
            element.read(thrift);
            elements.add(element);
        }
        return elements;
    }

    private static StoredColumn.Node node(SchemaElement element) {
        return new StoredColumn.Node(
                element.name,
                element.isSetField_id() ? element.field_id : null,
                "",
                kind(element),
                element.repetition_type == FieldRepetitionType.REPEATED,
                element.num_children);
    }

    private static String kind(SchemaElement element) {
        return element.isSetLogicalType()
                ? String.valueOf(element.logicalType.getSetField())
                : Objects.toString(element.converted_type, "");
    }

    public static byte[] read(ObjectStore store, StoredObject object, long offset, int length) {
        if (length == object.size()) {
            // A stream would first ask a quorum whether the write still exists.
            return store.readAll(List.of(new SizedVersion(object.key(), object.writeId(), length)))
                    .getFirst()
                    .toByteArray();
        }
        try (DataInputStream in = new DataInputStream(store.read(object, offset, length))) {
            byte[] range = new byte[length];
            in.readFully(range);
            return range;
        } catch (IOException problem) {
            throw Failure.UNAVAILABLE.because("cannot read " + object.key() + ": " + problem, problem);
        }
    }
}
