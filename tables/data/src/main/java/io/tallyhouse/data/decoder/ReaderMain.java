package io.tallyhouse.data.decoder;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.data.columns.HeapBytes;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.decoder.proto.Cue;
import io.tallyhouse.data.decoder.proto.ReadRequest;
import io.tallyhouse.data.decoder.proto.ReadRequest.Reading;
import io.tallyhouse.data.deletes.RowSource;
import io.tallyhouse.data.formats.AvroOrOrcFile;
import io.tallyhouse.data.merge.ColumnMerge;
import io.tallyhouse.data.merge.MergedFile;
import io.tallyhouse.data.parquet.ParquetFile;
import io.tallyhouse.data.parquet.RowReader;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.store.RangedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.StructLike;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/** Reads the files that its parent names, and sends it their rows or why it cannot. It ends when its parent does. */
public final class ReaderMain {
    private interface Copying {
        void without(IntPredicate isLeftOut, OutputStream out) throws IOException;
    }

    /** Fits in a pipe, so the next rows are decoded while the parent writes these. */
    private static final int BATCH_BYTES = 48 << 10;

    private static final int MAX_PROBLEM_CHARACTERS = 500;

    private final DataInputStream in = new DataInputStream(System.in);
    private final OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 64 << 10);
    private final ByteArrayOutputStream batch = new ByteArrayOutputStream();
    private final CodedOutputStream encoder = CodedOutputStream.newInstance(batch);

    private ReaderMain() {}

    public static void main(String[] arguments) throws IOException {
        System.setOut(System.err);
        new ReaderMain().serve();
    }

    private void serve() throws IOException {
        send(Cue.newBuilder());
        out.flush();
        ReadRequest next = ReadRequest.parseDelimitedFrom(in);
        while (next != null) {
            TableLayout layout = TableLayout.parse(
                    next.getLayout().getDefinition(), next.getLayout().getPartsList());
            try (RowReader reader = new RowReader(layout.schema(), TableColumns.of(layout))) {
                do {
                    if (next.getReading() == Reading.MERGE) {
                        send(merge(next.getFilesList(), layout, reader));
                    } else {
                        for (ReadRequest.File file : next.getFilesList()) {
                            send(answer(next, file, layout, reader));
                        }
                    }
                    out.flush();
                    next = ReadRequest.parseDelimitedFrom(in);
                } while (next != null && !next.hasLayout());
            }
        }
    }

    private static Cue.Builder merge(List<ReadRequest.File> files, TableLayout layout, RowReader reader) {
        try {
            long rows = files.stream()
                    .mapToLong(file -> file.getEntry().getRecordCount())
                    .sum();
            ColumnMerge merge = new ColumnMerge(layout, reader, Math.toIntExact(rows));
            for (ReadRequest.File file : files) {
                merge.add(file.getEntry(), file.getHead().toByteArray());
            }
            MergedFile merged = merge.finish();
            return Cue.newBuilder().setProblem("").setRows(merged.content()).setMerged(merged.entry());
        } catch (IOException | RuntimeException | LinkageError | StackOverflowError unusual) {
            return Cue.newBuilder().setProblem("they must be merged by rows");
        }
    }

    /** An error, such as running out of memory, ends the process, and the parent takes that for an answer. */
    private Cue.Builder answer(ReadRequest request, ReadRequest.File stored, TableLayout layout, RowReader reader)
            throws IOException {
        FileEntry entry = stored.getEntry();
        RangedInputStream content = new RangedInputStream(
                entry.getPath(), entry.getSizeBytes(), (offset, length) -> fetch(stored.getHead(), offset, length));
        Cue.Builder last = Cue.newBuilder().setProblem("");
        try {
            if (entry.getFormat().isEmpty() || request.getReading() == Reading.WHOLE_ROWS) {
                try (ParquetFile file = reader.open(entry, layout.spec(entry.getSpecId()), content)) {
                    long rows = file.rowCount();
                    checkArgument(
                            rows == entry.getRecordCount(), "it has %s rows, not %s", rows, entry.getRecordCount());
                    if (request.getReading() == Reading.WHOLE_ROWS) {
                        file.requireExactCopy(layout.definition().getLastColumnId());
                    }
                    read(request, layout, file, file::copyWithout, last);
                }
            } else {
                AvroOrOrcFile file = new AvroOrOrcFile(layout, entry, content);
                read(request, layout, file, file::copyWithout, last);
            }
            return last.setRows(takeBatch());
        } catch (IOException | RuntimeException | LinkageError | StackOverflowError problem) {
            // The errors come of a codec that is not installed, and of endless nesting.
            var _ = takeBatch();
            return last.setProblem(Ascii.truncate(problem.toString(), MAX_PROBLEM_CHARACTERS, "..."));
        }
    }

    private void read(ReadRequest request, TableLayout layout, RowSource file, Copying copying, Cue.Builder last)
            throws IOException {
        switch (request.getReading()) {
            case EQUALITY_COLUMNS -> last.setColumnsJson(SchemaParser.toJson(file.keyColumns()));
            case SOME_COLUMNS -> file.forEachRow(SchemaParser.fromJson(request.getColumnsJson()), this::add);
            case COPY ->
                copying.without(
                        new ImmutableRoaringBitmap(request.getLeftOut().asReadOnlyByteBuffer())::contains,
                        new CopiedBytes());
            default -> file.forEachRow(layout.schema(), this::add);
        }
    }

    private void add(StructLike row, int position) {
        HeapBytes.requireSmallRow(row, position);
        try {
            RowCodec.write(encoder, row);
            sendFullBatch();
        } catch (IOException parentEnded) {
            throw new UncheckedIOException(parentEnded);
        }
    }

    private void sendFullBatch() throws IOException {
        if (batch.size() >= BATCH_BYTES) {
            send(Cue.newBuilder().setRows(takeBatch()));
            out.flush();
        }
    }

    private ByteString takeBatch() throws IOException {
        encoder.flush();
        ByteString rows = UnsafeByteOperations.unsafeWrap(batch.toByteArray());
        batch.reset();
        return rows;
    }

    private byte[] fetch(ByteString head, long offset, int length) throws IOException {
        if (offset + length <= head.size()) {
            return head.substring((int) offset, (int) offset + length).toByteArray();
        }
        send(Cue.newBuilder().setWanted(Cue.Range.newBuilder().setOffset(offset).setLength(length)));
        out.flush();
        byte[] range = new byte[length];
        in.readFully(range);
        return range;
    }

    private void send(Cue.Builder cue) throws IOException {
        cue.build().writeDelimitedTo(out);
    }

    private final class CopiedBytes extends OutputStream {
        @Override
        public void write(int next) {
            batch.write(next);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            for (int done = 0; done < length; done += BATCH_BYTES) {
                batch.write(bytes, offset + done, Math.min(BATCH_BYTES, length - done));
                sendFullBatch();
            }
        }
    }
}
