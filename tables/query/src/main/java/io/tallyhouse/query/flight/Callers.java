package io.tallyhouse.query.flight;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Splitter;
import com.google.common.io.BaseEncoding;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.Failure;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.arrow.flight.CallHeaders;
import org.apache.arrow.flight.FlightConstants;
import org.apache.arrow.flight.FlightProducer.CallContext;
import org.apache.arrow.flight.auth2.Auth2Constants;
import org.apache.arrow.flight.auth2.AuthUtilities;
import org.apache.arrow.flight.auth2.CallHeaderAuthenticator;

/** Signs callers in, by client id and secret or by access token. Each call's HTTP requests are checked again. */
final class Callers implements CallHeaderAuthenticator {
    /** A call's peer identity, which never leaves the node, is one of these and then the credential. */
    private static final String BY_SECRET = "secret ";

    private static final String BY_TOKEN = "token ";

    private static final int MAX_CACHED_CHARS = 20 << 20;
    private static final int CHARS_PER_CALLER = 2 << 10;

    private final Tallyhouse house;
    private final SignInTokens tokens;
    private final Consumer<String> onCall;
    private final Cache<String, Tenant> signedIn = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_CHARS)
            .<String, Tenant>weigher((caller, _) -> CHARS_PER_CALLER + caller.length())
            .expireAfterWrite(Duration.ofSeconds(30))
            .build();

    /** @param onCall is told the tenant's name within each call that has signed in */
    Callers(Tallyhouse house, SignInTokens tokens, Consumer<String> onCall) {
        this.tokens = tokens;
        this.onCall = onCall;
        this.house = house;
    }

    @Override
    public AuthResult authenticate(CallHeaders headers) {
        String bearer = Optional.ofNullable(AuthUtilities.getValueFromAuthHeader(headers, Auth2Constants.BASIC_PREFIX))
                .map(tokens::seal)
                .or(() -> Optional.ofNullable(
                        AuthUtilities.getValueFromAuthHeader(headers, Auth2Constants.BEARER_PREFIX)))
                .orElseThrow(() -> Statuses.of(Failure.UNAUTHENTICATED.because(
                        "sign in with a client id as the user and its secret as the password")));
        String caller = Statuses.translating(
                () -> SignInTokens.isOne(bearer) ? BY_SECRET + tokens.open(bearer) : BY_TOKEN + bearer);
        onCall.accept(Statuses.translating(() -> tenant(caller)).name());
        return new AuthResult() {
            @Override
            public String getPeerIdentity() {
                return caller;
            }

            @Override
            public void appendToOutgoingHeaders(CallHeaders outgoing) {
                outgoing.insert(Auth2Constants.AUTHORIZATION_HEADER, Auth2Constants.BEARER_PREFIX + bearer);
            }
        };
    }

    Tenant tenant(CallContext call) {
        return tenant(call.peerIdentity());
    }

    /** The JDBC driver sends the options of its URL that it does not know as headers. */
    Queries queries(CallContext call) {
        CallHeaders headers = call.getMiddleware(FlightConstants.HEADER_KEY).headers();
        Optional<SessionCookie> session = SessionCookie.in(headers);
        return tenant(call)
                .queries()
                .in(session.flatMap(SessionCookie::namespace)
                        .orElse(Objects.requireNonNullElse(headers.get("namespace"), "")))
                .inTimeZone(session.map(SessionCookie::timeZone).orElse(""));
    }

    /** Arrow's JDBC driver prepares every statement, and nothing else tells it from Arrow's other clients in Java. */
    static void requireMayPrepareWrites(CallContext call) {
        CallHeaders headers = call.getMiddleware(FlightConstants.HEADER_KEY).headers();
        if (String.valueOf(headers.get("user-agent")).contains("grpc-java")
                && !"true".equals(headers.get("allowwrites"))) {
            throw Statuses.of(Failure.UNSUPPORTED.because(
                    "Arrow's JDBC driver can neither roll back nor cancel a write, so use PostgreSQL's driver;"
                            + " to write anyway, add allowWrites=true to the URL, or send it as a header"));
        }
    }

    private Tenant tenant(String caller) {
        Tenant tenant = signedIn.getIfPresent(caller);
        if (tenant == null) {
            tenant = caller.startsWith(BY_SECRET)
                    ? signIn(caller.substring(BY_SECRET.length()))
                    : house.signIn(caller.substring(BY_TOKEN.length()));
            signedIn.put(caller, tenant);
        }
        return tenant;
    }

    private Tenant signIn(String basic) {
        List<String> parts = BaseEncoding.base64().canDecode(basic)
                ? Splitter.on(':')
                        .limit(2)
                        .splitToList(new String(BaseEncoding.base64().decode(basic), UTF_8))
                : List.of();
        if (parts.size() != 2) {
            throw Failure.UNAUTHENTICATED.because("the user and password are malformed");
        }
        return house.signIn(parts.getFirst(), parts.getLast());
    }
}
