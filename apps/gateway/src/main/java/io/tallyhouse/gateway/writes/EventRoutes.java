package io.tallyhouse.gateway.writes;

import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.net.MediaType;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.events.EventOptions;
import io.tallyhouse.model.events.EventPost;
import io.tallyhouse.model.events.EventSink;
import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.model.upgrade.Change;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Takes events for a table, and makes the table first if asked to. */
public record EventRoutes(Backend backend, EventSink sink, Duration keyLifetime) implements RouteSet {
    @Override
    public void addTo(Routes routes) {
        routes.tenant(POST, Routes.TABLE + "/events", this::post)
                .taking(EventOptions.NAMES)
                .taking("create", "partition-by");
    }

    private Response post(Request request) {
        if (!request.header("Content-Encoding").orElse("gzip").matches("(?i)(x-)?gzip|identity")) {
            throw Failure.UNSUPPORTED.because("the only Content-Encoding for events is gzip");
        }
        Map<String, String> implied =
                request.header("Content-Type").map(EventRoutes::optionsOf).orElse(Map.of());
        EventOptions options =
                EventOptions.parse(name -> request.query(name).or(() -> Optional.ofNullable(implied.get(name))));
        if (options.thousands().isPresent() || !options.units().isEmpty()) {
            // The sender's next post may reach release 0.5.0, which ignores them and reads 1.250 as a fraction.
            backend.require(Change.FORMATTED_NUMBERS);
        }
        if (!options.dedupes()) {
            backend.require(Change.POSTS_WITHOUT_DEDUPE);
        }
        EventPost post = new EventPost(
                UnsafeByteOperations.unsafeWrap(request.body()),
                options,
                request.requestKey(() -> options.fingerprint(request.body())));
        boolean creates = request.queryFlag("create", false);
        Receipt receipt;
        if (request.query("table-uuid").isPresent()) {
            receipt = append(request, post);
        } else if (creates) {
            receipt = new CreatingPost(backend, sink, keyLifetime, request, post).land();
        } else {
            receipt = appendByName(request, post);
        }
        ObjectNode reply = Json.object();
        receipt.fields(options.skipsBadEvents()).forEach(reply::putPOJO);
        return Response.json(reply);
    }

    private Receipt append(Request request, EventPost post) {
        return backend.onPostedTable(
                request,
                post.key(),
                post.key().map(key -> BindingKeys.of(request, key, "append")),
                table -> sink.append(table.by(request.client().credential()), post));
    }

    private Receipt appendByName(Request request, EventPost post) {
        try {
            return append(request, post);
        } catch (RequestException refusal) {
            throw refusal.failure() == Failure.NO_SUCH_TABLE
                    ? Failure.NO_SUCH_TABLE.because(refusal.getMessage() + "; create=true makes it from these events")
                    : refusal;
        }
    }

    private static Map<String, String> optionsOf(String contentType) {
        MediaType type = Request.validated("Content-Type", () -> MediaType.parse(contentType));
        Map<String, String> options = new HashMap<>();
        type.parameters().get("charset").forEach(charset -> options.put("charset", charset));
        if (type.subtype().contains("json")) {
            options.put("format", "json");
        } else if (type.subtype().equals("csv")) {
            options.put("format", "csv");
        } else if (type.subtype().equals("tab-separated-values")) {
            options.putAll(Map.of("format", "csv", "delimiter", "tab"));
        }
        return options;
    }
}
