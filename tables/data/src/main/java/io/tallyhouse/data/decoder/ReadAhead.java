package io.tallyhouse.data.decoder;

import com.google.protobuf.ByteString;
import io.tallyhouse.data.decoder.proto.Cue;
import io.tallyhouse.data.decoder.proto.ReadRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Decodes many tiny files in one exchange with a reader process, since an exchange costs more than such a file. It blames
 * none, as it could not tell which one ended the process. A file that it does not get whole is read again by itself.
 */
final class ReadAhead implements ReaderProcess.Caller {
    /** With more values than this, decoding costs far more than an exchange. */
    private static final int MAX_VALUES = 4096;

    /** A few bytes of a file may decode to any number. */
    private static final int MAX_KEPT_BYTES = 8 << 20;

    private final RowFile.Context context;
    private final Queue<RowFile> unanswered = new ArrayDeque<>();
    private ByteString rows = ByteString.EMPTY;
    private long receivedBytes;

    private ReadAhead(RowFile.Context context) {
        this.context = context;
    }

    static void decode(RowFile.Context context, List<RowFile> files) {
        ReadAhead ahead = new ReadAhead(context);
        ReadRequest.Builder request = ReadRequest.newBuilder().setReading(ReadRequest.Reading.WHOLE_ROWS);
        int maxRows =
                MAX_VALUES / Math.max(1, context.layout().schema().columns().size());
        for (RowFile file : files) {
            if (file.isHeldWhole() && file.entry().getRecordCount() <= maxRows) {
                ahead.unanswered.add(file);
                request.addFiles(file.toRead());
            }
        }
        if (!ahead.unanswered.isEmpty()) {
            var _ = context.readers().read(context.layout(), request, ahead);
        }
    }

    @Override
    public byte[] range(long offset, int length) {
        throw new IllegalStateException("the reader has all of each file");
    }

    @Override
    public void accept(Cue cue) {
        context.keepAlive().run();
        receivedBytes += cue.getRows().size();
        boolean hasRoom = receivedBytes <= MAX_KEPT_BYTES;
        rows = hasRoom ? rows.concat(cue.getRows()) : ByteString.EMPTY;
        if (cue.hasProblem()) {
            RowFile file = unanswered.remove();
            if (hasRoom && cue.getProblem().isEmpty()) {
                file.setRowsReadAhead(rows);
            }
            rows = ByteString.EMPTY;
        }
    }
}
