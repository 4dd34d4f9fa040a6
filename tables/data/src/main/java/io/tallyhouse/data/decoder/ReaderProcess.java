package io.tallyhouse.data.decoder;

import io.tallyhouse.data.decoder.proto.Cue;
import io.tallyhouse.data.decoder.proto.ReadRequest;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.runtime.ChildJvm;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The worker's end of one {@link ReaderMain} process. One thread uses it at a time. */
final class ReaderProcess {
    /** Gives a reading its bytes, and takes its rows. */
    interface Caller {
        byte[] range(long offset, int length);

        /** Called at each sign of life, with or without rows. A cue with a problem, even an empty one, ends a file. */
        void accept(Cue cue);
    }

    /** The exit values after SIGHUP, SIGINT, SIGKILL and SIGTERM. */
    private static final Set<Integer> STOPPED = Set.of(129, 130, 137, 143);

    private static final int EXIT_SECONDS = 5;

    private final Process process;
    private @Nullable TableLayout layout;
    private boolean midReading;

    private ReaderProcess(Process process) {
        this.process = process;
    }

    static ReaderProcess start(long heapBytes) {
        List<String> options =
                new ArrayList<>(List.of("-Xms48m", "-Xmn24m", "-Xmx" + heapBytes, "-XX:ActiveProcessorCount=2"));
        // The test runner names an archive of classes here, since its nodes start thousands of these.
        Optional.ofNullable(System.getProperty("tallyhouse.reader-option")).ifPresent(options::add);
        ProcessBuilder builder = ChildJvm.builder(ChildJvm.command(options, ReaderMain.class))
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        try {
            ReaderProcess reader = new ReaderProcess(ChildJvm.start(builder));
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

    /** Returns false if the process ended before it had answered for every file. */
    boolean read(TableLayout wanted, ReadRequest.Builder request, Caller caller) {
        if (!knows(wanted)) {
            ReadRequest.Layout.Builder parts = request.getLayoutBuilder()
                    .setDefinition(wanted.definition())
                    .addParts(Definitions.part(wanted.schema()));
            wanted.specs().values().forEach(spec -> parts.addParts(Definitions.part(spec)));
            layout = wanted;
        }
        midReading = true;
        try {
            converse(request.build(), caller);
        } catch (IOException died) {
            return false;
        }
        midReading = false;
        return true;
    }

    /** After a reading that it did not survive: whether a signal from outside ended it, and not the file. */
    boolean wasStopped() {
        Process ended = process.onExit()
                .completeOnTimeout(process, EXIT_SECONDS, TimeUnit.SECONDS)
                .join();
        return !ended.isAlive() && STOPPED.contains(ended.exitValue());
    }

    void end() {
        process.destroy();
    }

    private void converse(ReadRequest request, Caller caller) throws IOException {
        OutputStream out = process.getOutputStream();
        request.writeDelimitedTo(out);
        out.flush();
        int answersLeft = request.getReading() == ReadRequest.Reading.MERGE ? 1 : request.getFilesCount();
        while (answersLeft > 0) {
            Cue cue = nextCue();
            caller.accept(cue);
            Scheduler.giveWay();
            if (cue.hasProblem()) {
                answersLeft--;
            } else if (cue.hasWanted()) {
                out.write(caller.range(
                        cue.getWanted().getOffset(), cue.getWanted().getLength()));
                out.flush();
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
