package io.tallyhouse.data.columns;

import com.google.common.hash.Hashing;
import io.tallyhouse.data.thrift.Shape;
import io.tallyhouse.data.thrift.Tape;
import io.tallyhouse.data.thrift.ThriftStruct;
import io.tallyhouse.data.thrift.Wire;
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
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.hadoop.ParquetFileWriter;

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

    private static final Shape NODE = Shape.of(SchemaElement.class);
    private static final Shape CHUNK = Shape.of(ColumnChunk.class);
    private static final Shape NOTE = Shape.of(KeyValue.class);

    /**
     * A file's schema as a tree, and as its footer lists it.
     *
     * @param mayRepeatKeys see {@link MapWriters}
     * @param digest of the footer's bytes up to the end of the schema
     */
    public record Stored(
            StoredColumn root, FooterSchema listed, FooterMetrics metrics, boolean mayRepeatKeys, long digest) {
        public List<SchemaElement> elements() {
            return listed.elements();
        }
    }

    /** @param footerBytes zero if the object does not end as a Parquet file does */
    private record Glance(Optional<Stored> schema, int footerBytes) {}

    public interface Content {
        byte[] read(long offset, int length);
    }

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
        return schema((offset, length) -> read(store, object, offset, length), object.size(), beforeLargeRead);
    }

    public static Optional<Stored> schema(Content file, long sizeBytes, Runnable beforeLargeRead) {
        Glance first = glance(file, sizeBytes);
        if (first.schema().isPresent() || first.footerBytes() == 0) {
            return first.schema();
        }
        beforeLargeRead.run();
        return decode(footerStart(file, sizeBytes, first.footerBytes(), MAX_SCHEMA_BYTES), Integer.MAX_VALUE);
    }

    private static Glance glance(Content file, long sizeBytes) {
        int tailBytes = (int) Math.min(TAIL_BYTES, sizeBytes);
        byte[] tail = tailBytes < TRAILER_BYTES ? new byte[0] : file.read(sizeBytes - tailBytes, tailBytes);
        int length = footerLength(tail);
        if (length <= 0 || length > sizeBytes - TRAILER_BYTES) {
            return new Glance(Optional.empty(), 0);
        }
        if (length > USUAL_FOOTER_BYTES) {
            return new Glance(Optional.empty(), length);
        }
        return new Glance(
                length <= tail.length - TRAILER_BYTES
                        ? decodeEnd(tail, length, USUAL_COLUMNS)
                        : decode(footerStart(file, sizeBytes, length, length), USUAL_COLUMNS),
                length);
    }

    private static byte[] footerStart(Content file, long sizeBytes, int footerBytes, int maxBytes) {
        return file.read(sizeBytes - TRAILER_BYTES - footerBytes, Math.min(footerBytes, maxBytes));
    }

    /** Empty unless these last bytes of a file hold its whole footer. */
    static Optional<Stored> schemaIn(byte[] tail) {
        int length = footerLength(tail);
        return length <= 0 || length > tail.length - TRAILER_BYTES
                ? Optional.empty()
                : decodeEnd(tail, length, Integer.MAX_VALUE);
    }

    /** Not positive if the bytes do not end as a Parquet file does. */
    static int footerLength(byte[] tail) {
        int end = tail.length - TRAILER_BYTES;
        return end >= 0
                        && Arrays.equals(
                                tail, end + Integer.BYTES, tail.length, ParquetFileWriter.MAGIC, 0, Integer.BYTES)
                ? ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt(end)
                : 0;
    }

    private static Optional<Stored> decodeEnd(byte[] tail, int footerBytes, int maxColumns) {
        int end = tail.length - TRAILER_BYTES;
        return decode(tail, end - footerBytes, end, maxColumns);
    }

    private static Optional<Stored> decode(byte[] footer, int maxColumns) {
        return decode(footer, 0, footer.length, maxColumns);
    }

    private static Optional<Stored> decode(byte[] bytes, int start, int end, int maxColumns) {
        try {
            Tape tape = new Tape(bytes, start, end);
            skipToSchema(tape.wire());
            FooterSchema schema = new FooterSchema(tape.nextList(NODE, maxColumns));
            long digest = Hashing.farmHashFingerprint64()
                    .hashBytes(bytes, start, tape.wire().position() - start)
                    .asLong();
            FooterMetrics metrics = new FooterMetrics(schema);
            boolean mayRepeatKeys = readRest(tape, schema, metrics);
            return Optional.of(new Stored(schema.tree(), schema, metrics, mayRepeatKeys, digest));
        } catch (RuntimeException | StackOverflowError damaged) {
            // Unknown fields are skipped to any depth, as Parquet's own reader does.
            return Optional.empty();
        }
    }

    private static void skipToSchema(Wire wire) {
        int type = wire.nextField(0);
        while (wire.fieldId() != FileMetaData._Fields.SCHEMA.getThriftFieldId()) {
            int id = wire.fieldId();
            // At the footer's end this throws.
            wire.skip(type, MAX_SKIPPED_DEPTH);
            type = wire.nextField(id);
        }
    }

    /** Gives the row groups to {@code metrics}, as far as they can be read, and tells whether a map may repeat a key. */
    private static boolean readRest(Tape tape, FooterSchema schema, FooterMetrics metrics) {
        Wire wire = tape.wire();
        String writer = "";
        boolean hasIcebergsNote = false;
        try {
            int id = FileMetaData._Fields.SCHEMA.getThriftFieldId();
            for (int type = wire.nextField(id); type != Wire.STOP; type = wire.nextField(id)) {
                id = wire.fieldId();
                if (id == FileMetaData._Fields.CREATED_BY.getThriftFieldId()) {
                    writer = wire.nextText();
                } else if (id == FileMetaData._Fields.KEY_VALUE_METADATA.getThriftFieldId()) {
                    hasIcebergsNote |= findIcebergsNote(tape);
                } else if (id == FileMetaData._Fields.ROW_GROUPS.getThriftFieldId()) {
                    for (int left = wire.nextList(); left > 0; left--) {
                        readRowGroup(tape, metrics);
                    }
                    metrics.endRowGroups();
                } else {
                    wire.skip(type, MAX_SKIPPED_DEPTH);
                }
            }
        } catch (RuntimeException | StackOverflowError cutShort) {
            writer = "";
        }
        return MapWriters.mayRepeatKeys(schema, writer, hasIcebergsNote);
    }

    /** A chunk at a time, since a wide table's row group takes megabytes once it is decoded. */
    private static void readRowGroup(Tape tape, FooterMetrics metrics) {
        Wire wire = tape.wire();
        for (int id = 0, type = wire.nextField(id); type != Wire.STOP; type = wire.nextField(id)) {
            id = wire.fieldId();
            if (id == RowGroup._Fields.COLUMNS.getThriftFieldId()) {
                int leaves = wire.nextList();
                for (int leaf = 0; leaf < leaves; leaf++) {
                    ThriftStruct chunk = tape.nextStruct(CHUNK);
                    metrics.add(leaf, chunk);
                    tape.release(chunk);
                }
            } else {
                wire.skip(type, MAX_SKIPPED_DEPTH);
            }
        }
    }

    private static boolean findIcebergsNote(Tape tape) {
        boolean found = false;
        for (int left = tape.wire().nextList(); left > 0; left--) {
            ThriftStruct note = tape.nextStruct(NOTE);
            found |= note.text(KeyValue._Fields.KEY).equals(MapWriters.ICEBERG_NOTE);
            tape.release(note);
        }
        return found;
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
