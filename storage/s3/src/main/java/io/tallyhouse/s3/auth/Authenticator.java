package io.tallyhouse.s3.auth;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.tallyhouse.model.access.Permit;
import io.tallyhouse.model.access.Permits;
import io.tallyhouse.s3.S3Error;
import io.tallyhouse.s3.http.RequestTarget;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Checks a request's Signature Version 4 and session token. The body is checked later, as {@code Payload} reads it. */
public final class Authenticator {
    public static final String CONTENT_SHA256 = "x-amz-content-sha256";

    private static final String SECURITY_TOKEN = "x-amz-security-token";
    private static final Duration MAX_SKEW = Duration.ofMinutes(15);
    private static final DateTimeFormatter TIMESTAMP =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final int DATE_LENGTH = 8;
    private static final int CACHE_BYTES = 64 << 20;
    private static final int CACHE_ENTRY_BYTES = 400;
    private static final int NAME_BYTES = 48;

    private final SignedCredentials credentials;
    private final Permits permits;
    private final InstantSource clock;
    private final Cache<SessionName, Session> sessions = Caffeine.newBuilder()
            .maximumWeight(CACHE_BYTES)
            .weigher(Authenticator::estimatedBytes)
            .executor(Runnable::run)
            .build();

    /** Requests of the same second bear the same one. */
    private volatile Timestamp latest = new Timestamp(TIMESTAMP.format(Instant.EPOCH), Instant.EPOCH);

    private record Timestamp(String text, Instant instant) {}

    /** @param authorization the header, up to its signature */
    private record SessionName(String authorization, String token) {}

    private record Session(Authorization authorization, Grant grant, Permit permit, SigningKey key) {}

    public record Caller(Grant grant, Permit permit, SignatureChain signatures) {}

    public Authenticator(SignedCredentials credentials, Permits permits, InstantSource clock) {
        this.permits = permits;
        this.credentials = credentials;
        this.clock = clock;
    }

    public Caller authenticate(HttpRequest request, RequestTarget target) {
        HttpHeaders headers = request.headers();
        String header = required(headers, "authorization");
        int signatureStart = Authorization.startOfSignature(header);
        SessionName name = new SessionName(header.substring(0, signatureStart), headers.get(SECURITY_TOKEN, ""));
        Session session = sessions.getIfPresent(name);
        Authorization authorization = session == null ? Authorization.parse(header) : session.authorization();
        String timestamp = required(headers, "x-amz-date");
        Instant now = clock.instant();
        checkTime(timestamp, authorization, now);
        if (session == null) {
            session = open(authorization, required(headers, SECURITY_TOKEN));
            sessions.put(name, session);
        }
        String signature = header.substring(signatureStart);
        session.key().verify("", timestamp, SigningKey.sha256Hex(canonical(request, target, authorization)), signature);
        if (!now.isBefore(session.grant().expiresAt())) {
            throw S3Error.EXPIRED_TOKEN.because(
                    "the credentials expired at " + session.grant().expiresAt());
        }
        session.permit().screen();
        return new Caller(session.grant(), session.permit(), new SignatureChain(session.key(), timestamp, signature));
    }

    private Session open(Authorization authorization, String token) {
        SignedCredentials.Verified verified = credentials.verify(authorization.accessKeyId(), token);
        return new Session(
                authorization,
                verified.grant(),
                permits.of(verified.holder()),
                new SigningKey(verified.secret(), authorization.scope()));
    }

    private static int estimatedBytes(SessionName name, Session session) {
        return CACHE_ENTRY_BYTES
                + 3 * name.authorization().length()
                + NAME_BYTES * session.authorization().signedNames().size();
    }

    private Instant parse(String timestamp) {
        Timestamp known = latest;
        if (!known.text().equals(timestamp)) {
            try {
                known = new Timestamp(timestamp, TIMESTAMP.parse(timestamp, Instant::from));
            } catch (DateTimeParseException malformed) {
                throw S3Error.AUTHORIZATION_HEADER_MALFORMED.because("x-amz-date is not of the form 20270131T235959Z");
            }
            latest = known;
        }
        return known.instant();
    }

    private void checkTime(String timestamp, Authorization authorization, Instant now) {
        Instant signedAt = parse(timestamp);
        if (!timestamp.regionMatches(0, authorization.scope(), 0, DATE_LENGTH)) {
            throw S3Error.AUTHORIZATION_HEADER_MALFORMED.because("the credential's date is not that of x-amz-date");
        }
        if (Duration.between(signedAt, now).abs().compareTo(MAX_SKEW) > 0) {
            throw S3Error.REQUEST_TIME_TOO_SKEWED.because("x-amz-date is over 15 minutes from the node's time, " + now);
        }
    }

    private static String canonical(HttpRequest request, RequestTarget target, Authorization authorization) {
        Map<String, String> signed = new HashMap<>();
        for (Map.Entry<String, String> header : request.headers()) {
            String name = Ascii.toLowerCase(header.getKey());
            if (authorization.signedNames().contains(name)) {
                signed.merge(name, header.getValue(), (first, next) -> first + "," + next);
            } else if (name.equals("host") || name.startsWith("x-amz-")) {
                throw S3Error.ACCESS_DENIED.because("the header " + name + " must be signed");
            }
        }
        StringBuilder text = new StringBuilder(1024)
                .append(request.method().name())
                .append('\n')
                .append(target.canonical())
                .append('\n');
        for (String name : authorization.signedNames()) {
            String values = signed.getOrDefault(name, "");
            text.append(name)
                    .append(':')
                    .append(values.contains(" ") ? CharMatcher.is(' ').trimAndCollapseFrom(values, ' ') : values)
                    .append('\n');
        }
        return text.append('\n')
                .append(authorization.signedHeaders())
                .append('\n')
                .append(required(request.headers(), CONTENT_SHA256))
                .toString();
    }

    private static String required(HttpHeaders headers, String name) {
        String value = headers.get(name);
        if (value == null) {
            throw S3Error.ACCESS_DENIED.because("the request has no " + name + " header");
        }
        return value;
    }
}
