package io.tallyhouse.cli.sql;

import io.tallyhouse.model.RequestException;
import java.io.IOException;
import java.util.function.Consumer;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** Reads statements at a terminal. Its history stays in memory, since statements quote people's data. */
record SqlShell(String tenant, Consumer<String> run, Runnable cancel) {
    void serve() throws IOException {
        try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
            LineReader reader = LineReaderBuilder.builder()
                    .terminal(terminal)
                    .parser(SqlShell::requireSemicolon)
                    .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
                    .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P > ")
                    .build();
            Thread shell = Thread.currentThread();
            terminal.handle(Terminal.Signal.INT, _ -> {
                cancel.run();
                shell.interrupt();
            });
            terminal.writer().println("End a statement with ';'. Ctrl-C cancels one, and Ctrl-D leaves.");
            while (step(reader)) {
                var _ = Thread.interrupted();
            }
        }
    }

    private boolean step(LineReader reader) {
        try {
            SqlScript.parse(reader.readLine(tenant + "> ")).statements().forEach(run);
        } catch (EndOfFileException _) {
            return false;
        } catch (UserInterruptException _) {
            return true;
        } catch (RequestException failed) {
            if (!Thread.interrupted()) {
                reader.getTerminal().writer().println("error: " + failed.getMessage());
            }
        }
        return true;
    }

    private static ParsedLine requireSemicolon(String line, int cursor, org.jline.reader.Parser.ParseContext context) {
        if (context == org.jline.reader.Parser.ParseContext.ACCEPT_LINE
                && !SqlScript.parse(line).terminated()) {
            throw new EOFError(-1, -1, "a statement ends with a semicolon");
        }
        return new DefaultParser().escapeChars(null).parse(line, cursor, org.jline.reader.Parser.ParseContext.COMPLETE);
    }
}
