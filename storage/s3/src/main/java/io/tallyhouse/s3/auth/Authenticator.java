package io.tallyhouse.s3.auth;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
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
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Checks a request's Signature Version 4 and session token. The body is checked later, as {@code Payload} reads it. */
public final class Authenticator {
    public static final String CONTENT_SHA256 = "x-amz-content-sha256";

    private static final Duration MAX_SKEW = Duration.ofMinutes(15);
    private static final DateTimeFormatter TIMESTAMP =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final int DATE_LENGTH = 8;
    private static final int CACHE_BYTES = 32 << 20;
    /** Only what we issued is cached, and so no entry is larger. */
    private static final int CACHE_ENTRY_BYTES = 640;

    private final SignedCredentials credentials;
    private final Permits permits;
    private final InstantSource clock;
    private final Cache<SessionName, Session> sessions = Caffeine.newBuilder()
            .maximumSize(CACHE_BYTES / CACHE_ENTRY_BYTES)
            .executor(Runnable::run)
            .build();

    /** Requests of the same second bear the same one. */
    private volatile Timestamp latest = new Timestamp(TIMESTAMP.format(Instant.EPOCH), Instant.EPOCH);

    private record Timestamp(String text, Instant instant) {}

    private record SessionName(String accessKeyId, String token, String scope) {}

    private record Session(Grant grant, Permit permit, SigningKey key) {}

    public record Caller(Grant grant, Permit permit, SignatureChain signatures) {}

    public Authenticator(SignedCredentials credentials, Permits permits, InstantSource clock) {
        this.permits = permits;
        this.credentials = credentials;
        this.clock = clock;
    }

    public Caller authenticate(HttpRequest request, RequestTarget target) {
        HttpHeaders headers = request.headers();
        Authorization authorization = Authorization.parse(required(headers, "authorization"));
        String timestamp = required(headers, "x-amz-date");
        Instant now = clock.instant();
        checkTime(timestamp, authorization, now);
        Session session = sessions.get(
                new SessionName(
                        authorization.accessKeyId(), required(headers, "x-amz-security-token"), authorization.scope()),
                this::open);
        String canonicalRequest = String.join(
                "\n",
                request.method().name(),
                target.canonical(),
                canonicalHeaders(headers, authorization.signedHeaders()),
                authorization.signedHeaders(),
                required(headers, CONTENT_SHA256));
        session.key().verify("", timestamp, SigningKey.sha256Hex(canonicalRequest), authorization.signature());
        if (!now.isBefore(session.grant().expiresAt())) {
            throw S3Error.EXPIRED_TOKEN.because(
                    "the credentials expired at " + session.grant().expiresAt());
        }
        session.permit().screen();
        return new Caller(
                session.grant(),
                session.permit(),
                new SignatureChain(session.key(), timestamp, authorization.signature()));
    }

    private Session open(SessionName name) {
        SignedCredentials.Verified verified = credentials.verify(name.accessKeyId(), name.token());
        return new Session(
                verified.grant(), permits.of(verified.holder()), new SigningKey(verified.secret(), name.scope()));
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

    private static String canonicalHeaders(HttpHeaders headers, String signedHeaders) {
        // As a set, so that naming one large header many times cannot multiply the work.
        Set<String> signed = new TreeSet<>(Splitter.on(';').splitToList(signedHeaders.toLowerCase(Locale.ROOT)));
        for (Map.Entry<String, String> header : headers) {
            String name = header.getKey().toLowerCase(Locale.ROOT);
            if ((name.equals("host") || name.startsWith("x-amz-")) && !signed.contains(name)) {
                throw S3Error.ACCESS_DENIED.because("the header " + name + " must be signed");
            }
        }
        StringBuilder lines = new StringBuilder();
        for (String name : signed) {
            String values = String.join(",", headers.getAll(name));
            lines.append(name)
                    .append(':')
                    .append(CharMatcher.is(' ').trimAndCollapseFrom(values, ' '))
                    .append('\n');
        }
        return lines.toString();
    }

    private static String required(HttpHeaders headers, String name) {
        String value = headers.get(name);
        if (value == null) {
            throw S3Error.ACCESS_DENIED.because("the request has no " + name + " header");
        }
        return value;
    }
}
