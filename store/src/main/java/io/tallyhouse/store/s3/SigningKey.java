package io.tallyhouse.store.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.security.MessageDigest;

/** A Signature Version 4 key, derived from a secret for one day and region. */
final class SigningKey {
    private final String scope;
    private final byte[] key;

    /** @param scope {@code date/region/s3/aws4_request} */
    SigningKey(String secret, String scope) {
        byte[] derived = ("AWS4" + secret).getBytes(UTF_8);
        for (String step : Splitter.on('/').split(scope)) {
            derived = Hashing.hmacSha256(derived).hashString(step, UTF_8).asBytes();
        }
        this.scope = scope;
        this.key = derived;
    }

    /** @param kind empty for a request, or the suffix that marks a chunk's or a trailer's signature */
    void verify(String kind, String timestamp, String subject, String signature) {
        String signed = "AWS4-HMAC-SHA256" + kind + "\n" + timestamp + "\n" + scope + "\n" + subject;
        if (!same(Hashing.hmacSha256(key).hashBytes(signed.getBytes(UTF_8)).toString(), signature)) {
            throw S3Error.SIGNATURE_DOES_NOT_MATCH.because("the signature does not match what was sent");
        }
    }

    /** @param text one character a byte, as headers are read */
    static String sha256Hex(String text) {
        return Hashing.sha256().hashBytes(text.getBytes(ISO_8859_1)).toString();
    }

    /** Takes the same time wherever the two differ. */
    static boolean same(String expected, String given) {
        return MessageDigest.isEqual(expected.getBytes(UTF_8), given.getBytes(UTF_8));
    }
}
