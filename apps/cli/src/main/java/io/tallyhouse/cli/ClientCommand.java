package io.tallyhouse.cli;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.tallyhouse.client.http.RestJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.Map;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that prints its results as JSON, one value a line. */
public abstract class ClientCommand implements Subcommand {
    public static final String EXAMPLES = "%nExamples:%n";
    public static final String TABLE = "NAMESPACE.TABLE";

    @Spec
    public CommandSpec spec;

    /** A command that only groups others does nothing by itself. */
    @Override
    public Integer call() throws IOException, InterruptedException {
        throw new ParameterException(spec.commandLine(), "Missing a subcommand");
    }

    public final void print(Object value) {
        try {
            printLine(RestJson.MAPPER
                    .writer()
                    .with(JsonWriteFeature.ESCAPE_NON_ASCII)
                    .writeValueAsString(value));
        } catch (IOException failed) {
            throw new UncheckedIOException(failed.getMessage(), failed);
        }
    }

    /** Fails once nobody reads the output, so that {@code read | head} does not go through a whole table. */
    public final void printLine(String line) {
        PrintWriter out = spec.commandLine().getOut();
        out.println(line);
        if (out.checkError()) {
            IOException failed = new IOException("cannot write to standard output");
            throw new UncheckedIOException(failed.getMessage(), failed);
        }
    }

    public final void printSnapshotId(long snapshotId) {
        UnfinishedException.guard("the change was made", () -> print(Map.of("snapshot-id", snapshotId)));
    }
}
