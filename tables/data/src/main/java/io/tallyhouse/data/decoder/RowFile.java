package io.tallyhouse.data.decoder;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.data.decoder.proto.Cue;
import io.tallyhouse.data.decoder.proto.ReadRequest;
import io.tallyhouse.data.decoder.proto.ReadRequest.Reading;
import io.tallyhouse.data.deletes.RowSource;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.function.ObjIntConsumer;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.io.OutputFile;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A tenant's file, which may hold anything. It gives exactly the rows that were committed, in Iceberg's internal types
 * but with strings as bytes, or throws {@link UnreadableFileException}, perhaps after some of them.
 */
public final class RowFile implements RowSource {
    static final int HEAD_BYTES = 64 << 10;

    /** What the files of one job share. */
    record Context(TableLayout layout, ReaderProcesses readers, Runnable keepAlive) {}

    interface Content {
        InputStream read(long offset, int length);
    }

    private final Context context;
    private final FileEntry entry;
    private final Content content;
    private final ByteString head;
    private @Nullable ByteString rowsReadAhead;

    /** Fetches the first bytes, which are all of a small file. */
    RowFile(Context context, FileEntry entry, long sizeBytes, Content content) {
        this.context = context;
        this.entry = entry;
        this.content = content;
        this.head = sizeBytes == 0
                ? ByteString.EMPTY
                : UnsafeByteOperations.unsafeWrap(fetch(0, (int) Math.min(HEAD_BYTES, sizeBytes)));
    }

    @Override
    public FileEntry entry() {
        return entry;
    }

    /** A row that {@code each} throws on also makes the file unreadable. */
    @Override
    public void forEachRow(Schema schema, ObjIntConsumer<StructLike> each) {
        Receiver receiver = new Receiver(each);
        if (!schema.equals(context.layout().schema())) {
            read(request(Reading.SOME_COLUMNS).setColumnsJson(SchemaParser.toJson(schema)), receiver);
        } else if (rowsReadAhead == null) {
            read(request(Reading.WHOLE_ROWS), receiver);
        } else {
            receiver.take(rowsReadAhead);
        }
        if (receiver.problem != null) {
            throw UnreadableFileException.blame(entry, receiver.problem);
        }
    }

    @Override
    public Schema keyColumns() {
        Receiver receiver = new Receiver((_, _) -> {});
        read(request(Reading.EQUALITY_COLUMNS), receiver);
        return SchemaParser.fromJson(receiver.last.getColumnsJson());
    }

    /** Copies the file in its own schema. A copy that is cut short stores nothing. */
    public void copyWithout(RoaringBitmap positions, OutputFile target) {
        ByteBuffer leftOut = ByteBuffer.allocate(positions.serializedSizeInBytes());
        positions.serialize(leftOut);
        read(request(Reading.COPY).setLeftOut(ByteString.copyFrom(leftOut.array())), new Copier(target));
    }

    /** Whether a reader process needs no more bytes than come with the request. */
    boolean isHeldWhole() {
        return entry.getSizeBytes() <= head.size();
    }

    ReadRequest.File.Builder toRead() {
        return ReadRequest.File.newBuilder().setEntry(entry).setHead(head);
    }

    ReadRequest.File.Builder toReadWhole() {
        int restBytes = Math.toIntExact(entry.getSizeBytes()) - head.size();
        return restBytes <= 0
                ? toRead()
                : toRead().setHead(head.concat(UnsafeByteOperations.unsafeWrap(fetch(head.size(), restBytes))));
    }

    /** @param rows all of them, in the table's schema */
    void setRowsReadAhead(ByteString rows) {
        rowsReadAhead = rows;
    }

    private ReadRequest.Builder request(Reading reading) {
        return ReadRequest.newBuilder().addFiles(toRead()).setReading(reading);
    }

    private void read(ReadRequest.Builder request, Listener receiver) {
        if (!context.readers().read(context.layout(), request, receiver)
                && !context.readers().readAgain(context.layout(), request.clearLayout(), receiver.rewound())) {
            throw new UnreadableFileException(entry, "reading it took over the memory allowed, or crashed");
        }
        if (!receiver.last.getProblem().isEmpty()) {
            throw new UnreadableFileException(entry, receiver.last.getProblem());
        }
    }

    /** A failed read surfaces as the store's failure, so the file is not blamed for it. */
    private byte[] fetch(long offset, int length) {
        try (DataInputStream in = new DataInputStream(content.read(offset, length))) {
            byte[] range = new byte[length];
            in.readFully(range);
            return range;
        } catch (IOException problem) {
            throw Failure.UNAVAILABLE.because("cannot read " + entry.getPath() + ": " + problem, problem);
        }
    }

    private abstract class Listener implements ReaderProcess.Caller {
        Cue last = Cue.getDefaultInstance();

        @Override
        public byte[] range(long offset, int length) {
            return fetch(offset, length);
        }

        @Override
        public void accept(Cue cue) {
            context.keepAlive().run();
            last = cue;
            take(cue.getRows());
        }

        abstract Listener rewound();

        abstract void take(ByteString bytes);
    }

    private final class Copier extends Listener {
        private final OutputFile target;
        private OutputStream out;

        Copier(OutputFile target) {
            this.target = target;
            this.out = target.create();
        }

        @Override
        Copier rewound() {
            out = target.createOrOverwrite();
            return this;
        }

        @Override
        void take(ByteString bytes) {
            try {
                bytes.writeTo(out);
                if (last.hasProblem() && last.getProblem().isEmpty()) {
                    out.close();
                }
            } catch (IOException problem) {
                throw Failure.UNAVAILABLE.because("cannot write " + target.location() + ": " + problem, problem);
            }
        }
    }

    /** After a problem it lets the remaining rows go by, since stopping their process would cost a new one. */
    private final class Receiver extends Listener {
        private final ObjIntConsumer<StructLike> each;
        private int position;
        private int taken;

        private @Nullable Exception problem;

        Receiver(ObjIntConsumer<StructLike> each) {
            this.each = each;
        }

        /** The rows will come again from the first, and those that it has taken are passed over. */
        @Override
        Receiver rewound() {
            position = 0;
            return this;
        }

        @Override
        void take(ByteString rows) {
            CodedInputStream in = rows.newCodedInput();
            try {
                while (problem == null && !in.isAtEnd()) {
                    StructLike row = (StructLike) requireNonNull(RowCodec.read(in));
                    if (position++ == taken) {
                        each.accept(row, taken++);
                    }
                }
            } catch (IOException | RuntimeException refused) {
                problem = refused;
            }
        }
    }
}
