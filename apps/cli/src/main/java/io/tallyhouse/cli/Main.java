package io.tallyhouse.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.upgrade.Release;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.List;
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
        versionProvider = Main.Version.class,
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

    @Option(names = "--version", versionHelp = true, description = "Show the release, and its highest level.")
    boolean version;

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {
                "tallyhouse %s, level %d".formatted(Release.THIS.version(), Release.THIS.highestLevel())
            };
        }
    }

    private Main() {}

    public static void main(String[] arguments) {
        for (String argument : arguments) {
            // The JVM has put this in place of the bytes that it could not decode.
            if (argument.indexOf('\uFFFD') >= 0) {
                System.err.printf(
                        "tallyhouse: an argument is not text in the locale's encoding, %s, or holds U+FFFD: %s%n",
                        System.getProperty("native.encoding"), argument);
                System.exit(CommandLine.ExitCode.USAGE);
            }
        }
        // System.out hides its errors from a writer, and replaces the characters that the locale lacks.
        PrintWriter out = new PrintWriter(new FileOutputStream(FileDescriptor.out), true, UTF_8);
        int exitCode = commandLine(arguments.length == 0 ? "" : arguments[0])
                .setOut(out)
                .execute(arguments);
        if (out.checkError() && exitCode == 0) {
            System.err.println("tallyhouse: cannot write to standard output");
            exitCode = CommandLine.ExitCode.SOFTWARE;
        }
        System.exit(exitCode);
    }

    public static CommandLine commandLine() {
        return commandLine("");
    }

    /** Building every subcommand takes longer than most take to run, so all are built only if none is named. */
    private static CommandLine commandLine(String named) {
        CommandLine commands = new CommandLine(new Main());
        List<ServiceLoader.Provider<Subcommand>> all =
                ServiceLoader.load(Subcommand.class).stream().toList();
        List<ServiceLoader.Provider<Subcommand>> wanted = all.stream()
                .filter(each -> each.type().getAnnotation(Command.class).name().equals(named))
                .toList();
        boolean isKnown = !wanted.isEmpty() || commands.getSubcommands().containsKey(named);
        (isKnown ? wanted : all).forEach(each -> commands.addSubcommand(each.get()));
        return commands.setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler(Main::explain);
    }

    /** A user's mistake gets one line. Anything else is a bug, and keeps its stack trace. */
    private static int explain(Exception problem, CommandLine command, ParseResult parsed) throws Exception {
        String message = switch (problem instanceof UncheckedIOException unchecked ? unchecked.getCause() : problem) {
            // Its message is often the bare path.
            case FileSystemException file -> file.getClass().getSimpleName() + ": " + file.getMessage();
            case IOException _, IllegalArgumentException _, RequestException _, UnfinishedException _ ->
                problem.getMessage();
            case null, default -> throw problem;
        };
        command.getErr().println("tallyhouse: " + (message == null ? problem : message));
        return ExitCodes.of(problem);
    }
}
