package io.tallyhouse.bench.mixed;

import io.tallyhouse.bench.http.Driver;
import io.tallyhouse.bench.http.ObjectCall;
import io.tallyhouse.bench.http.RawRequest;
import io.tallyhouse.bench.http.Reply;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.Futures;
import java.net.URI;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one query, append or swap, each sent once, one after another. The first is timed from when the errand
 * was due, and each later one from when it is sent. A miss ends the errand.
 */
final class Errand {
    static final long MISS = -1;
    /** Overload, and what a retention or a compaction may cause. Any other refusal of an honest request is wrong. */
    private static final Set<Integer> FAIR_REFUSALS = Set.of(410, 429);

    private static final int CONFLICT = 409;

    /** A reply, and how long it took. */
    record Answer(Reply reply, long nanos) {}

    static final class Missed extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final boolean unknown;

        private Missed(Reply reply) {
            super(reply.kind(), null, false, false);
            this.unknown = reply.isUnknown();
        }

        /** The request may have taken effect. */
        boolean isUnknown() {
            return unknown;
        }
    }

    private final Driver driver;
    private final Tally tally;
    private final RunClock clock;
    private final long dueNanos;
    private final int shard;
    private final String tenantName;
    private boolean started;

    Errand(Driver driver, Tally tally, RunClock clock, long dueNanos, int shard, String tenantName) {
        this.tenantName = tenantName;
        this.driver = driver;
        this.tally = tally;
        this.clock = clock;
        this.dueNanos = dueNanos;
        this.shard = shard;
    }

    void run(Consumer<Errand> work) {
        try {
            work.accept(this);
        } catch (Missed _) {
            // It has been counted.
        } catch (RuntimeException unusable) {
            wrong("an answer could not be used: " + unusable);
        }
    }

    /** On the run's clock. */
    long now() {
        return clock.elapsedNanos();
    }

    Reply get(RequestKind kind, URI node, Tenant tenant, RoutePath route) {
        return recorded(kind, getPart(kind, node, tenant, route, Map.of()));
    }

    /** One of several requests that the caller will {@link #record} as one. */
    Answer getPart(RequestKind kind, URI node, Tenant tenant, RoutePath route, Map<String, String> headers) {
        RawRequest request = new RawRequest("GET", route.toString()).to(node, tenant.token());
        headers.forEach(request::header);
        long fromNanos = begin();
        return await(kind, fromNanos, driver.send(node, tenantName, () -> request.body(new byte[0])));
    }

    Reply change(RequestKind kind, URI node, Tenant tenant, String method, RoutePath route, @Nullable Object json) {
        RawRequest request = new RawRequest(method, route.toString())
                .to(node, tenant.token())
                .header("Content-Type", "application/json")
                .header("Accept-Encoding", "gzip")
                .header("Idempotency-Key", UUIDUtil.generateUuidV7());
        byte[] body = json == null ? new byte[0] : RestJson.write(json);
        long fromNanos = begin();
        CompletableFuture<Reply> sent = kind == RequestKind.ENGINE_COMMIT
                ? driver.followUp(node, tenantName, () -> request.body(body))
                : driver.send(node, tenantName, () -> request.body(body));
        return recorded(kind, await(kind, fromNanos, sent));
    }

    Answer send(RequestKind kind, ObjectCall call) {
        long fromNanos = begin();
        Answer answer = await(kind, fromNanos, call.send(driver, tenantName));
        record(kind, answer.nanos());
        return answer;
    }

    void record(RequestKind kind, long nanos) {
        tally.record(kind, dueNanos, shard, nanos);
    }

    void recordWhole(RequestKind kind, boolean succeeded) {
        record(kind, succeeded ? now() - dueNanos : MISS);
    }

    void sawLoad(LoadSizes size) {
        tally.sawLoad(size);
    }

    void wrong(String problem) {
        tally.wrong(problem);
    }

    private long begin() {
        if (started) {
            return now();
        }
        started = true;
        record(RequestKind.OTHERS_SENT_LATE_BY, now() - dueNanos);
        return dueNanos;
    }

    private Reply recorded(RequestKind kind, Answer answer) {
        record(kind, answer.nanos());
        return answer.reply();
    }

    /** The clock is read on the driver's thread, so that this one's wait for a core is not charged to the cluster. */
    private Answer await(RequestKind kind, long fromNanos, CompletableFuture<Reply> sent) {
        Answer answer = Futures.await(sent.thenApply(reply -> new Answer(reply, now() - fromNanos)));
        Reply reply = answer.reply();
        record(RequestKind.OTHERS_WITH_NO_CONNECTION, reply.waitedNanos());
        if (reply.status() / 100 == 2) {
            return answer;
        }
        record(kind, MISS);
        tally.countMiss(kind, reply);
        boolean overtaken = kind == RequestKind.ENGINE_COMMIT && reply.status() == CONFLICT;
        if (reply.status() / 100 == 4 && !FAIR_REFUSALS.contains(reply.status()) && !overtaken) {
            wrong("%s got %s %s".formatted(kind.key(), reply.kind(), reply.text()));
        }
        throw new Missed(reply);
    }
}
