package io.tallyhouse.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.nimbusds.jwt.JWTClaimsSet;
import java.text.ParseException;
import java.util.Optional;
import java.util.regex.Pattern;

/** A person's name owns their queries and pins, so no subject may pass for an address, nor for another subject. */
final class PersonNames {
    private static final int MAX_CHARS = 190;
    private static final String MARK = "sub:";
    private static final Pattern SUBJECT = Pattern.compile("\\P{Cc}+");
    private static final Pattern ADDRESS = Pattern.compile("[^\\p{Cc}:@]+@[^\\p{Cc}:@]+");

    private PersonNames() {}

    /** Empty if the token has no usable subject. */
    static Optional<String> of(JWTClaimsSet claims) throws ParseException {
        String subject = claims.getSubject();
        if (subject == null || !SUBJECT.matcher(subject).matches()) {
            return Optional.empty();
        }
        // Anyone may be able to give their account an address that they do not own.
        String email = Boolean.TRUE.equals(claims.getClaim("email_verified")) ? claims.getStringClaim("email") : null;
        String name = email != null && ADDRESS.matcher(email).matches() ? email : unmistakable(subject);
        return Optional.of(
                name.codePointCount(0, name.length()) <= MAX_CHARS
                        ? name
                        : MARK + Hashing.sha256().hashString(name, UTF_8));
    }

    private static String unmistakable(String subject) {
        return subject.contains("@") || subject.startsWith(MARK) ? MARK + subject : subject;
    }
}
