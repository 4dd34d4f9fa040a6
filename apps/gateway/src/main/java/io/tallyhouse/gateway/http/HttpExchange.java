package io.tallyhouse.gateway.http;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.tallyhouse.admission.Admission;
import io.tallyhouse.admission.Pass;
import io.tallyhouse.admission.Work;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.gateway.auth.SignedIn;
import io.tallyhouse.gateway.http.Route.Audience;
import io.tallyhouse.http.ServerExchange;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.access.Permit;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.runtime.Patience;
import io.tallyhouse.runtime.SharedBudget;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An admitted request, from its head to its response. One thread at a time uses it. */
final class HttpExchange {
    /** A parsed body takes several times the memory of its text. */
    static final int BODY_WEIGHT = 4;

    /** A thread's stack, the headers and a small response. */
    private static final int OVERHEAD_BYTES = 16 << 10;

    private static final int HELD_PER_SLACK = 4;
    private static final int MOST_DRAFT_WAITS = 1000;
    private static final Duration DRAFT_WAIT = Duration.ofMillis(20);

    /** A client that sends and closes at once, with no interest in the reply, is served unless there is a backlog. */
    private static final long WAIT_WITHOUT_CLIENT_NANOS = Duration.ofSeconds(2).toNanos();

    /** Otherwise the copies that a client sends of delayed DDL would use up its tenant's rate. */
    private static final long DDL_WAIT_WITHOUT_CLIENT_NANOS =
            Duration.ofMillis(250).toNanos();

    private static final long LONGEST_UNREAD_SECONDS = 10;
    private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(60).toNanos();

    private final long startNanos = System.nanoTime();
    private final ServerExchange wire;
    private final HttpRequest head;
    private final Route route;
    private final Map<String, String> encodedPath;
    private final @Nullable Client client;
    private final @Nullable Permit permit;
    private final long maxBodyBytes;
    private final SharedBudget budget;
    private final Body body = new Body();
    private volatile long enteredNanos;
    private long holdNanos;
    private long chargedBytes;
    private long draftBytes;
    private Pass pass = Pass.FREE;
    private Runnable onRelease = () -> {};

    HttpExchange(
            ServerExchange wire,
            Route route,
            Map<String, String> encodedPath,
            @Nullable SignedIn caller,
            long maxBodyBytes,
            SharedBudget budget) {
        this.wire = wire;
        this.head = wire.head();
        this.route = route;
        this.encodedPath = encodedPath;
        this.client = caller == null ? null : caller.client();
        this.permit = caller == null ? null : caller.permit();
        this.maxBodyBytes = maxBodyBytes;
        this.budget = budget;
        long claimedBytes = HttpUtil.getContentLength(head, 0L);
        checkSize(claimedBytes);
        if (claimedBytes > OVERHEAD_BYTES) {
            // Otherwise a body that cannot fit would be read and kept, almost whole, before it was refused.
            budget.requireRoom(caller(), claimedBytes * BODY_WEIGHT);
        }
        charge(OVERHEAD_BYTES);
    }

    /** Memory follows the bytes that arrive, not the length that the head claims. */
    void append(ByteBuf content) {
        int added = content.readableBytes();
        if (added == 0) {
            return;
        }
        checkSize((long) body.size() + added);
        body.append(content);
        // Files and events are streamed, and their rows are counted where they are made.
        boolean isStreamed = route.work() == Work.FILE || route.work() == Work.INGEST;
        long treeBytes = isStreamed ? 0 : body.treeBytesOfLast(added);
        // A stranger's is never parsed as JSON. So the strangers that a node admits cannot fill their shared part.
        charge(route.audience() == Audience.ANYONE ? added : (long) added * BODY_WEIGHT + treeBytes);
    }

    Request request() {
        int question = head.uri().indexOf('?');
        Map<String, String> options =
                question < 0 ? Map.of() : UrlEncoding.decodePairs(head.uri().substring(question + 1));
        route.options().check(options.keySet());
        return new Request(client, encodedPath, options, head.headers(), body.bytes(), wire::isStopping);
    }

    /** Charges the whole request. The operator and health checks never wait. */
    void enter(Admission admission) {
        enteredNanos = System.nanoTime();
        if (client != null) {
            Work work = client.role().includes(TenantRole.WRITE)
                    ? admission.ofWriter(caller(), client.secretSerial(), route.work())
                    : route.work().ofReader();
            pass = patience().call(() -> admission.admit(caller(), work, body.size()));
        } else if (route.work() == Work.SIGN_IN) {
            pass = admission.admitStranger(
                    Objects.hash(Arrays.hashCode(body.bytes()), head.headers().get(HttpHeaderNames.AUTHORIZATION)));
        }
    }

    /** Any thread may consult it. */
    Patience patience() {
        return new Patience(
                () -> !isAbandoned() && !wire.isAboutToClose() && System.nanoTime() - enteredNanos < LONGEST_WAIT_NANOS,
                () -> !wire.isAboutToClose());
    }

    /** Otherwise a backlog would be spent on requests that have already been sent again. */
    void requireClient() {
        if (isAbandoned()) {
            throw Failure.UNAVAILABLE.because("the client left before the request's turn came");
        }
    }

    private boolean isAbandoned() {
        long graceNanos = route.work() == Work.DDL ? DDL_WAIT_WITHOUT_CLIENT_NANOS : WAIT_WITHOUT_CLIENT_NANOS;
        return wire.hasClientLeft() && System.nanoTime() - enteredNanos > graceNanos;
    }

    int bodyBytes() {
        return body.size();
    }

    /** It may block. */
    void confirmCaller() {
        if (permit != null && route.isOfPin()) {
            permit.confirmForPin();
        } else if (permit != null) {
            permit.confirm();
        }
    }

    boolean isCallerConfirmed() {
        return permit != null && permit.isConfirmed();
    }

    Pass pass() {
        return pass;
    }

    Executor backlog() {
        return wire.backlog(caller());
    }

    /** On the loop. Runs one of the two there: at once, unless this is a large commit that must wait for its tenant's others. */
    void whenBodyMayCome(LargeBodies bodies, Runnable receive, Consumer<RequestException> refuse) {
        long claimedBytes = HttpUtil.getContentLength(head, 0L);
        if (route.work().sized(claimedBytes) != Work.LARGE_COMMIT) {
            receive.run();
            return;
        }
        LargeBodies.Place place;
        try {
            place = bodies.enter(caller(), claimedBytes);
        } catch (RequestException full) {
            refuse.accept(full);
            return;
        }
        onRelease = () -> bodies.leave(place);
        var _ = place.turn
                .orTimeout(LONGEST_UNREAD_SECONDS, TimeUnit.SECONDS)
                .whenCompleteAsync(
                        (_, late) -> {
                            if (late == null) {
                                receive.run();
                            } else {
                                refuse.accept(Failure.UNAVAILABLE.because(
                                        "this tenant's earlier large commits are still in progress"));
                            }
                        },
                        wire.loop());
    }

    void endTurn(int status, long replyBytes) {
        holdNanos = pass.finish(Pass.Outcome.ofHttpStatus(status), replyBytes);
    }

    /** How long admission wants the reply held back. */
    long holdNanos() {
        return holdNanos;
    }

    /** A change cannot be refused once it is made, so one whose reply may be long is refused while its caller is nearly full. */
    void requireRoomForReply() {
        long slackBytes =
                route.work().changesAndReplies() ? (budget.usedBy(caller()) - chargedBytes) / HELD_PER_SLACK : 0;
        if (slackBytes > 0) {
            budget.requireRoom(caller(), slackBytes);
        }
    }

    /** A read's reply counts while it is being written, and twice, since it is copied at the end. */
    void draftReply(long writtenBytes) {
        long bytes = 2 * (writtenBytes - OVERHEAD_BYTES) - draftBytes;
        if (bytes > 0 && route.work().onlyReads()) {
            if (chargedBytes + bytes > budget.share()) {
                throw Failure.TOO_LARGE.because("the reply is too large to make at once: ask for less with pageSize");
            }
            chargePatiently(bytes);
            draftBytes += bytes;
        }
    }

    /** The larger a draft, the longer it waits for room. Otherwise a crowd of them would all fail one another. */
    private void chargePatiently(long bytes) {
        for (long waitsLeft = MOST_DRAFT_WAITS * draftBytes / budget.share(); ; waitsLeft--) {
            try {
                charge(bytes);
                return;
            } catch (RequestException full) {
                if (waitsLeft == 0) {
                    throw full;
                }
                Uninterruptibles.sleepUninterruptibly(DRAFT_WAIT);
            }
        }
    }

    /** A reply counts until the client has taken it. If there is no room, a failure takes its place. */
    void holdReply(long replyBytes) {
        long otherBytes = chargedBytes - draftBytes;
        // The parsed body is garbage by now, so the reply takes its place.
        long beyondBytes = replyBytes + body.size() - otherBytes;
        long bytes = Math.clamp(beyondBytes, 0, budget.share() - otherBytes) - draftBytes;
        draftBytes = 0;
        if (bytes <= 0) {
            budget.giveBack(caller(), -bytes);
            chargedBytes += bytes;
            return;
        }
        try {
            charge(bytes);
        } catch (RequestException full) {
            throw route.work().onlyReads()
                    ? full
                    : Failure.UNKNOWN.because("the change was made, but its reply was dropped: " + full.getMessage());
        }
    }

    Route route() {
        return route;
    }

    Optional<Client> client() {
        return Optional.ofNullable(client);
    }

    long elapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    void release() {
        budget.giveBack(caller(), chargedBytes);
        chargedBytes = 0;
        onRelease.run();
        onRelease = () -> {};
    }

    private void checkSize(long bytes) {
        if (bytes > maxBodyBytes) {
            throw Failure.TOO_LARGE.because("the request body is too large: the limit is " + maxBodyBytes + " bytes");
        }
    }

    private void charge(long bytes) {
        if (chargedBytes + bytes > budget.share()) {
            throw Failure.TOO_LARGE.because("the request body is too large: it has too many values to parse at once");
        }
        budget.take(caller(), bytes);
        chargedBytes += bytes;
    }

    /** Tenants' ids count from one. The operator and all strangers each count as one more caller. */
    int caller() {
        if (client != null) {
            return client.tenant().id();
        }
        return route.audience() == Audience.OPERATOR ? 0 : -1;
    }
}
