package io.tallyhouse.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.model.events.RejectedEvent;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import org.apache.iceberg.util.UUIDUtil;

/** Posts events to one table, as JSON Lines, a JSON array or CSV, gzipped or not. The server writes the Parquet. */
public final class Events {
    /** A post waits for its batch, which is no reason to try another node. */
    private static final Duration BATCH_TIME = Duration.ofSeconds(3);

    private static final Map<String, String> OTHER_MARK = Map.of("point", "comma", "comma", "point");

    private final Rest rest;
    private final RoutePath route;
    private final Map<String, String> options;

    Events(Rest rest, RoutePath table) {
        this(rest.allowing(BATCH_TIME), table.to("events"), Map.of("format", "auto"));
    }

    private Events(Rest rest, RoutePath route, Map<String, String> options) {
        this.rest = rest;
        this.route = route;
        this.options = options;
    }

    /** With one of the route's options, such as {@code create} or {@code timezone}. */
    public Events with(String option, String value) {
        Map<String, String> more = new HashMap<>(options);
        more.put(option, value);
        if (option.equals("thousands") && OTHER_MARK.containsKey(value)) {
            // Release 0.5.0 ignores thousands. Told the decimal mark, it refuses 1.250 and does not take it for a
            // fraction.
            more.putIfAbsent("decimal-mark", OTHER_MARK.get(value));
        }
        return new Events(rest, route, more);
    }

    public Receipt post(String events) {
        return post(events.getBytes(UTF_8), UUIDUtil.generateUuidV7());
    }

    /** Returns once all are committed. After {@code UNKNOWN}, call again with the same bytes and key. */
    public Receipt post(byte[] events, UUID key) {
        RoutePath full = route;
        for (Map.Entry<String, String> option : options.entrySet()) {
            full = full.with(option.getKey(), option.getValue());
        }
        JsonNode reply = rest.send("POST", full, events, Resend.WITH_KEY, key);
        return new Receipt(
                reply.required("snapshot-id").asLong(),
                reply.required("rows").asLong(),
                reply.path("truncated-times").asLong(),
                reply.path("replaced-texts").asLong(),
                reply.path("rejected")
                        .valueStream()
                        .map(event -> new RejectedEvent(
                                event.required("line").asLong(),
                                event.required("index").asLong(),
                                event.required("message").asText()))
                        .toList(),
                reply.has("duplicates")
                        ? OptionalLong.of(reply.get("duplicates").asLong())
                        : OptionalLong.empty());
    }
}
