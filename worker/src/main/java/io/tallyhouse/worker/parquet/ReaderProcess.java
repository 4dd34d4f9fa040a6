package io.tallyhouse.worker.parquet;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.ChildJvm;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.worker.parquet.proto.Cue;
import io.tallyhouse.worker.parquet.proto.ReadRequest;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The worker's end of one {@link ReaderMain} process. One thread uses it at a time. */
final class ReaderProcess {
    /** Gives a reading its bytes, and takes its rows. */
    interface Caller {
        byte[] range(long offset, int length);

        /** Called at each sign of life, with or without rows. */
        void accept(ByteString rows);
    }

    private final Process process;
    private @Nullable TableLayout layout;
    private boolean midReading;

    private ReaderProcess(Process process) {
        this.process = process;
    }

    static ReaderProcess start(long heapBytes) {
        List<String> options = List.of("-Xms48m", "-Xmn24m", "-Xmx" + heapBytes, "-XX:ActiveProcessorCount=2");
        ProcessBuilder builder = ChildJvm.builder(ChildJvm.command(options, ReaderMain.class))
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        try {
            ReaderProcess reader = new ReaderProcess(builder.start());
            reader.nextCue();
            return reader;
        } catch (IOException problem) {
            throw Failure.UNAVAILABLE.because(
                    "cannot start a process to read Parquet: " + problem.getMessage(), problem);
        }
    }

    boolean isReady() {
        return !midReading && process.isAlive();
    }

    @SuppressWarnings("ReferenceEquality") // Comparing wide layouts would cost as much as sending one.
    boolean knows(TableLayout wanted) {
        return layout == wanted;
    }

    Cue read(TableLayout wanted, ReadRequest.Builder request, Caller caller) {
        if (!knows(wanted)) {
            ReadRequest.Layout.Builder parts = request.getLayoutBuilder()
                    .setDefinition(wanted.definition())
                    .addParts(Definitions.part(wanted.schema()));
            wanted.specs().values().forEach(spec -> parts.addParts(Definitions.part(spec)));
            layout = wanted;
        }
        midReading = true;
        Cue last;
        try {
            last = converse(request.build(), caller);
            midReading = false;
        } catch (IOException died) {
            throw new UnreadableFileException(request.getFile(), "reading it took over the memory allowed, or crashed");
        }
        if (!last.getProblem().isEmpty()) {
            throw new UnreadableFileException(request.getFile(), last.getProblem());
        }
        return last;
    }

    void end() {
        process.destroy();
    }

    private Cue converse(ReadRequest request, Caller caller) throws IOException {
        OutputStream out = process.getOutputStream();
        request.writeDelimitedTo(out);
        while (true) {
            out.flush();
            Cue cue = nextCue();
            caller.accept(cue.getRows());
            if (cue.hasProblem()) {
                return cue;
            }
            if (cue.hasWanted()) {
                out.write(caller.range(
                        cue.getWanted().getOffset(), cue.getWanted().getLength()));
            }
        }
    }

    private Cue nextCue() throws IOException {
        Cue cue = Cue.parseDelimitedFrom(process.getInputStream());
        if (cue == null) {
            throw new EOFException("the process ended");
        }
        return cue;
    }
}
