package io.tallyhouse.gateway.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.AsciiString;
import io.tallyhouse.admission.Admission;
import io.tallyhouse.admission.RecentRefusals;
import io.tallyhouse.admission.Seat;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.gateway.auth.Guard;
import io.tallyhouse.gateway.auth.SignedIn;
import io.tallyhouse.gateway.http.Route.Audience;
import io.tallyhouse.http.ServerExchange;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.SharedBudget;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Admits a request by its head, before any of its body is kept. */
public final class Dispatcher {
    private static final long MAX_ANONYMOUS_BODY_BYTES = 8 << 10;
    /** About what each byte of a commit with statistics is charged. */
    private static final int COMMIT_WEIGHT = 2 * HttpExchange.BODY_WEIGHT;

    private static final AsciiString REQUEST_ID = AsciiString.cached("x-request-id");

    private final Routes routes;
    private final Guard guard;
    private final Admission admission;
    private final long maxBodyBytes;
    private final SharedBudget budget;
    private final LargeBodies largeBodies;
    private final MeterRegistry metrics;
    private final Answers answers;

    public Dispatcher(
            Routes routes,
            Guard guard,
            Admission admission,
            long maxBodyBytes,
            long bufferBytes,
            MeterRegistry metrics) {
        if (bufferBytes / 2 <= maxBodyBytes * HttpExchange.BODY_WEIGHT) {
            throw new IllegalArgumentException("http.buffer-bytes must be over 8 times http.max-body-bytes");
        }
        this.routes = routes;
        this.guard = guard;
        this.admission = admission;
        this.maxBodyBytes = maxBodyBytes;
        this.budget = new SharedBudget(bufferBytes, bufferBytes / 2, "too many requests are in progress");
        this.largeBodies = new LargeBodies(budget.share() / 2 / COMMIT_WEIGHT);
        this.metrics = metrics;
        this.answers = new Answers(metrics);
        metrics.gauge("tallyhouse.http.buffered.bytes", budget, SharedBudget::used);
    }

    /** Runs on a network thread, so it must not block. */
    HttpExchange admit(ServerExchange wire, ConnectionAccount connection) {
        HttpRequest head = wire.head();
        int question = head.uri().indexOf('?');
        String path = question < 0 ? head.uri() : head.uri().substring(0, question);
        Routes.Match match =
                routes.match(path).orElseThrow(() -> Failure.NOT_FOUND.because("there is no route " + path));
        Route route = match.byMethod().get(head.method());
        if (route == null) {
            throw Failure.UNSUPPORTED.because(
                    "this path takes " + match.byMethod().keySet() + ", not " + head.method());
        }
        String authorization = head.headers().get(HttpHeaderNames.AUTHORIZATION);
        SignedIn caller = null;
        if (route.audience() == Audience.OPERATOR) {
            guard.requireOperator(authorization);
            wire.identified(0);
        } else if (route.audience() == Audience.TENANT) {
            caller = guard.identify(authorization);
            Client client = caller.client();
            connection.tenant(client.tenant().id(), wire);
            wire.identified(client.tenant().id());
            admission.check(client.tenant().id(), route.work(), HttpUtil.getContentLength(head, 0L));
            String prefix = match.parameters().get("prefix");
            if (prefix != null && !prefix.equals(client.tenant().name())) {
                throw Failure.FORBIDDEN.because(
                        "this token reaches only /v1/" + client.tenant().name());
            }
            client.require(route.role());
            if (client.grants().isNarrowed()) {
                Request bodiless =
                        new Request(client, match.parameters(), Map.of(), head.headers(), new byte[0], () -> false);
                caller = new SignedIn(GrantRules.admit(route, bodiless), caller.permit());
            }
        }
        long limit = route.audience() == Audience.ANYONE ? MAX_ANONYMOUS_BODY_BYTES : maxBodyBytes;
        return new HttpExchange(wire, route, match.parameters(), caller, limit, budget);
    }

    /** Also on a network thread, once the body has arrived. */
    void enter(HttpExchange exchange) {
        exchange.enter(admission);
    }

    boolean isOverloaded() {
        return admission.isOverloaded();
    }

    Seat newSeat() {
        return admission.newSeat();
    }

    /** The answer to a request that never reached its handler. */
    Response refuse(RequestException refusal) {
        metrics.counter(
                        "tallyhouse.http.unadmitted",
                        "status",
                        Integer.toString(refusal.failure().httpStatus()))
                .increment();
        return Response.error(refusal);
    }

    /** Gives a reply its id, and keeps it for its tenant if it is a failure. */
    void label(Response response, @Nullable HttpRequest head, int caller) {
        String id = RecentRefusals.newRequestId();
        response.message().headers().set(REQUEST_ID, id);
        int status = response.message().status().code();
        int tenant = caller == 0 ? response.tenant() : caller;
        if (status >= 400 && tenant != 0 && head != null) {
            admission.refusals().note(tenant, id, head.method().name(), head.uri(), status, response.cause());
        }
    }

    /** Interrupts the handlers that have outlasted the server. */
    public void close() {
        answers.close();
    }

    LargeBodies largeBodies() {
        return largeBodies;
    }

    Answers answers() {
        return answers;
    }
}
