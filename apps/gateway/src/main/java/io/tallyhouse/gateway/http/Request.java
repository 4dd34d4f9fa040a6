package io.tallyhouse.gateway.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.netty.handler.codec.http.HttpHeaders;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.iceberg.compat.JavaLibrary;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableName;
import java.io.UncheckedIOException;
import java.time.DateTimeException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.iceberg.exceptions.ValidationException;
import org.jspecify.annotations.Nullable;

/** One request, whole and authenticated. Every accessor refuses bad input with a message that names it. */
public final class Request {
    private static final int MAX_KEY_CHARS = 128;
    private static final Pattern UUID_FORM = Pattern.compile("[0-9a-fA-F-]{36}");

    private final @Nullable Client client;
    private final Map<String, String> encodedPath;
    private final Map<String, String> query;
    private final HttpHeaders headers;
    private final byte[] body;
    private final BooleanSupplier stopping;

    Request(
            @Nullable Client client,
            Map<String, String> encodedPath,
            Map<String, String> query,
            HttpHeaders headers,
            byte[] body,
            BooleanSupplier stopping) {
        this.client = client;
        this.encodedPath = encodedPath;
        this.query = query;
        this.headers = headers;
        this.body = body;
        this.stopping = stopping;
    }

    /** Runs one of Iceberg's parsers or builders on a caller's input, and turns its complaint into a refusal. */
    public static <T> T validated(String what, Supplier<T> parser) {
        try {
            return parser.get();
        } catch (IllegalArgumentException
                | IllegalStateException
                | NullPointerException
                | ClassCastException
                | ArithmeticException
                | IndexOutOfBoundsException
                | UnsupportedOperationException
                | UncheckedIOException
                | DateTimeException
                | ValidationException complaint) {
            throw Failure.INVALID.because("invalid " + what + ": " + complaint.getMessage(), complaint);
        }
    }

    /** Splits a decoded namespace at the unit separator, as Iceberg's protocol joins it. */
    public static List<String> levels(String namespace) {
        return Splitter.on('\u001f').splitToList(namespace);
    }

    /** From the token alone. Only a tenant's route has one. */
    public Client client() {
        return requireNonNull(client);
    }

    /** On a route that needs a token: whether that is the operator's, or one with the role admin. */
    public boolean isFromAdmin() {
        return client == null || client.role().includes(TenantRole.ADMIN);
    }

    public TenantAccount tenant() {
        return client().tenant();
    }

    public String path(String parameter) {
        return UrlEncoding.decode(
                JavaLibrary.withoutPlusSigns(requireNonNull(encodedPath.get(parameter), parameter), this::header));
    }

    public List<String> namespace() {
        return levels(path("namespace"));
    }

    /** The table or view that the path names. */
    public TableName tableName() {
        return TableName.newBuilder()
                .addAllNamespace(namespace())
                .setName(path(encodedPath.containsKey("view") ? "view" : "table"))
                .build();
    }

    public Optional<String> query(String parameter) {
        return Optional.ofNullable(query.get(parameter));
    }

    public boolean queryFlag(String parameter, boolean unlessGiven) {
        String text = query.get(parameter);
        if (text != null && !text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
            throw Failure.INVALID.because(parameter + " must be true or false");
        }
        return text == null ? unlessGiven : Boolean.parseBoolean(text);
    }

    /** A whole number, zero or above. */
    public OptionalLong queryNumber(String parameter) {
        String text = query.get(parameter);
        if (text == null) {
            return OptionalLong.empty();
        }
        Long number = Longs.tryParse(text);
        if (number == null || number < 0) {
            throw Failure.INVALID.because(parameter + " must be a whole number, zero or above");
        }
        return OptionalLong.of(number);
    }

    public Optional<String> header(String name) {
        return Optional.ofNullable(headers.get(name));
    }

    /** A handler that is only waiting for news should then answer with what it has. */
    public boolean isNodeStopping() {
        return stopping.getAsBoolean();
    }

    public byte[] body() {
        return body;
    }

    /** Parses the body, which must be a JSON object. An empty body counts as an empty object. */
    public ObjectNode json() {
        if (body.length == 0) {
            return Json.object();
        }
        if (Json.parse(body, "the body") instanceof ObjectNode object) {
            return object;
        }
        throw notAnObject();
    }

    /** As {@link #json}, for a body that is mostly long lists. */
    public FlatJson flatJson() {
        FlatJson json = FlatJson.parse(body.length == 0 ? new byte[] {'{', '}'} : body, "the body");
        if (!json.is(FlatJson.ROOT, FlatJson.Kind.OBJECT)) {
            throw notAnObject();
        }
        return json;
    }

    private static RequestException notAnObject() {
        return Failure.INVALID.because("the body must be a JSON object");
    }

    /** The {@code Idempotency-Key}. Its fingerprint leaves out the URL, which changes when a table is renamed. */
    public Optional<RequestKey> requestKey() {
        return requestKey(() -> Hashing.farmHashFingerprint64().hashBytes(body).asLong());
    }

    /** For a route whose resends may differ in their bytes. */
    public Optional<RequestKey> requestKey(LongSupplier fingerprint) {
        return header("Idempotency-Key").map(key -> {
            if (key.isEmpty() || key.length() > MAX_KEY_CHARS) {
                throw Failure.INVALID.because("an Idempotency-Key has 1 to " + MAX_KEY_CHARS + " characters");
            }
            String lowerCase = key.toLowerCase(Locale.ROOT);
            return RequestKey.newBuilder()
                    .setKey(lowerCase.equals(key) || UUID_FORM.matcher(key).matches() ? lowerCase : key)
                    .setFingerprint(fingerprint.getAsLong())
                    .build();
        });
    }
}
