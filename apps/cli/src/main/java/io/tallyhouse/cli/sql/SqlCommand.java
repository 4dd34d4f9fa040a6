package io.tallyhouse.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.TenantOptions;
import io.tallyhouse.cli.UnfinishedException;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Query;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "sql",
        description = {
            "Run SQL: the statements given, those on standard input, or at a terminal a shell.",
            "Ctrl-C cancels the statement that is running."
        },
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  tallyhouse sql 'SELECT name, count(*) FROM web.events GROUP BY 1' --tenant acme --dir /tmp/warehouse",
            "  tallyhouse sql --namespace web --format csv < funnel.sql > funnel.csv",
            "  tallyhouse sql --detach < model.sql"
        })
public final class SqlCommand extends ClientCommand {
    @Mixin
    TenantOptions options;

    @Mixin
    QueryOutput output;

    @Parameters(
            arity = "0..1",
            paramLabel = "SQL",
            description = "Statements, with semicolons between. The first to fail stops the rest.")
    @Nullable
    String sql;

    @Option(names = "--namespace", paramLabel = "N", description = "Where tables named without one are looked for.")
    String namespace = "";

    @Option(names = "--time-zone", paramLabel = "Z", description = "Such as Europe/Berlin. The default is UTC.")
    String timeZone = "UTC";

    @Option(
            names = "--parameter",
            paramLabel = "VALUE",
            description = "Text for the next ? or $1 of each statement. Repeat it for more.")
    List<String> parameters = new ArrayList<>();

    @Option(names = "--detach", description = "Submit one statement, print its id and return. See `tallyhouse query`.")
    boolean detach;

    @Override
    public Integer call() throws IOException, InterruptedException {
        options.asTenant(tenant -> {
            Queries queries = tenant.queries().in(namespace).inTimeZone(timeZone);
            AtomicReference<Queries> session = new AtomicReference<>(queries);
            try (Foreground foreground = new Foreground()) {
                Consumer<String> run = statement -> {
                    Queries before = requireNonNull(session.get());
                    Query query = foreground.submit(() -> before.submit(statement, parameters));
                    if (Queries.changesSettings(statement)) {
                        session.set(before.after(query));
                        output.countUnshown();
                    } else {
                        output.show(query, spec.commandLine());
                    }
                };
                if (sql == null && !detach && QueryOutput.atTerminal()) {
                    new SqlShell(tenant.name(), run, foreground::cancel).serve();
                } else if (detach) {
                    detach(queries, statements());
                } else {
                    runAll(statements(), run);
                }
            }
        });
        return 0;
    }

    private void runAll(List<String> statements, Consumer<String> run) {
        try {
            statements.forEach(run);
        } catch (RequestException | UncheckedIOException failed) {
            throw output.sawWrite()
                    ? UnfinishedException.after(
                            output.finished() + " of " + statements.size()
                                    + " statements finished, and their changes stay",
                            failed)
                    : failed;
        }
    }

    private void detach(Queries queries, List<String> statements) {
        if (statements.size() != 1) {
            throw Failure.INVALID.because("--detach takes one statement, not " + statements.size());
        }
        Query query = queries.submit(statements.getFirst(), parameters);
        UnfinishedException.guard("query " + query.id() + " was submitted", () -> print(query.status()));
    }

    private List<String> statements() throws IOException {
        String script = sql != null
                ? sql
                : UTF_8.newDecoder()
                        .decode(ByteBuffer.wrap(System.in.readAllBytes()))
                        .toString();
        return SqlScript.parse(script).statements();
    }
}
