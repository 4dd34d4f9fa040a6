package io.tallyhouse.bench.faults;

import java.io.IOException;
import java.time.Duration;

/** Lets a process run for only a tenth of the time, as a host that is overcommitted would. */
public final class Throttle implements AutoCloseable {
    /** The loop also ends when its parent does, and never leaves the process stopped. */
    private static final String SCRIPT = """
            trap 'kill -CONT $1; exit' TERM
            while kill -0 $PPID && kill -STOP $1; do sleep $2; kill -CONT $1; sleep $3; done
            """;

    private final Process loop;

    Throttle(ProcessHandle process, Duration period) throws IOException {
        double seconds = period.toMillis() / 1000.0;
        loop = new ProcessBuilder(
                        "sh",
                        "-c",
                        SCRIPT,
                        "throttle",
                        Long.toString(process.pid()),
                        Double.toString(0.9 * seconds),
                        Double.toString(0.1 * seconds))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    @Override
    public void close() {
        loop.destroy();
        loop.onExit().join();
    }
}
