package io.tallyhouse.tests.random.subject;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.model.Failure;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.catalog.TableIdentifier;

/** Stock PyIceberg in a child process, which answers a line of JSON with another. */
public final class PyIcebergProcess implements AutoCloseable {
    private static final Path ROOT = Path.of("../..").toAbsolutePath();

    private final ProcessBuilder child;
    private Process process;

    /** @param python from {@link #install} */
    public PyIcebergProcess(Path python, URI url, TenantCredentials tenant) throws IOException {
        child = new ProcessBuilder(
                        python.toString(),
                        ROOT.resolve("testing/tests/python/pyiceberg_child.py").toString())
                .redirectErrorStream(true);
        child.environment()
                .putAll(Map.of(
                        "AWS_EC2_METADATA_DISABLED",
                        "true",
                        "PYICEBERG_CATALOG__TALLYHOUSE__URI",
                        url.toString(),
                        "PYICEBERG_CATALOG__TALLYHOUSE__CREDENTIAL",
                        tenant.clientId() + ":" + tenant.clientSecret()));
        process = child.start();
    }

    /** Returns the interpreter of the Python tests, whose environment is made on first use. */
    public static Path install() throws IOException, InterruptedException {
        Process script = new ProcessBuilder(
                        ROOT.resolve("scripts/python-environment").toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String environment = new String(script.getInputStream().readAllBytes(), UTF_8).strip();
        checkState(script.waitFor() == 0, "the Python environment could not be made");
        return Path.of(environment, "bin", "python");
    }

    /** Calls a function of the child's. Where the server answered it with 400, so does this. */
    public JsonNode call(String function, TableIdentifier table, JsonNode argument) {
        try {
            BufferedWriter requests = process.outputWriter(UTF_8);
            requests.write(RestJson.MAPPER.writeValueAsString(List.of(function, table.toString(), argument)) + "\n");
            requests.flush();
            JsonNode reply = reply();
            if (reply.has("error")) {
                String error = reply.get("error").asText();
                throw error.startsWith("BadRequestError")
                        ? Failure.INVALID.because(error)
                        : new IllegalStateException(error);
            }
            return reply.required("result");
        } catch (IOException broken) {
            throw new UncheckedIOException(broken);
        }
    }

    /** If the process dies instead, its last words are the failure, and another takes its place. */
    private JsonNode reply() throws IOException {
        StringBuilder lastWords = new StringBuilder();
        BufferedReader output = process.inputReader(UTF_8);
        for (String line = output.readLine(); line != null; line = output.readLine()) {
            if (line.startsWith("{")) {
                return RestJson.MAPPER.readTree(line);
            }
            lastWords.append(line).append(' ');
        }
        process = child.start();
        throw new IllegalStateException("PyIceberg died: " + lastWords);
    }

    @Override
    public void close() {
        process.destroy();
    }
}
