package io.tallyhouse.ingest.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.events.EventOptions;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;

/** Streams the events of a text. Whatever is wrong with the text is a {@link RequestException} that says where. */
public final class EventReader implements AutoCloseable {
    /** How far to look for the start of the first event, and for the end of a CSV header. */
    private static final int HEAD_CHARS = 1 << 20;

    private static final int PREAMBLE_CHARS = 4096;
    private static final Pattern ONE_WORD = Pattern.compile("(?U)\"?\\w++(?:[.-]\\w++)*+\"?");
    /** It names options of the parser, which a sender cannot set. */
    private static final Pattern PARSER_ADVICE =
            Pattern.compile(": enable `.*| \\(not recognized as one since .*| \\(or 'NaN'[^)]*\\)");

    /** One format's parser. */
    interface Syntax extends Closeable {
        @Nullable
        Event next() throws IOException;

        long line();
    }

    private final Syntax syntax;
    private final boolean skipsBadEvents;

    /** @param maxBytes the most text that it may hold, once it is unzipped */
    public EventReader(InputStream bytes, EventOptions options, long maxBytes) {
        skipsBadEvents = options.skipsBadEvents();
        try {
            BufferedReader text = new BufferedReader(decoded(limited(unzipped(bytes), maxBytes), options.charset()));
            for (int line = 0; line < options.skippedLines(); line++) {
                skipLine(text);
            }
            TextHead head = new TextHead(text);
            boolean isJson = !options.eventsPath().isEmpty() || isJson(head, options);
            Optional<Character> delimiter = isJson ? Optional.empty() : delimiter(head, options);
            // Empty lines in place of the skipped ones keep the others' numbers.
            Reader numbered = head.wholeAfter("\n".repeat(options.skippedLines()));
            syntax = isJson ? new JsonEvents(numbered, options) : new CsvSyntax(numbered, delimiter, options);
        } catch (IOException problem) {
            throw unreadable(1, problem);
        }
    }

    /** Null after the last one. */
    public @Nullable Event next() {
        try {
            Event event = syntax.next();
            if (event != null && event.problem() != null && !skipsBadEvents) {
                throw Failure.INVALID.because(event.problem());
            }
            return event;
        } catch (IOException problem) {
            throw unreadable(syntax.line(), problem);
        }
    }

    /** Present if the text is CSV. */
    public Optional<Character> delimiter() {
        return syntax instanceof CsvSyntax csv ? Optional.of(csv.delimiter()) : Optional.empty();
    }

    @Override
    public void close() {
        try {
            syntax.close();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** The JDK's own reader would take a damaged second member for the end of the text. */
    private static InputStream unzipped(InputStream bytes) throws IOException {
        InputStream in = new BufferedInputStream(bytes);
        in.mark(2);
        byte[] magic = in.readNBytes(2);
        in.reset();
        return GzipCompressorInputStream.matches(magic, magic.length)
                ? GzipCompressorInputStream.builder()
                        .setInputStream(in)
                        .setDecompressConcatenated(true)
                        .get()
                : in;
    }

    private static InputStream limited(InputStream in, long maxBytes) throws IOException {
        return BoundedInputStream.builder()
                .setInputStream(in)
                .setMaxCount(maxBytes + 1)
                .setOnMaxCount((_, _) -> {
                    throw Failure.TOO_LARGE.because(
                            "unzipped, the events are over %d MiB; send fewer at once".formatted(maxBytes >> 20));
                })
                .get();
    }

    /** A decoder of its own reports bad bytes, which a reader would replace. */
    private static Reader decoded(InputStream bytes, Charset otherwise) throws IOException {
        BOMInputStream in = BOMInputStream.builder()
                .setInputStream(bytes)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        Charset charset = in.hasBOM() ? Charset.forName(in.getBOMCharsetName()) : otherwise;
        return charset.equals(UTF_8) ? HalfCharacters.utf8Reader(in) : new InputStreamReader(in, charset.newDecoder());
    }

    /** Unlike {@code readLine}, it holds none of the line. */
    private static void skipLine(BufferedReader text) throws IOException {
        int next = text.read();
        while (next >= 0 && next != '\n' && next != '\r') {
            next = text.read();
        }
        text.mark(1);
        if (next == '\r' && text.read() != '\n') {
            text.reset();
        }
    }

    private static boolean isJson(TextHead text, EventOptions options) throws IOException {
        if (options.format() != EventOptions.Format.AUTO) {
            return options.format() == EventOptions.Format.JSON;
        }
        int first = text.charAt(0);
        for (int read = 1; read < HEAD_CHARS && Character.isWhitespace(first); read++) {
            first = text.charAt(read);
        }
        return first == '{' || first == '[' || (options.delimiter().isEmpty() && hasLinesOfJson(text, options));
    }

    /** A log may start with other text. Below a single word, though, such lines may be the cells of one column. */
    private static boolean hasLinesOfJson(TextHead text, EventOptions options) throws IOException {
        List<String> lines = text.linesStartingWithin(PREAMBLE_CHARS, HEAD_CHARS);
        long objects = lines.stream().filter(EventReader::isObject).count();
        if (objects == 0 || ONE_WORD.matcher(lines.getFirst()).matches()) {
            return false;
        }
        boolean isMostlyJson = 2 * objects >= lines.size();
        if (!isMostlyJson
                && options.skipsBadEvents()
                && EventOptions.DELIMITERS.values().stream()
                        .allMatch(mark -> lines.getFirst().indexOf(mark) < 0)) {
            throw Failure.INVALID.because(
                    "the text could be JSON among other lines, or one column with JSON in some cells; set format to json or csv");
        }
        return isMostlyJson;
    }

    private static boolean isObject(String line) {
        try {
            return line.startsWith("{") && line.endsWith("}") && line.contains("\"") && JsonSyntax.parse(line) != null;
        } catch (IllegalArgumentException other) {
            return false;
        }
    }

    /** The one that the header uses outside quotes, if it uses any. */
    private static Optional<Character> delimiter(TextHead text, EventOptions options) throws IOException {
        if (options.delimiter().isPresent()) {
            return options.delimiter();
        }
        Set<Character> seen = new HashSet<>();
        boolean quoted = false;
        boolean begun = false;
        for (int read = 0, next; read < HEAD_CHARS && (next = text.charAt(read)) >= 0; read++) {
            if (begun && !quoted && (next == '\n' || next == '\r')) {
                break;
            }
            quoted ^= next == '"' && options.quoted().orElse(true);
            begun |= !Character.isWhitespace(next);
            if (begun && !quoted && EventOptions.DELIMITERS.containsValue((char) next)) {
                seen.add((char) next);
            }
        }
        if (seen.size() > 1) {
            throw Failure.INVALID.because(
                    "the header has several possible delimiters; set delimiter to comma, semicolon, tab or pipe");
        }
        return seen.stream().findAny();
    }

    static String describe(JsonProcessingException bad) {
        return PARSER_ADVICE.matcher(bad.getOriginalMessage()).replaceFirst("");
    }

    private static RequestException unreadable(long line, IOException problem) {
        return Failure.INVALID.because(
                switch (problem) {
                    case CharacterCodingException _ ->
                        "line %d or a later one has bytes that are not text in the charset, UTF-8 unless you set another, such as charset=windows-1252"
                                .formatted(line);
                    case JsonProcessingException bad -> "line %d: %s".formatted(line, describe(bad));
                    default ->
                        "the events are cut short or damaged near line %d: %s"
                                .formatted(line, Objects.requireNonNullElse(problem.getMessage(), "unexpected end"));
                },
                problem);
    }
}
