package io.tallyhouse.cli;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.AbstractIterator;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** JSON values from a file, or from standard input if it is {@code -}. An error names its line. */
public final class JsonLines implements Closeable {
    private final Path file;
    private final JsonParser parser;

    public JsonLines(Path file) throws IOException {
        this.file = file;
        this.parser = RestJson.MAPPER
                .createParser(file.toString().equals("-") ? System.in : Files.newInputStream(file))
                .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
    }

    /** Can be iterated once. */
    public <T> Iterable<T> as(Function<JsonNode, T> convert) {
        return () -> new AbstractIterator<>() {
            @Override
            protected @Nullable T computeNext() {
                try {
                    return parser.nextToken() == null ? endOfData() : convert.apply(parser.readValueAsTree());
                } catch (JacksonException malformed) {
                    throw refusal(malformed.getOriginalMessage());
                } catch (IllegalArgumentException unfit) {
                    throw refusal(String.valueOf(unfit.getMessage()));
                } catch (IOException failed) {
                    throw new UncheckedIOException(failed);
                }
            }
        };
    }

    private RequestException refusal(String cause) {
        return Failure.INVALID.because(
                "%s, line %d: %s".formatted(file, parser.currentLocation().getLineNr(), cause));
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }
}
