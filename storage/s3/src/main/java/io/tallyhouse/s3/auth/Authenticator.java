package io.tallyhouse.s3.auth;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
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
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Checks a request's Signature Version 4 and session token. The body is checked later, as {@code Payload} reads it. */
public final class Authenticator {
    public static final AsciiString CONTENT_SHA256 = AsciiString.cached("x-amz-content-sha256");

    private static final AsciiString SECURITY_TOKEN = AsciiString.cached("x-amz-security-token");
    private static final AsciiString DATE = AsciiString.cached("x-amz-date");
    private static final Duration MAX_SKEW = Duration.ofMinutes(15);
    private static final DateTimeFormatter TIMESTAMP =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final int DATE_LENGTH = 8;
    private static final int CACHE_BYTES = 64 << 20;
    private static final int CACHE_ENTRY_BYTES = 400;
    private static final int NAME_BYTES = 80;
    private static final int RECENT_TIMESTAMPS = 256;
    private static final int USUAL_CANONICAL_CHARS = 512;

    private final SignedCredentials credentials;
    private final Permits permits;
    private final InstantSource clock;
    private final Cache<SessionName, Session> sessions = Caffeine.newBuilder()
            .maximumWeight(CACHE_BYTES)
            .weigher(Authenticator::estimatedBytes)
            .executor(Runnable::run)
            .build();

    /** By their texts' hashes. Requests of the same second bear the same one, but clients' clocks differ. */
    private final AtomicReferenceArray<@Nullable Timestamp> recent = new AtomicReferenceArray<>(RECENT_TIMESTAMPS);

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
        String header = required(headers, HttpHeaderNames.AUTHORIZATION);
        int signatureStart = Authorization.startOfSignature(header);
        SessionName name = new SessionName(header.substring(0, signatureStart), headers.get(SECURITY_TOKEN, ""));
        Session session = sessions.getIfPresent(name);
        Authorization authorization = session == null ? Authorization.parse(header) : session.authorization();
        String timestamp = required(headers, DATE);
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
        int slot = Math.floorMod(timestamp.hashCode(), RECENT_TIMESTAMPS);
        Timestamp known = recent.get(slot);
        if (known == null || !known.text().equals(timestamp)) {
            try {
                known = new Timestamp(timestamp, TIMESTAMP.parse(timestamp, Instant::from));
            } catch (DateTimeParseException malformed) {
                throw S3Error.AUTHORIZATION_HEADER_MALFORMED.because("x-amz-date is not of the form 20270131T235959Z");
            }
            recent.set(slot, known);
        }
        return known.instant();
    }

    private void checkTime(String timestamp, Authorization authorization, Instant now) {
        Instant signedAt = parse(timestamp);
        if (!timestamp.regionMatches(0, authorization.scope(), 0, DATE_LENGTH)) {
            throw S3Error.AUTHORIZATION_HEADER_MALFORMED.because("the credential's date is not that of x-amz-date");
        }
        if (signedAt.isAfter(now.plus(MAX_SKEW)) || signedAt.isBefore(now.minus(MAX_SKEW))) {
            throw S3Error.REQUEST_TIME_TOO_SKEWED.because("x-amz-date is over 15 minutes from the node's time, " + now);
        }
    }

    private static String canonical(HttpRequest request, RequestTarget target, Authorization authorization) {
        @Nullable String[] signed = new String[authorization.signedNames().size()];
        for (var headers = request.headers().iteratorCharSequence(); headers.hasNext(); ) {
            Map.Entry<CharSequence, CharSequence> header = headers.next();
            String name = Ascii.toLowerCase(header.getKey().toString());
            Integer position = authorization.signedNames().get(name);
            if (position != null) {
                String value = header.getValue().toString();
                signed[position] = signed[position] == null ? value : signed[position] + "," + value;
            } else if (name.equals("host") || name.startsWith("x-amz-")) {
                throw S3Error.ACCESS_DENIED.because("the header " + name + " must be signed");
            }
        }
        StringBuilder text = new StringBuilder(USUAL_CANONICAL_CHARS)
                .append(request.method().name())
                .append('\n');
        target.appendCanonical(text);
        text.append('\n');
        int position = 0;
        for (String name : authorization.signedNames().keySet()) {
            String values = Strings.nullToEmpty(signed[position++]);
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

    private static String required(HttpHeaders headers, AsciiString name) {
        String value = headers.get(name);
        if (value == null) {
            throw S3Error.ACCESS_DENIED.because("the request has no " + name + " header");
        }
        return value;
    }
}
