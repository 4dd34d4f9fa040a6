package io.tallyhouse.gateway.routes;

import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.gateway.http.Request;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a listing to one actor's entries, or to a span of time. Each page is filtered by itself, so that no request reads
 * more than a page, and one may be empty although more follow.
 */
public record Search(Optional<String> actor, long sinceMs, long untilMs) {
    public static final List<String> OPTIONS = List.of("actor", "since", "until");

    public static Search of(Request request) {
        return new Search(
                request.query("actor"),
                time(request, "since").orElse(Long.MIN_VALUE),
                time(request, "until").orElse(Long.MAX_VALUE));
    }

    /** A provider's people are found by their own names, and all together by their trust's. */
    public boolean finds(String who, long atMs) {
        return atMs >= sinceMs
                && atMs < untilMs
                && actor.map(name -> who.equals(name) || who.startsWith(name + Client.PERSON_MARK))
                        .orElse(true);
    }

    private static Optional<Long> time(Request request, String option) {
        return request.query(option)
                .map(text -> Request.validated(
                        option + ", which is a time such as 2027-01-09T14:30:00Z",
                        () -> Instant.parse(text).toEpochMilli()));
    }
}
