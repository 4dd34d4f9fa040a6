package io.tallyhouse.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads the bodies of a client's messages. It believes no count or length further than the bytes go. */
public final class FrontendParser {
    private final ByteBuffer body;

    private FrontendParser(ByteBuffer body) {
        this.body = body;
    }

    public static FrontendMessage message(char type, byte[] body) {
        return whole(ByteBuffer.wrap(body), parser -> parser.ofType(type));
    }

    /** The names and values that follow the version in a startup message. */
    public static Map<String, String> startupParameters(ByteBuffer body) {
        return whole(body, parser -> {
            Map<String, String> parameters = new LinkedHashMap<>();
            for (String name = parser.string(); !name.isEmpty(); name = parser.string()) {
                parameters.put(name, parser.string());
            }
            return parameters;
        });
    }

    public static String password(byte[] body) {
        return whole(ByteBuffer.wrap(body), FrontendParser::string);
    }

    public static String text(ByteBuffer bytes) {
        try {
            return UTF_8.newDecoder().decode(bytes).toString();
        } catch (CharacterCodingException malformed) {
            throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.because("some text is not valid UTF-8");
        }
    }

    /** A length and so many bytes, or the length -1 for a null. */
    public static Optional<ByteString> value(ByteBuffer bytes) {
        int length = bytes.getInt();
        if (length < -1 || length > bytes.remaining()) {
            throw new BufferUnderflowException();
        }
        return length == -1 ? Optional.empty() : Optional.of(ByteString.copyFrom(bytes, length));
    }

    private static <T> T whole(ByteBuffer body, Function<FrontendParser, T> reader) {
        try {
            T read = reader.apply(new FrontendParser(body));
            if (body.hasRemaining()) {
                throw SqlState.PROTOCOL_VIOLATION.because("a message goes on after its last field");
            }
            return read;
        } catch (BufferUnderflowException cutShort) {
            throw SqlState.PROTOCOL_VIOLATION.because("a message ends before its last field");
        }
    }

    private FrontendMessage ofType(char type) {
        return switch (type) {
            case 'Q' -> new FrontendMessage.SimpleQuery(string());
            case 'P' -> new FrontendMessage.Parse(string(), string(), counted(body::getInt));
            case 'B' -> new FrontendMessage.Bind(string(), string(), formats(), counted(() -> value(body)), formats());
            case 'D' -> new FrontendMessage.Describe(isSecond(body.get(), 'S', 'P'), string());
            case 'E' -> new FrontendMessage.Execute(string(), body.getInt());
            case 'C' -> new FrontendMessage.Close(isSecond(body.get(), 'S', 'P'), string());
            case 'H' -> new FrontendMessage.Flush();
            case 'S' -> new FrontendMessage.Sync();
            default ->
                throw SqlState.FEATURE_NOT_SUPPORTED.because(
                        "messages of type %d are not supported".formatted((int) type));
        };
    }

    private FormatCodes formats() {
        return new FormatCodes(counted(() -> isSecond(body.getShort(), 0, 1)));
    }

    private static boolean isSecond(int code, int first, int second) {
        if (code != first && code != second) {
            throw SqlState.PROTOCOL_VIOLATION.because(
                    "a message has the code %d in place of %d or %d".formatted(code, first, second));
        }
        return code == second;
    }

    private <T> List<T> counted(Supplier<T> item) {
        return Stream.generate(item).limit(body.getChar()).toList();
    }

    private String string() {
        int start = body.position();
        int length = 0;
        while (body.get() != 0) {
            length++;
        }
        return text(body.slice(start, length));
    }
}
