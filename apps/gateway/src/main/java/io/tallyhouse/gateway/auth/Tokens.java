package io.tallyhouse.gateway.auth;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Comparators;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.Permits;
import io.tallyhouse.model.access.TenantRole;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Access tokens: signed JWTs that any node can check without I/O. Each says where its tenant's home shard is. */
public final class Tokens {
    private static final int MAX_TOKEN_CHARS = 7 << 10;
    private static final long CACHE_BYTES = 32 << 20;
    private static final int ENTRY_BYTES_PER_CHAR = 8;

    private record Verified(SignedIn caller, long expiresAtMs, Instant until) {}

    private final byte[] key;
    private final Duration lifetime;
    private final Permits permits;
    private final InstantSource clock;
    private final Cache<String, Verified> verified = Caffeine.newBuilder()
            .maximumWeight(CACHE_BYTES)
            .weigher((String token, Verified _) -> ENTRY_BYTES_PER_CHAR * token.length())
            .executor(Runnable::run)
            .build();

    public Tokens(ClusterSecret secret, Duration lifetime, Permits permits, InstantSource clock) {
        this.permits = permits;
        this.key = secret.keyFor("access tokens");
        this.lifetime = lifetime;
        this.clock = clock;
    }

    public Duration lifetime() {
        return lifetime;
    }

    /** How long a token that is issued now lasts. */
    public Duration lifetime(Instant until) {
        return Comparators.min(lifetime, Duration.between(clock.instant(), until));
    }

    public String issue(Client client) {
        return issue(client, Instant.MAX);
    }

    /** @param until the end of this token, and of any that it is exchanged for */
    public String issue(Client client, Instant until) {
        JWTClaimsSet claims = new JWTClaimsSet.Builder()
                .subject(client.tenant().name())
                .claim("tenant", client.tenant().id())
                .claim("home", client.tenant().homeShard())
                .claim("credential", client.credential())
                .claim("role", client.role().key())
                .claim("grants", client.grants().isNarrowed() ? client.grants().texts() : null)
                .claim("serial", client.secretSerial())
                .claim("first", client.firstSerial())
                .claim("until", until.equals(Instant.MAX) ? null : until.toEpochMilli())
                // A JWT counts whole seconds; rounding up keeps the lifetime that the reply promises.
                .expirationTime(Date.from(
                        Comparators.min(until, clock.instant().plus(lifetime).plusSeconds(1))))
                .build();
        SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
        try {
            token.sign(new MACSigner(key));
        } catch (JOSEException impossible) {
            throw new IllegalStateException("cannot sign a token", impossible);
        }
        return token.serialize();
    }

    /** Empty unless the token is ours and has not expired. It does not block. */
    public Optional<SignedIn> verify(String token) {
        return Optional.ofNullable(token.length() > MAX_TOKEN_CHARS ? null : verified.get(token, this::check))
                .filter(found -> clock.millis() < found.expiresAtMs())
                .map(Verified::caller);
    }

    /** What a token that has been verified was issued with. */
    public Instant until(String token) {
        return Objects.requireNonNull(verified.get(token, this::check)).until();
    }

    private @Nullable Verified check(String token) {
        try {
            SignedJWT parsed = SignedJWT.parse(token);
            // Base64 decoders skip stray characters and spare bits, which would give one token endless spellings.
            boolean canonical = Base64URL.encode(parsed.getSignature().decode()).equals(parsed.getSignature());
            if (!canonical || !parsed.verify(new MACVerifier(key))) {
                return null;
            }
            JWTClaimsSet claims = parsed.getJWTClaimsSet();
            TenantAccount tenant = new TenantAccount(
                    claims.getIntegerClaim("tenant"), claims.getSubject(), claims.getIntegerClaim("home"));
            Client client = new Client(
                    tenant,
                    claims.getStringClaim("credential"),
                    TenantRole.named(claims.getStringClaim("role")),
                    Grants.parse(Objects.requireNonNullElse(claims.getStringListClaim("grants"), List.of())),
                    claims.getLongClaim("serial"),
                    Objects.requireNonNullElse(claims.getLongClaim("first"), 0L));
            return new Verified(
                    new SignedIn(client, permits.of(client.secretId())),
                    claims.getExpirationTime().toInstant().toEpochMilli(),
                    Optional.ofNullable(claims.getLongClaim("until"))
                            .map(Instant::ofEpochMilli)
                            .orElse(Instant.MAX));
        } catch (ParseException | JOSEException | RuntimeException notOurs) {
            return null;
        }
    }
}
