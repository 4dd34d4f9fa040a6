package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.tallyhouse.catalog.client.metering.Metering;
import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.metering.MeterLine;
import io.tallyhouse.catalog.protocol.metering.MeterListing;
import io.tallyhouse.catalog.protocol.metering.MeterPosition;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.upgrade.Change;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** What tenants have used, by hour or day, or summed over a period. */
public record MeteringRoutes(Backend backend, Paging paging) implements RouteSet {
    /** An invoice for this many tenants is one call. */
    private static final int MAX_LINES = 10_000;

    private static final int LAST_YEAR = 9999;
    private static final Map<String, Integer> HOURS_PER_LINE =
            Map.of("hour", 1, "day", Metered.HOURS_PER_DAY, "period", 0);
    private static final List<String> OPTIONS = List.of("from", "to", "by", "format", "pageToken", "pageSize");

    private static final Map<String, Function<MeterLine, Object>> COLUMNS =
            ImmutableMap.<String, Function<MeterLine, Object>>builder()
                    .put("tenant", MeterLine::getName)
                    .put("tenant-id", MeterLine::getTenant)
                    .put("hour", line -> Metered.start(line.getHour()).toString())
                    .put("stored-bytes", MeterLine::getStoredBytes)
                    .put(
                            "stored-byte-hours",
                            line -> new BigInteger(1, line.getStoredByteHours().toByteArray()))
                    .put("events", line -> line.getAmounts().getEvents())
                    .put("ingested-bytes", line -> line.getAmounts().getIngestedBytes())
                    .put("commits", line -> line.getAmounts().getCommits())
                    .put("queries", line -> line.getAmounts().getQueries())
                    .put(
                            "cpu-seconds",
                            line -> BigDecimal.valueOf(line.getAmounts().getCpuMs(), 3))
                    .put("bytes-read", line -> line.getAmounts().getBytesRead())
                    .buildOrThrow();

    @Override
    public void addTo(Routes routes) {
        routes.operator(GET, "/admin/v1/metering", request -> list(request, Optional.empty()))
                .taking(OPTIONS);
        routes.operator(
                        GET,
                        "/admin/v1/tenants/{tenant}/metering",
                        request -> list(
                                request, Optional.of(backend.home().tenants().named(request.path("tenant")))))
                .taking(OPTIONS);
        routes.tenant(GET, Routes.PREFIX + "/metering", request -> list(request, Optional.of(request.tenant())))
                .taking(OPTIONS);
    }

    private Response list(Request request, Optional<TenantAccount> tenant) {
        backend.require(Change.METERING);
        String format = request.query("format").orElse("json");
        if (!Set.of("json", "csv").contains(format)) {
            throw Failure.INVALID.because("format must be json or csv");
        }
        MeterListing listing = listing(request);
        String scope = "%d/metering/%d/%d/%d"
                .formatted(
                        tenant.map(TenantAccount::id).orElse(0),
                        listing.getFromHour(),
                        listing.getToHour(),
                        listing.getHoursPerLine());
        Metering.Position from =
                paging.position(request, scope).map(MeteringRoutes::decode).orElse(Metering.Position.START);
        Metering metering = backend.home().metering();
        Metering.Lines page =
                tenant.isPresent() ? metering.of(tenant.get(), listing, from) : metering.ofAll(listing, from);
        Optional<String> next = page.next().map(position -> paging.token(scope, encode(position)));
        return format.equals("csv")
                ? csv(page.lines(), next)
                : new Paging.Reply<>(page.lines(), next).respond("usage", MeteringRoutes::json);
    }

    private MeterListing listing(Request request) {
        Integer hoursPerLine = HOURS_PER_LINE.get(request.query("by").orElse("hour"));
        if (hoursPerLine == null) {
            throw Failure.INVALID.because("by must be hour, day or period");
        }
        String thisMonth = YearMonth.from(backend.clock().instant().atOffset(ZoneOffset.UTC))
                .toString();
        int from = hour("from", request.query("from").orElse(thisMonth));
        int to = request.query("to").map(text -> hour("to", text)).orElse(Integer.MAX_VALUE);
        if (to <= from) {
            throw Failure.INVALID.because("to must be after from, which is %s".formatted(Metered.start(from)));
        }
        return MeterListing.newBuilder()
                .setFromHour(from)
                .setToHour(to)
                .setHoursPerLine(hoursPerLine)
                .setLimit(request.query("pageSize").isPresent() ? Paging.pageSize(request, MAX_LINES) : MAX_LINES)
                .build();
    }

    /** Rounding would put an hour on two invoices, or on none. */
    private static int hour(String option, String text) {
        try {
            OffsetDateTime time = text.contains("T")
                    ? OffsetDateTime.parse(text).withOffsetSameInstant(ZoneOffset.UTC)
                    : LocalDate.parse(text.length() == "2027-01".length() ? text + "-01" : text)
                            .atStartOfDay()
                            .atOffset(ZoneOffset.UTC);
            if (time.equals(time.truncatedTo(ChronoUnit.HOURS))
                    && time.toEpochSecond() >= 0
                    && time.getYear() <= LAST_YEAR) {
                return Metered.hour(time.toInstant().toEpochMilli());
            }
        } catch (DateTimeException _) {
            // The refusal gives the forms.
        }
        throw Failure.INVALID.because(
                option
                        + " must be a month, a day or a whole hour of UTC, such as 2027-01, 2027-01-09 or 2027-01-09T14:00:00Z");
    }

    private static JsonNode json(MeterLine line) {
        ObjectNode json = Json.object();
        COLUMNS.forEach((name, value) -> json.putPOJO(name, value.apply(line)));
        return json;
    }

    /** No tenant's name needs quotes. */
    private static Response csv(List<MeterLine> lines, Optional<String> next) {
        StringBuilder text = new StringBuilder(String.join(",", COLUMNS.keySet())).append('\n');
        lines.forEach(line -> text.append(COLUMNS.values().stream()
                .map(value -> value.apply(line).toString())
                .collect(Collectors.joining(",", "", "\n"))));
        Response response = Response.of(200, "text/csv", text.toString().getBytes(UTF_8));
        return next.map(token -> response.header("Next-Page-Token", token)).orElse(response);
    }

    private static byte[] encode(Metering.Position position) {
        return Bytes.concat(
                Ints.toByteArray(position.shard()),
                Ints.toByteArray(position.within().getTenant()),
                Ints.toByteArray(position.within().getHour()));
    }

    private static Metering.Position decode(byte[] token) {
        ByteBuffer fields = ByteBuffer.wrap(token);
        return new Metering.Position(
                fields.getInt(),
                MeterPosition.newBuilder()
                        .setTenant(fields.getInt())
                        .setHour(fields.getInt())
                        .build());
    }
}
