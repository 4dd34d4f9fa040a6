package io.tallyhouse.node;

import io.tallyhouse.model.RequestException;
import io.tallyhouse.node.client.ExitCodes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The command line. */
@Command(
        name = "tallyhouse",
        description = "A multi-tenant lakehouse warehouse with a sharded, replicated catalog.",
        subcommands = {UpCommand.class, DownCommand.class, NodeCommand.class},
        footerHeading = "%nExamples:%n",
        footer = {"  tallyhouse demo", "  tallyhouse up --dir /tmp/warehouse", "  tallyhouse up --help"})
public final class Main {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    private Main() {}

    public static void main(String[] arguments) {
        System.exit(commandLine().execute(arguments));
    }

    public static CommandLine commandLine() {
        CommandLine commands = new CommandLine(new Main());
        ServiceLoader.load(Subcommand.class).forEach(commands::addSubcommand);
        return commands.setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler(Main::explain);
    }

    /** A user's mistake gets one line. Anything else is a bug, and keeps its stack trace. */
    private static int explain(Exception problem, CommandLine command, ParseResult parsed) throws Exception {
        String message = switch (problem instanceof UncheckedIOException unchecked ? unchecked.getCause() : problem) {
            // Its message is often the bare path.
            case FileSystemException file -> file.getClass().getSimpleName() + ": " + file.getMessage();
            case IOException _, IllegalArgumentException _, RequestException _ -> problem.getMessage();
            case null, default -> throw problem;
        };
        command.getErr().println("tallyhouse: " + (message == null ? problem : message));
        return ExitCodes.of(problem);
    }
}
