package io.tallyhouse.worker.parquet;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.worker.parquet.proto.Cue;
import io.tallyhouse.worker.parquet.proto.Rehearsal;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The worker's end of one {@link UnderstudyMain} process. One thread uses it at a time. */
final class Understudy {
    private final Process process;
    private @Nullable TableLayout layout;
    private boolean midRehearsal;

    private Understudy(Process process) {
        this.process = process;
    }

    static Understudy start(long heapBytes) {
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xms48m",
                        "-Xmn24m",
                        "-Xmx" + heapBytes,
                        "-XX:+UseSerialGC",
                        "-XX:ActiveProcessorCount=2",
                        "-XX:-UsePerfData",
                        // Standard output carries the cues, so the JVM must keep off it.
                        "-Xlog:disable",
                        "-XX:+DisplayVMOutputToStderr",
                        "-XX:+SuppressFatalErrorMessage",
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        UnderstudyMain.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        // It handles tenants' bytes, so it gets none of the node's secrets.
        builder.environment().clear();
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        try {
            Understudy understudy = new Understudy(builder.start());
            understudy.nextCue();
            return understudy;
        } catch (IOException problem) {
            throw Failure.UNAVAILABLE.because(
                    "cannot start a process to read Parquet: " + problem.getMessage(), problem);
        }
    }

    boolean isReady() {
        return !midRehearsal && process.isAlive();
    }

    @SuppressWarnings("ReferenceEquality") // Comparing wide layouts would cost as much as sending one.
    boolean knows(TableLayout wanted) {
        return layout == wanted;
    }

    void rehearse(TableLayout wanted, Rehearsal.Builder rehearsal, StoreInput input, Runnable keepAlive) {
        if (!knows(wanted)) {
            Rehearsal.Layout.Builder parts = rehearsal
                    .getLayoutBuilder()
                    .setDefinition(wanted.definition())
                    .addParts(Definitions.part(wanted.schema()));
            wanted.specs().values().forEach(spec -> parts.addParts(Definitions.part(spec)));
            layout = wanted;
        }
        midRehearsal = true;
        String problem;
        try {
            problem = converse(rehearsal.build(), input, keepAlive);
            midRehearsal = false;
        } catch (IOException died) {
            problem = "reading it took over the memory allowed, or crashed";
        }
        if (!problem.isEmpty()) {
            throw new UnreadableFileException(rehearsal.getFile(), problem);
        }
    }

    void end() {
        process.destroy();
    }

    private String converse(Rehearsal rehearsal, StoreInput input, Runnable keepAlive) throws IOException {
        OutputStream out = process.getOutputStream();
        rehearsal.writeDelimitedTo(out);
        while (true) {
            out.flush();
            Cue cue = nextCue();
            keepAlive.run();
            if (cue.hasProblem()) {
                return cue.getProblem();
            }
            if (cue.hasWanted()) {
                byte[] range = new byte[cue.getWanted().getLength()];
                input.seek(cue.getWanted().getOffset());
                input.readFully(range);
                out.write(range);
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
