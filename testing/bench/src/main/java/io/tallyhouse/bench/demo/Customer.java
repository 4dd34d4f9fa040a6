package io.tallyhouse.bench.demo;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;

/** One tenant of the demo, using the Java client as any application would. */
final class Customer {
    private static final TableIdentifier EVENTS = TableIdentifier.of("shop", "events");
    private static final int VISITORS_PER_POST = 100;
    private static final Duration BETWEEN_POSTS = Duration.ofMillis(250);
    private static final int COUNTS_IN_FUNNEL = Visitors.STEPS.size();

    /** @param exact both models gave the counts of a whole number of posts, with none missing that had been acknowledged */
    record Findings(List<Long> funnel, List<Long> retention, boolean exact, Duration time) {}

    private final TenantCredentials credentials;
    private final Tenant tenant;
    private final Visitors visitors;
    private final List<List<Long>> countsAfterPost = new CopyOnWriteArrayList<>();
    private final List<Long> postNanos = new CopyOnWriteArrayList<>();

    Customer(Tallyhouse house, TenantCredentials credentials) {
        this.credentials = credentials;
        this.tenant = house.tenant(credentials);
        this.visitors = new Visitors(new SplittableRandom(credentials.name().hashCode()), Instant.now());
        tenant.createNamespace(EVENTS.namespace());
    }

    String name() {
        return credentials.name();
    }

    long events() {
        return visitors.events();
    }

    /** From sending each post to the acknowledgement of its commit. */
    List<Long> postNanos() {
        return postNanos;
    }

    void post() {
        String events = visitors.next(VISITORS_PER_POST);
        countsAfterPost.add(visitors.counts());
        long startNanos = System.nanoTime();
        tenant.events(EVENTS).with("create", "true").post(events);
        postNanos.add(System.nanoTime() - startNanos);
    }

    void stream(BooleanSupplier goOn) {
        while (goOn.getAsBoolean()) {
            post();
            Uninterruptibles.sleepUninterruptibly(BETWEEN_POSTS);
        }
    }

    Findings runModels() {
        int acknowledged = postNanos.size();
        Stopwatch time = Stopwatch.createStarted();
        Queries sql = tenant.queries().in(EVENTS.namespace().toString());
        sql.run(DemoModels.FUNNEL);
        sql.run(DemoModels.RETENTION);
        List<Long> counts = Streams.stream(sql.run("SELECT * FROM funnel, retention")
                        .rows()
                        .rows()
                        .toList()
                        .getFirst())
                .map(JsonNode::asLong)
                .toList();
        List<Long> funnel = counts.subList(0, COUNTS_IN_FUNNEL);
        List<Long> retention = counts.subList(COUNTS_IN_FUNNEL, counts.size());
        boolean exact = Stream.of(funnel, retention)
                .allMatch(found -> countsAfterPost.stream()
                        .skip(acknowledged - 1L)
                        .anyMatch(expected -> Collections.indexOfSubList(expected, found) >= 0));
        return new Findings(funnel, retention, exact, time.elapsed());
    }

    boolean isKeptOutOf(Tallyhouse house, Customer other) {
        try {
            house.tenant(new TenantCredentials(other.name(), credentials.clientId(), credentials.clientSecret()))
                    .table(EVENTS);
            return false;
        } catch (RequestException refused) {
            return refused.failure() == Failure.FORBIDDEN;
        }
    }
}
