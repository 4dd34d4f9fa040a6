package io.tallyhouse.worker.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.worker.parquet.proto.Cue;
import io.tallyhouse.worker.parquet.proto.ReadRequest;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.StructLike;

/** Reads the files that its parent names, and sends it their rows or why it cannot. It ends when its parent does. */
public final class ReaderMain {
    /** The writer buffers some dozens of rows between looks at its size. */
    private static final long MAX_ROW_BYTES = 4 << 20;

    /** Fits in a pipe, so the next rows are decoded while the parent writes these. */
    private static final int BATCH_BYTES = 48 << 10;

    private static final int MAX_PROBLEM_CHARACTERS = 500;

    private final DataInputStream in = new DataInputStream(System.in);
    private final OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 64 << 10);
    private final ByteArrayOutputStream batch = new ByteArrayOutputStream();
    private final CodedOutputStream encoder = CodedOutputStream.newInstance(batch);
    private final PageCodecs codecs = new PageCodecs();

    private ReaderMain() {}

    public static void main(String[] arguments) throws IOException {
        System.setOut(System.err);
        new ReaderMain().serve();
    }

    private void serve() throws IOException {
        send(Cue.newBuilder());
        ReadRequest next = ReadRequest.parseDelimitedFrom(in);
        while (next != null) {
            TableLayout layout = TableLayout.parse(
                    next.getLayout().getDefinition(), next.getLayout().getPartsList());
            Decoders decoders = new Decoders(layout);
            do {
                send(read(next, layout, decoders));
                next = ReadRequest.parseDelimitedFrom(in);
            } while (next != null && !next.hasLayout());
        }
    }

    /** An error, such as running out of memory, ends the process, and the parent takes that for an answer. */
    private Cue.Builder read(ReadRequest request, TableLayout layout, Decoders decoders) throws IOException {
        FileEntry file = request.getFile();
        ParquetInput input = new ParquetInput(
                file.getPath(), file.getSizeBytes(), (offset, length) -> fetch(request.getHead(), offset, length));
        ParquetRows rows = new ParquetRows(file, input, codecs, decoders);
        Cue.Builder last = Cue.newBuilder().setProblem("");
        try {
            switch (request.getReading()) {
                case EQUALITY_COLUMNS -> last.setColumnsJson(SchemaParser.toJson(rows.equalityColumns()));
                case SOME_COLUMNS -> rows.forEachRow(SchemaParser.fromJson(request.getColumnsJson()), this::add);
                default -> rows.forEachRow(layout.schema(), this::add);
            }
            return last.setRows(takeBatch());
        } catch (UnreadableFileException problem) {
            var _ = takeBatch();
            return last.setProblem(Ascii.truncate(String.valueOf(problem.getMessage()), MAX_PROBLEM_CHARACTERS, "..."));
        }
    }

    private void add(StructLike row) throws IOException {
        checkArgument(HeapBytes.of(row) <= MAX_ROW_BYTES, "it has a row of over 4 MB");
        RowCodec.write(encoder, row);
        if (batch.size() >= BATCH_BYTES) {
            send(Cue.newBuilder().setRows(takeBatch()));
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
        byte[] range = new byte[length];
        in.readFully(range);
        return range;
    }

    private void send(Cue.Builder cue) throws IOException {
        cue.build().writeDelimitedTo(out);
        out.flush();
    }
}
