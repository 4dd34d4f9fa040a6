package io.tallyhouse.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/** The catalog's routes as one caller sees them. It remembers the leader that replies name, and goes there first. */
public final class Rest {
    public static final String LEADER_HEADER = "Tallyhouse-Leader";

    private static final byte[] NO_BODY = {};

    /** A bearer token, and how long it lasts. */
    public record Token(String value, Duration life) {
        @Override
        public String toString() {
            return "Token";
        }
    }

    private final Nodes nodes;
    private final List<URI> urls;
    private final Renewing<Token> tokens;
    private final Duration work;
    private final BiConsumer<RequestException, Duration> watcher;
    private volatile @Nullable URI leader;

    private Rest(Nodes nodes, List<URI> urls, Renewing<Token> tokens, Duration work) {
        this(nodes, urls, tokens, work, (_, _) -> {});
    }

    private Rest(
            Nodes nodes,
            List<URI> urls,
            Renewing<Token> tokens,
            Duration work,
            BiConsumer<RequestException, Duration> watcher) {
        this.watcher = watcher;
        this.work = work;
        this.nodes = nodes;
        this.urls = urls;
        this.tokens = tokens;
    }

    public static Rest withToken(Nodes nodes, List<URI> urls, String token) {
        if (token.isEmpty() || !token.chars().allMatch(character -> character > ' ' && character < 127)) {
            throw Failure.INVALID.because("a token is one word of printable ASCII");
        }
        return new Rest(
                nodes, urls, new Renewing<>(() -> new Token(token, Duration.ofDays(365)), Token::life), Duration.ZERO);
    }

    public static Rest withTokens(Nodes nodes, List<URI> urls, Supplier<Token> tokens) {
        return new Rest(nodes, urls, new Renewing<>(tokens, Token::life), Duration.ZERO);
    }

    public static Rest withClientCredentials(Nodes nodes, List<URI> urls, String clientId, String clientSecret) {
        SignIns signIns =
                new SignIns(form -> fetchToken(nodes, urls, RESTUtil.encodeFormData(form)), clientId, clientSecret);
        return new Rest(nodes, urls, new Renewing<>(signIns, Token::life), Duration.ZERO);
    }

    /** The same caller with no leader in mind, for another table. */
    public Rest fork() {
        return allowing(work);
    }

    /** The same caller, for routes that take this long when all is well. */
    public Rest allowing(Duration longWork) {
        return new Rest(nodes, urls, tokens, longWork, watcher);
    }

    /** The watcher is given each refusal of a call, with the time since the first. It may throw, which ends the call. */
    public Rest watchedBy(BiConsumer<RequestException, Duration> refusals) {
        return new Rest(nodes, urls, tokens, work, refusals);
    }

    public Nodes nodes() {
        return nodes;
    }

    public String token() {
        return tokens.get().value();
    }

    public @Nullable URI leader() {
        return leader;
    }

    public JsonNode get(RoutePath route) {
        return send("GET", route, null, Resend.FREELY);
    }

    public JsonNode send(String method, RoutePath route, @Nullable Object body, Resend resend) {
        return send(method, route, body, resend, UUIDUtil.generateUuidV7());
    }

    public JsonNode send(String method, RoutePath route, @Nullable Object body, Resend resend, UUID key) {
        return send(method, route, body, resend, key.toString());
    }

    public JsonNode send(String method, RoutePath route, @Nullable Object body, Resend resend, String key) {
        return send(method, route, body, resend, key, false);
    }

    /** Posts a write that is mostly answered at once, if it is small. */
    public JsonNode write(RoutePath route, Object body, UUID key) {
        return send("POST", route, body, Resend.WITH_KEY, key.toString(), true);
    }

    private JsonNode send(
            String method, RoutePath route, @Nullable Object body, Resend resend, String key, boolean isWrite) {
        byte[] json = switch (body) {
            case null -> NO_BODY;
            case byte[] encoded -> encoded;
            default -> RestJson.write(body);
        };
        HttpRequest.Builder request = HttpRequest.newBuilder()
                .method(method, BodyPublishers.ofByteArray(json))
                .header("Content-Type", "application/json");
        if (resend == Resend.WITH_KEY) {
            request.header(RESTUtil.IDEMPOTENCY_KEY_HEADER, key);
        }
        return RestJson.read(send(request, route, resend, json.length, isWrite && json.length <= Exchange.BRIEF_BYTES)
                .body());
    }

    /** Sends JSON with a request key, to a route that may answer in this other form. */
    public HttpResponse<byte[]> postAccepting(String mediaType, RoutePath route, Object body) {
        byte[] json = RestJson.write(body);
        HttpRequest.Builder request = HttpRequest.newBuilder()
                .POST(BodyPublishers.ofByteArray(json))
                .header("Content-Type", "application/json")
                .header("Accept", mediaType + ", application/json")
                .header(
                        RESTUtil.IDEMPOTENCY_KEY_HEADER,
                        UUIDUtil.generateUuidV7().toString());
        return send(request, route, Resend.WITH_KEY, json.length);
    }

    /** For a request and a reply that are not JSON. */
    public byte[] post(RoutePath route, String mediaType, byte[] body, Resend resend) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder().POST(BodyPublishers.ofByteArray(body)).header("Content-Type", mediaType);
        return send(request, route, resend, body.length).body();
    }

    /** For a reply that is not JSON. */
    public byte[] getBytes(RoutePath route) {
        return send(HttpRequest.newBuilder(), route, Resend.FREELY, 0).body();
    }

    /** For a route that answers in several forms. */
    public byte[] get(RoutePath route, String mediaType) {
        HttpResponse<byte[]> reply =
                send(HttpRequest.newBuilder().header("Accept", mediaType), route, Resend.FREELY, 0);
        if (!reply.headers().allValues("Content-Type").contains(mediaType)) {
            throw Failure.UNSUPPORTED.because(reply.uri() + " did not answer with " + mediaType);
        }
        return reply.body();
    }

    /** The failure that an error's status and type stand for. */
    public static Failure failure(int status, String type) {
        return Arrays.stream(Failure.values())
                .filter(failure -> failure.httpStatus() == status)
                .min(Comparator.comparing(failure -> !failure.errorType().equals(type)))
                .orElse(status < 500 ? Failure.INVALID : Failure.UNKNOWN);
    }

    /** The first page is fetched now, and each later one when it is reached. */
    public Iterable<JsonNode> pages(RoutePath route) {
        JsonNode first = get(route.with("pageToken", ""));
        return () -> new AbstractIterator<>() {
            private @Nullable JsonNode page;

            @Override
            protected @Nullable JsonNode computeNext() {
                if (page == null) {
                    page = first;
                    return page;
                }
                String next = page.path("next-page-token").asText("");
                if (next.isEmpty()) {
                    return endOfData();
                }
                page = get(route.with("pageToken", next));
                return page;
            }
        };
    }

    /** The elements of one array field, over all pages. */
    public Stream<JsonNode> items(RoutePath route, String field) {
        return Streams.stream(Iterables.concat(Iterables.transform(pages(route), page -> page.required(field))));
    }

    private HttpResponse<byte[]> send(HttpRequest.Builder request, RoutePath route, Resend resend, int bodyBytes) {
        return send(request, route, resend, bodyBytes, false);
    }

    private HttpResponse<byte[]> send(
            HttpRequest.Builder request, RoutePath route, Resend resend, int bodyBytes, boolean brief) {
        Token token = tokens.get();
        try {
            return send(request, route, resend, bodyBytes, brief, token);
        } catch (RequestException refused) {
            if (refused.failure() != Failure.UNAUTHENTICATED) {
                throw refused;
            }
            tokens.discard(token);
            return send(request, route, resend, bodyBytes, brief, tokens.get());
        }
    }

    private HttpResponse<byte[]> send(
            HttpRequest.Builder request, RoutePath route, Resend resend, int bodyBytes, boolean brief, Token token) {
        request.setHeader("Authorization", "Bearer " + token.value());
        Supplier<Stopwatch> sinceRefused = Suppliers.memoize(Stopwatch::createStarted);
        HttpResponse<byte[]> reply = nodes.send(
                urls,
                new Exchange(
                        resend,
                        work.plus(Exchange.timeToMove(bodyBytes)),
                        brief,
                        leader,
                        node -> request.uri(URI.create(node + route.toString())).build(),
                        refused -> {
                            RequestException refusal = refusal(refused);
                            watcher.accept(refusal, sinceRefused.get().elapsed());
                            return refusal;
                        }));
        reply.headers().firstValue(LEADER_HEADER).ifPresent(url -> leader = URI.create(url));
        return reply;
    }

    private static Token fetchToken(Nodes nodes, List<URI> urls, String form) {
        Exchange exchange = new Exchange(
                Resend.FREELY,
                Duration.ZERO,
                false,
                null,
                node -> HttpRequest.newBuilder(node.resolve("/v1/oauth/tokens"))
                        .header("Content-Type", "application/x-www-form-urlencoded")
                        .POST(BodyPublishers.ofString(form, UTF_8))
                        .build(),
                Rest::refusal);
        JsonNode reply = RestJson.read(nodes.send(urls, exchange).body());
        return new Token(
                reply.required("access_token").asText(),
                Duration.ofSeconds(reply.required("expires_in").asLong()));
    }

    private static RequestException refusal(HttpResponse<byte[]> reply) {
        JsonNode body;
        try {
            body = RestJson.read(reply.body());
        } catch (UncheckedIOException fromAProxy) {
            body = MissingNode.getInstance();
        }
        int status = reply.statusCode();
        String type = body.at("/error/type").asText();
        String oauthMessage = body.path("error_description").asText(reply.uri() + " answered " + status);
        return failure(status, type).because(body.at("/error/message").asText(oauthMessage));
    }
}
