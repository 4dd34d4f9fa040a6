package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.POST;

import com.google.common.net.MediaType;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.admission.Pass;
import io.tallyhouse.admission.Work;
import io.tallyhouse.catalog.KeyLifetimes;
import io.tallyhouse.catalog.home.Names.Kind;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.events.EventOptions;
import io.tallyhouse.model.events.EventPost;
import io.tallyhouse.model.events.EventSink;
import io.tallyhouse.model.events.Receipt;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Takes events for a table, and makes the table first if asked to. */
public record EventRoutes(Backend backend, EventSink sink, Duration keyLifetime) implements RouteSet {
    @Override
    public void addTo(Routes routes) {
        routes.tenant(POST, Routes.TABLE + "/events", this::post);
    }

    private Response post(Request request) {
        if (!request.header("Content-Encoding").orElse("gzip").matches("(?i)(x-)?gzip|identity")) {
            throw Failure.UNSUPPORTED.because("the only Content-Encoding for events is gzip");
        }
        Map<String, String> implied =
                request.header("Content-Type").map(EventRoutes::optionsOf).orElse(Map.of());
        EventOptions options =
                EventOptions.parse(name -> request.query(name).or(() -> Optional.ofNullable(implied.get(name))));
        EventPost post = new EventPost(
                UnsafeByteOperations.unsafeWrap(request.body()),
                options,
                request.requestKey(() -> options.fingerprint(request.body())));
        Receipt receipt = request.query("table-uuid").isPresent()
                ? backend.onPostedTable(request, table -> sink.append(table, post))
                : appendByName(request, post);
        return Response.json(
                Json.object().put("snapshot-id", receipt.snapshotId()).put("rows", receipt.rows()));
    }

    private Receipt appendByName(Request request, EventPost post) {
        try {
            return backend.onTable(request, table -> sink.append(table, post));
        } catch (RequestException refusal) {
            if (refusal.failure() != Failure.NO_SUCH_TABLE) {
                throw refusal;
            }
            if (!request.query("create").orElse("").equals("true")) {
                throw Failure.NO_SUCH_TABLE.because(refusal.getMessage() + "; create=true makes it from these events");
            }
        }
        // Whatever would refuse the post must do so before there is a table.
        post.key()
                .ifPresent(key ->
                        KeyLifetimes.requireRecent(key.getKey(), backend.clock().millis(), keyLifetime.toMillis()));
        create(request, sink.firstDefinition(request.tenant().id(), post, request.query("partition-by")));
        return backend.onTable(request, table -> sink.append(table, post));
    }

    /** It is DDL like any other, or posting would be a way round that limit. */
    private void create(Request request, DefinitionChange definition) {
        Pass pass = backend.admission().admit(request.tenant().id(), Work.DDL, 0);
        Futures.await(pass.turn());
        Pass.Outcome outcome = Pass.Outcome.FAILED;
        try {
            backend.home()
                    .names()
                    .create(request.tenant(), Kind.TABLE, request.tableName(), _ -> definition, Optional.empty());
            outcome = Pass.Outcome.DONE;
        } catch (RequestException refusal) {
            // Of several first posts one makes the table, and all append to it.
            if (refusal.failure() != Failure.ALREADY_EXISTS) {
                throw refusal;
            }
        } finally {
            pass.finish(outcome, 0);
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
        }
        return options;
    }
}
