package io.tallyhouse.gateway.auth;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.net.InetAddresses;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.BadJWSException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jose.util.ResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.tallyhouse.catalog.client.tenants.Trusts;
import io.tallyhouse.catalog.protocol.home.ProviderTrust;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.text.ParseException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the tokens of OpenID Connect providers. A node fetches keys only from those that the operator has listed. */
public final class Providers {
    public record Verified(Trusts.Person person, Instant until) {}

    private static final Logger LOG = LoggerFactory.getLogger(Providers.class);
    private static final int TIMEOUT_MS = 5_000;
    private static final int MAX_REPLY_BYTES = 256 << 10;

    private static final Pattern JWT = Pattern.compile("[\\w-]+\\.[\\w-]+\\.[\\w-]*");

    /** None that rests on a shared secret, for which a public key could be passed off. */
    private static final Set<JWSAlgorithm> ALGORITHMS =
            Set.copyOf(Sets.union(JWSAlgorithm.Family.RSA, JWSAlgorithm.Family.EC));

    private final Set<String> listed;
    private final InstantSource clock;
    private final ResourceRetriever web = new DefaultResourceRetriever(TIMEOUT_MS, TIMEOUT_MS, MAX_REPLY_BYTES);

    private final Map<String, ProviderKeys> keys;

    public Providers(Set<String> listed, InstantSource clock) {
        this.listed = listed;
        this.clock = clock;
        this.keys = Maps.toMap(listed, issuer -> new ProviderKeys(() -> fetchKeys(issuer), System::nanoTime));
    }

    /** No secret of ours has a dot. */
    public static boolean isToken(String secret) {
        return JWT.matcher(secret).matches();
    }

    public static boolean isProtected(URI url) {
        String host = String.valueOf(url.getHost());
        boolean isLoopback = host.equals("localhost")
                || (InetAddresses.isUriInetAddress(host)
                        && InetAddresses.forUriString(host).isLoopbackAddress());
        return url.getHost() != null
                && ("https".equals(url.getScheme()) || ("http".equals(url.getScheme()) && isLoopback));
    }

    public void requireListed(String issuer) {
        if (!listed.contains(issuer)) {
            throw Failure.INVALID.because(
                    "the operator has not listed the issuer %s in the setting oidc.issuers".formatted(issuer));
        }
    }

    /** Empty unless the trust's provider has signed the token for the trust's audience, and it has not expired. It may block. */
    public Optional<Verified> verify(ProviderTrust trust, String token) {
        if (!listed.contains(trust.getIssuer())) {
            return Optional.empty();
        }
        DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
        processor.setJWSTypeVerifier(new DefaultJOSEObjectTypeVerifier<>(
                JOSEObjectType.JWT,
                new JOSEObjectType("application/jwt"),
                new JOSEObjectType("at+jwt"),
                new JOSEObjectType("application/at+jwt"),
                null));
        ProviderKeys source = requireNonNull(keys.get(trust.getIssuer()));
        processor.setJWSKeySelector(new JWSVerificationKeySelector<>(ALGORITHMS, source));
        processor.setJWTClaimsSetVerifier(new DefaultJWTClaimsVerifier<>(
                trust.getAudience(),
                new JWTClaimsSet.Builder().issuer(trust.getIssuer()).build(),
                Set.of("sub", "exp")));
        try {
            JWTClaimsSet claims = process(processor, source, token);
            // The library counts a claim whose value is null as present.
            if (claims.getExpirationTime() == null) {
                return Optional.empty();
            }
            Instant until = claims.getExpirationTime().toInstant();
            List<String> groups = Objects.requireNonNullElse(claims.getStringListClaim("groups"), List.of());
            return PersonNames.of(claims)
                    .filter(_ -> until.isAfter(clock.instant()))
                    .map(name -> new Verified(new Trusts.Person(name, new HashSet<>(groups)), until));
        } catch (KeySourceException unreachable) {
            throw unavailable(trust.getIssuer());
        } catch (ParseException | BadJOSEException | JOSEException invalid) {
            return Optional.empty();
        }
    }

    /** A token that names no key shows that its key is new only by its signature. */
    private static JWTClaimsSet process(DefaultJWTProcessor<SecurityContext> processor, ProviderKeys keys, String token)
            throws ParseException, BadJOSEException, JOSEException {
        try {
            return processor.process(token, null);
        } catch (BadJWSException badSignature) {
            if (SignedJWT.parse(token).getHeader().getKeyID() != null) {
                throw badSignature;
            }
            var _ = keys.fresh();
            return processor.process(token, null);
        }
    }

    /** The configuration is read each time, since the keys may have moved. */
    private Optional<JWKSet> fetchKeys(String issuer) {
        try {
            URI document = new URI(issuer.replaceFirst("/$", "") + "/.well-known/openid-configuration");
            Map<String, Object> found =
                    JSONObjectUtils.parse(web.retrieveResource(document.toURL()).getContent());
            URI keySet = JSONObjectUtils.getURI(found, "jwks_uri");
            if (!issuer.equals(found.get("issuer")) || keySet == null || !isProtected(keySet)) {
                throw new IOException("it names another issuer, or no protected jwks_uri");
            }
            return Optional.of(JWKSet.parse(web.retrieveResource(keySet.toURL()).getContent()));
        } catch (IOException | ParseException | URISyntaxException | IllegalArgumentException unusable) {
            LOG.warn("Cannot fetch the keys of the issuer {}: {}", issuer, unusable.getMessage());
            return Optional.empty();
        }
    }

    private static RequestException unavailable(String issuer) {
        return Failure.UNAVAILABLE.because("this node cannot fetch the keys of %s for now".formatted(issuer));
    }
}
