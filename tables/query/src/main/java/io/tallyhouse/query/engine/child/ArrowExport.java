package io.tallyhouse.query.engine.child;

import static java.lang.foreign.ValueLayout.ADDRESS;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.BufferUnderflowException;
import java.util.List;
import org.apache.arrow.c.ArrowArray;
import org.apache.arrow.c.ArrowSchema;
import org.apache.arrow.c.CDataDictionaryProvider;
import org.apache.arrow.c.Data;
import org.apache.arrow.c.jni.JniLoader;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** Turns a result into an Arrow IPC stream, a piece at a time. */
final class ArrowExport implements AutoCloseable {
    private static final BufferAllocator ALLOCATOR = new RootAllocator();
    private static final int PIECE_BYTES = 1 << 20;

    private static final int MAX_BATCH_BYTES = 8 << 20;

    private final Result result;
    private final MemorySegment options;
    private final CDataDictionaryProvider dictionaries = new CDataDictionaryProvider();
    private final ByteString.Output piece = ByteString.newOutput();
    private final VectorSchemaRoot root;
    private final VectorSchemaRoot batch;
    private final ArrowStreamWriter writer;
    private long rows;

    /** Of the rows in the root. */
    private int written;

    /** It takes the result over even if it fails, since an open result keeps its transaction alive. */
    ArrowExport(Result result) {
        this.result = result;
        this.options = result.arrowOptions();
        List<Result.Column> columns = result.columns();
        try {
            this.root = VectorSchemaRoot.create(schema(columns), ALLOCATOR);
        } catch (DuckException refused) {
            closeResult();
            throw refused;
        } finally {
            columns.forEach(column -> CApi.DESTROY_LOGICAL_TYPE.destroy(column.type()));
        }
        this.batch = VectorSchemaRoot.create(root.getSchema(), ALLOCATOR);
        this.writer = new ArrowStreamWriter(batch, dictionaries, piece);
    }

    Reply next() throws IOException {
        boolean more = true;
        while (more && piece.size() < PIECE_BYTES) {
            if (written < root.getRowCount()) {
                write(root.getRowCount() - written);
            } else {
                more = result.nextChunk(this::take);
            }
        }
        if (!more) {
            writer.end();
        }
        Reply reply = Reply.newBuilder()
                .setValue(piece.toByteString())
                .setRows(rows)
                .setIsLast(!more)
                .build();
        piece.reset();
        return reply;
    }

    @Override
    public void close() {
        writer.close();
        batch.close();
        root.close();
        closeResult();
    }

    private void closeResult() {
        dictionaries.close();
        CApi.DESTROY_ARROW_OPTIONS.destroy(options);
        result.close();
    }

    /** Arrow imports no name of over 32 KB, which a long expression has, so the columns are named afterwards. */
    private Schema schema(List<Result.Column> columns) {
        return new Schema(Streams.zip(
                        columns.stream(),
                        unnamedFields(columns).stream(),
                        (column, field) -> new Field(column.name(), field.getFieldType(), field.getChildren()))
                .toList());
    }

    private List<Field> unnamedFields(List<Result.Column> columns) {
        try {
            // The first use unpacks Arrow's native library.
            JniLoader.get().ensureLoaded();
        } catch (IllegalStateException unwritten) {
            throw new DuckException("Disk Error: " + unwritten.getMessage());
        }
        try (Arena arena = Arena.ofConfined();
                ArrowSchema schema = ArrowSchema.allocateNew(ALLOCATOR)) {
            MemorySegment types = arena.allocate(ADDRESS, columns.size());
            MemorySegment names = arena.allocate(ADDRESS, columns.size());
            for (int column = 0; column < columns.size(); column++) {
                types.setAtIndex(ADDRESS, column, columns.get(column).type());
                names.setAtIndex(ADDRESS, column, arena.allocateFrom("c" + column));
            }
            check(CApi.TO_ARROW_SCHEMA.pointer(
                    options, types, names, (long) columns.size(), MemorySegment.ofAddress(schema.memoryAddress())));
            try {
                return Data.importSchema(ALLOCATOR, schema, dictionaries).getFields();
            } catch (BufferUnderflowException | IllegalStateException _) {
                throw new DuckException("a column of the result is nested over 64 levels deep,"
                        + " or has a field whose name is over 32 KB; cast it to JSON");
            }
        }
    }

    private void take(MemorySegment chunk) {
        try (ArrowArray array = ArrowArray.allocateNew(ALLOCATOR)) {
            check(CApi.DATA_CHUNK_TO_ARROW.pointer(options, chunk, MemorySegment.ofAddress(array.memoryAddress())));
            Data.importIntoVectorSchemaRoot(ALLOCATOR, array, root, dictionaries);
            written = 0;
        }
    }

    /** Writes the next rows as one batch, or fewer of them if they are wide. */
    private void write(int count) throws IOException {
        long bytes;
        try (VectorSchemaRoot slice = count == root.getRowCount() ? null : root.slice(written, count);
                ArrowRecordBatch buffers = new VectorUnloader(slice == null ? root : slice).getRecordBatch()) {
            bytes = buffers.computeBodyLength();
            if (bytes <= MAX_BATCH_BYTES || count == 1) {
                new VectorLoader(batch).load(buffers);
                batch.getFieldVectors().forEach(UnusedSlots::zero);
                writer.writeBatch();
                written += count;
                rows += count;
                return;
            }
        }
        write(Math.clamp(count * (long) MAX_BATCH_BYTES / bytes, 1, count - 1));
    }

    /** It is no {@link DuckException}, since the query is left halfway and the process must go. */
    private static void check(MemorySegment error) {
        if (!CApi.isNull(error)) {
            throw new IllegalStateException(CApi.text(CApi.ERROR_DATA_MESSAGE.pointer(error)));
        }
    }
}
