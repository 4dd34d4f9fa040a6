package io.tallyhouse.tests.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.http.Json;
import io.tallyhouse.node.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;

/** One use of the command line, in this process. */
public record Run(int exitCode, String out, String err) {
    static Run of(List<String> arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitCode = Main.commandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(arguments.toArray(String[]::new));
        return new Run(exitCode, out.toString(), err.toString());
    }

    /** Splits at spaces, so an argument that may have one goes in {@code more}. */
    public static Run of(String words, Object... more) {
        return of(Stream.concat(Stream.of(words.split(" ")), Stream.of(more).map(Object::toString))
                .toList());
    }

    List<String> lines() {
        assertThat(exitCode).as(out + err).isZero();
        return out.lines().toList();
    }

    JsonNode json() {
        return Json.read(lines().getLast().getBytes(UTF_8));
    }

    public void failsWith(int code, String message) {
        assertThat(err).contains(message).doesNotContain("\tat ");
        assertThat(exitCode).isEqualTo(code);
    }
}
