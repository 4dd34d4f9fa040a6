package io.tallyhouse.client;

import io.tallyhouse.client.http.Rest;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one tenant used in an hour, a day or a period.
 *
 * @param tenantId tells a deleted tenant from a later one of the same name
 * @param hour the first that the line covers, such as {@code 2027-01-09T14:00:00Z}
 * @param storedBytes the size of its live files at the end of the last
 * @param storedByteHours the sum of that size over the hours
 * @param events the rows that appends added
 */
public record MeteredUsage(
        String tenant,
        int tenantId,
        String hour,
        long storedBytes,
        BigInteger storedByteHours,
        long events,
        long ingestedBytes,
        long commits,
        long queries,
        BigDecimal cpuSeconds,
        long bytesRead) {
    /**
     * Times are months, days or whole hours of UTC, such as {@code 2027-01}, {@code 2027-01-09} or {@code 2027-01-09T14:00:00Z}.
     *
     * @param from null for the start of this month
     * @param to is left out; null for no end
     * @param by {@code hour}, {@code day}, or {@code period} for one line a tenant
     */
    public record Period(@Nullable String from, @Nullable String to, String by) {}

    static Stream<MeteredUsage> read(Rest rest, RoutePath owner, Period period) {
        RoutePath route = owner.to("metering").with("by", period.by());
        route = period.from() == null ? route : route.with("from", period.from());
        route = period.to() == null ? route : route.with("to", period.to());
        return rest.items(route, "usage").map(json -> RestJson.as(MeteredUsage.class, json));
    }
}
