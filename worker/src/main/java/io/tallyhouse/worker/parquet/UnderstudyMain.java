package io.tallyhouse.worker.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.store.RangedInputStream;
import io.tallyhouse.worker.parquet.proto.Cue;
import io.tallyhouse.worker.parquet.proto.Rehearsal;
import java.io.DataInputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/** Reads the files that its parent names, and says which cannot be read. It ends when its parent does. */
public final class UnderstudyMain {
    /** The writer buffers some dozens of rows between looks at its size. */
    private static final long MAX_ROW_BYTES = 4 << 20;

    private static final int MAX_PROBLEM_CHARACTERS = 500;

    private final DataInputStream in = new DataInputStream(System.in);
    private final OutputStream out = new FileOutputStream(FileDescriptor.out);
    private final PageCodecs codecs = new PageCodecs();

    private UnderstudyMain() {}

    public static void main(String[] arguments) throws IOException {
        System.setOut(System.err);
        new UnderstudyMain().serve();
    }

    private void serve() throws IOException {
        send(Cue.newBuilder());
        Rehearsal next = Rehearsal.parseDelimitedFrom(in);
        while (next != null) {
            TableLayout layout = TableLayout.parse(
                    next.getLayout().getDefinition(), next.getLayout().getPartsList());
            Decoders decoders = new Decoders(layout);
            do {
                send(Cue.newBuilder().setProblem(problemWith(next, layout, decoders)));
                next = Rehearsal.parseDelimitedFrom(in);
            } while (next != null && !next.hasLayout());
        }
    }

    /** An error, such as running out of memory, ends the process, and the parent takes that for an answer. */
    private String problemWith(Rehearsal rehearsal, TableLayout layout, Decoders decoders) {
        String path = rehearsal.getFile().getPath();
        long size = rehearsal.getFile().getSizeBytes();
        StoreInput input = new StoreInput(new RangedInputStream(path, size, this::fetch), path, size);
        ParquetRows rows = new ParquetRows(rehearsal.getFile(), input, codecs, decoders, () -> send(Cue.newBuilder()));
        try {
            switch (rehearsal.getReading()) {
                case EQUALITY_COLUMNS -> rows.equalityColumns();
                case SOME_COLUMNS -> readRows(rows, SchemaParser.fromJson(rehearsal.getColumnsJson()));
                default -> readRows(rows, layout.schema());
            }
            return "";
        } catch (UnreadableFileException problem) {
            return Ascii.truncate(String.valueOf(problem.getMessage()), MAX_PROBLEM_CHARACTERS, "...");
        }
    }

    private static void readRows(ParquetRows rows, Schema schema) {
        rows.forEachRow(
                schema, (row, _) -> checkArgument(HeapBytes.of(row) <= MAX_ROW_BYTES, "it has a row of over 4 MB"));
    }

    private byte[] fetch(long offset, int length) throws IOException {
        send(Cue.newBuilder().setWanted(Cue.Range.newBuilder().setOffset(offset).setLength(length)));
        byte[] range = new byte[length];
        in.readFully(range);
        return range;
    }

    private void send(Cue.Builder cue) {
        try {
            cue.build().writeDelimitedTo(out);
        } catch (IOException parentGone) {
            throw new UncheckedIOException(parentGone);
        }
    }
}
