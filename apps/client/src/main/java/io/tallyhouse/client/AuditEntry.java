package io.tallyhouse.client;

import io.tallyhouse.client.http.Rest;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import java.util.stream.Stream;

/**
 * One act in an audit log.
 *
 * @param sequence counts from one with no gaps, so a reader can tell if the log dropped entries before it came
 * @param outcome {@code done}, {@code refused} or {@code unknown}
 */
public record AuditEntry(
        long sequence, long timeMs, String actor, String action, String subject, String detail, String outcome) {
    static Stream<AuditEntry> read(Rest rest, RoutePath log, long after) {
        return rest.items(log.with("after", Long.toString(after)), "entries")
                .map(json -> RestJson.as(AuditEntry.class, json));
    }
}
