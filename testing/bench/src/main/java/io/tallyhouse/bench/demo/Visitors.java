package io.tallyhouse.bench.demo;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import io.tallyhouse.client.http.RestJson;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.random.RandomGenerator;

/** Makes up a shop's visitors and their events, and keeps the counts that the models must arrive at. */
final class Visitors {
    static final List<String> STEPS = List.of("visit", "sign_up", "add_to_cart", "purchase");
    static final int WEEKS = 4;
    private static final double[] GOES_ON = {0.45, 0.6, 0.5};
    private static final List<String> COUNTRIES = List.of("US", "US", "US", "DE", "BR", "IN", "JP", "GB");
    private static final List<String> SOURCES = List.of("search", "search", "ad", "newsletter", "direct");
    private static final List<String> PAGES = List.of("/", "/catalog", "/catalog/boots", "/sale", "/help");

    private final RandomGenerator random;
    private final Instant firstDay;
    private final double loyalty;
    private final long[] funnel = new long[STEPS.size()];
    private final long[] retention = new long[WEEKS];
    private long users;
    private long events;

    Visitors(RandomGenerator random, Instant now) {
        this.random = random;
        this.firstDay = now.truncatedTo(ChronoUnit.DAYS).minus(Duration.ofDays(7 * WEEKS));
        this.loyalty = random.nextDouble(0.3, 0.6);
    }

    /** All that these new visitors ever do, as JSON Lines, so that every snapshot holds whole histories. */
    String next(int count) {
        StringBuilder lines = new StringBuilder();
        for (int visitor = 0; visitor < count; visitor++) {
            addVisitor(lines);
        }
        return lines.toString();
    }

    long events() {
        return events;
    }

    /** The visitors at each step of the funnel, and then those seen in each week since their first visit. */
    List<Long> counts() {
        return Longs.asList(Longs.concat(funnel, retention));
    }

    private void addVisitor(StringBuilder lines) {
        ObjectNode event = RestJson.MAPPER
                .createObjectNode()
                .put("user_id", "u" + ++users)
                .put("country", pick(COUNTRIES))
                .put("mobile", random.nextBoolean());
        event.putObject("campaign").put("source", pick(SOURCES));
        Instant first =
                firstDay.plusSeconds(random.nextLong(Duration.ofHours(20).toSeconds()));
        Instant at = first;
        int step = 0;
        do {
            funnel[step]++;
            add(lines, event, STEPS.get(step), at);
            at = at.plusSeconds(random.nextLong(5, 300));
            add(lines, event, "page_view", at);
            at = at.plusSeconds(random.nextLong(5, 300));
        } while (step < GOES_ON.length && random.nextDouble() < GOES_ON[step++]);
        retention[0]++;
        for (int week = 1; week < WEEKS; week++) {
            if (random.nextDouble() < loyalty / Math.sqrt(week)) {
                retention[week]++;
                add(
                        lines,
                        event,
                        "page_view",
                        first.plus(Duration.ofDays(7L * week)).plusSeconds(random.nextLong(3600)));
            }
        }
    }

    private void add(StringBuilder lines, ObjectNode visitor, String name, Instant at) {
        ObjectNode event =
                visitor.deepCopy().put("name", name).put("ts", at.toString()).put("page", pick(PAGES));
        if (name.equals("purchase")) {
            event.put("price", random.nextInt(500, 20_000) / 100.0);
        }
        lines.append(event).append('\n');
        events++;
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
