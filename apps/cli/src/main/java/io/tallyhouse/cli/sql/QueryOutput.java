package io.tallyhouse.cli.sql;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.QueryStatus;
import io.tallyhouse.model.RequestException;
import java.io.Console;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Follows a query to its end. Only rows go to standard output. */
final class QueryOutput {
    private static final Duration REFRESH = Duration.ofMillis(500);
    private static final int LOGGED_EVERY_SECONDS = 10;
    private static final String CLEAR_LINE = "\r\033[K";

    @Option(
            names = "--format",
            paramLabel = "F",
            converter = RowFormat.Named.class,
            description = {
                "table (the default), json (an object a line), csv, or raw-csv.",
                "csv puts an apostrophe before text that a spreadsheet would run as a formula; raw-csv changes nothing."
            })
    RowFormat format = RowFormat.TABLE;

    @Option(names = "--quiet", description = "Show no progress or summary.")
    boolean quiet;

    private long loggedSeconds;
    private int finished;
    private boolean sawWrite;

    /** How many of the statements that were shown succeeded, whether or not their rows could be printed. */
    int finished() {
        return finished;
    }

    /** For a statement that succeeded and has nothing to print. */
    void countUnshown() {
        finished++;
    }

    /** Whether any statement that was shown changed something. */
    boolean sawWrite() {
        return sawWrite;
    }

    static boolean atTerminal() {
        return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    }

    void show(Query query, CommandLine command) {
        PrintWriter notes = quiet ? new PrintWriter(Writer.nullWriter()) : command.getErr();
        boolean terminal = atTerminal();
        Stopwatch waited = Stopwatch.createStarted();
        loggedSeconds = 0;
        QueryStatus.Result result;
        try {
            result = query.await(
                    REFRESH, status -> progress(status, waited.elapsed().toSeconds(), terminal, notes));
        } catch (RequestException failed) {
            // An error may quote a row.
            throw failed.failure().because(RowFormat.printable(failed.getMessage(), "\n"), failed);
        } finally {
            notes.print(terminal ? CLEAR_LINE : "");
            notes.flush();
        }
        Long changed = result.rowsChanged();
        finished++;
        sawWrite |= changed != null;
        if (result.pages() > 0 && (changed == null || format != RowFormat.TABLE)) {
            format.print(query.rows(), command.getOut());
        }
        QueryStatus ended = query.status();
        notes.printf(
                Locale.ROOT,
                "%,d %s in %.2f s%n",
                changed == null ? result.rows() : changed,
                changed == null ? "row(s)" : "row(s) changed",
                (requireNonNull(ended.endedAtMs()) - ended.submittedAtMs()) / 1000.0);
    }

    private void progress(QueryStatus status, long seconds, boolean terminal, PrintWriter notes) {
        String line = "%s %s, %d%%, %d s%s"
                .formatted(
                        status.queryId(),
                        status.state(),
                        (int) (100 * status.progress()),
                        seconds,
                        status.attempts() > 1 ? ", attempt " + status.attempts() : "");
        if (terminal) {
            notes.print(CLEAR_LINE + line);
        } else if (seconds > 0 && (loggedSeconds == 0 || seconds >= loggedSeconds + LOGGED_EVERY_SECONDS)) {
            notes.println(line);
            loggedSeconds = seconds;
        }
        notes.flush();
    }
}
