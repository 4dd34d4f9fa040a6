package io.tallyhouse.worker.parquet;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.worker.parquet.proto.Cue;
import io.tallyhouse.worker.parquet.proto.ReadRequest;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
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
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xms48m",
                        "-Xmn24m",
                        "-Xmx" + heapBytes,
                        "-XX:+UseSerialGC",
                        "-XX:ActiveProcessorCount=2",
                        "-XX:-UsePerfData",
                        // See journal/jit-fault.md.
                        "-XX:EliminateAllocationArraySizeLimit=0",
                        // Standard output carries the cues, so the JVM must keep off it.
                        "-Xlog:disable",
                        "-XX:+DisplayVMOutputToStderr",
                        "-XX:+SuppressFatalErrorMessage",
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        ReaderMain.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        // It handles tenants' bytes, so it gets none of the node's secrets.
        builder.environment().clear();
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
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
