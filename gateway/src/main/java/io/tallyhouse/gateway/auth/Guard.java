package io.tallyhouse.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tallyhouse.catalog.home.Client;
import io.tallyhouse.catalog.home.Tenants;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.security.MessageDigest;
import java.time.InstantSource;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides who is calling. Only {@link #confirm} may block. */
public final class Guard {
    /** A client in use is checked again in the background, so its requests never wait for its home shard. */
    private static final long RECHECK_MS = 20_000;
    /** Bounds how long a replaced secret's tokens go on working, even on a node that is cut off. */
    private static final long TRUST_MS = 55_000;

    private static final Logger LOG = LoggerFactory.getLogger(Guard.class);
    private static final int MAX_CLIENTS = 100_000;
    private static final String BEARER = "Bearer ";

    private record Check(boolean current, long atMs, AtomicLong nextAtMs) {}

    private final Tokens tokens;
    private final byte[] operatorToken;
    private final Tenants tenants;
    private final InstantSource clock;
    private final Cache<Client, Check> checks =
            Caffeine.newBuilder().maximumSize(MAX_CLIENTS).build();

    public Guard(Tokens tokens, String operatorToken, Tenants tenants, InstantSource clock) {
        this.tokens = tokens;
        this.operatorToken = operatorToken.getBytes(UTF_8);
        this.tenants = tenants;
        this.clock = clock;
    }

    /** Whose token it is. Call {@link #confirm} before acting for that client. */
    public Client identify(@Nullable String authorization) {
        Client client = tokens.verify(bearer(authorization)).orElseThrow(Guard::badToken);
        // A token known to be revoked must not go on using up its tenant's limits.
        Check check = checks.getIfPresent(client);
        if (check != null && !check.current()) {
            throw revoked();
        }
        return client;
    }

    public void requireOperator(@Nullable String authorization) {
        String token = bearer(authorization);
        if (!MessageDigest.isEqual(token.getBytes(UTF_8), operatorToken)) {
            throw tokens.verify(token).isPresent()
                    ? Failure.FORBIDDEN.because("this route needs the operator's token")
                    : badToken();
        }
    }

    /** Refuses a client whose secret has been replaced or whose tenant has been deleted. */
    public void confirm(Client client) {
        long nowMs = clock.millis();
        Check check = checks.getIfPresent(client);
        if (check == null || Math.abs(nowMs - check.atMs()) > TRUST_MS) {
            check = check(client);
        }
        long nextAtMs = check.nextAtMs().get();
        if (nowMs >= nextAtMs && check.nextAtMs().compareAndSet(nextAtMs, nowMs + RECHECK_MS / 4)) {
            Thread.startVirtualThread(() -> recheck(client));
        }
        if (!check.current()) {
            throw revoked();
        }
    }

    /** Whether {@link #confirm} would pass with nothing to do. */
    public boolean isConfirmed(Client client) {
        long nowMs = clock.millis();
        Check check = checks.getIfPresent(client);
        return check != null
                && check.current()
                && Math.abs(nowMs - check.atMs()) <= TRUST_MS
                && nowMs < check.nextAtMs().get();
    }

    /** Makes this node notice a change to the tenant at once. */
    public void forget(String tenantName) {
        checks.asMap().keySet().removeIf(client -> client.tenant().name().equals(tenantName));
    }

    private void recheck(Client client) {
        try {
            check(client);
        } catch (RequestException failure) {
            LOG.debug("cannot check client {} now: {}", client.id(), failure.getMessage());
        }
    }

    private Check check(Client client) {
        long nowMs = clock.millis();
        Check check = new Check(tenants.isCurrent(client), nowMs, new AtomicLong(nowMs + RECHECK_MS));
        checks.put(client, check);
        return check;
    }

    private static String bearer(@Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            throw Failure.UNAUTHENTICATED.because("the request needs an 'Authorization: Bearer' token");
        }
        return authorization.substring(BEARER.length());
    }

    private static RequestException revoked() {
        return Failure.UNAUTHENTICATED.because("the token has been revoked");
    }

    private static RequestException badToken() {
        return Failure.UNAUTHENTICATED.because("the token is not valid here, or has expired");
    }
}
