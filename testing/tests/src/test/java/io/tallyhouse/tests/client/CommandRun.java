package io.tallyhouse.tests.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.cli.Main;
import io.tallyhouse.client.http.RestJson;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;

/** One use of the command line, in this process. */
public record CommandRun(int exitCode, String out, String err) {
    static CommandRun of(List<String> arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitCode = Main.commandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(arguments.toArray(String[]::new));
        return new CommandRun(exitCode, out.toString(), err.toString());
    }

    /** Splits at spaces, so an argument that may have one goes in {@code more}. */
    public static CommandRun of(String words, Object... more) {
        return of(Stream.concat(Stream.of(words.split(" ")), Stream.of(more).map(Object::toString))
                .toList());
    }

    public List<String> lines() {
        assertThat(exitCode).as(out + err).isZero();
        return out.lines().toList();
    }

    public JsonNode json() {
        return RestJson.read(lines().getLast().getBytes(UTF_8));
    }

    public void failsWith(int code, String message) {
        assertThat(err).contains(message).doesNotContain("\tat ");
        assertThat(exitCode).isEqualTo(code);
    }
}
