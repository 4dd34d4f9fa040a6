package io.tallyhouse.s3.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.tallyhouse.s3.S3Error;
import io.tallyhouse.s3.digest.Digests;
import java.security.InvalidKeyException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A Signature Version 4 key, derived from a secret for one day and region. */
final class SigningKey {
    private static final String ALGORITHM = "HmacSHA256";
    /** Finding the algorithm's provider costs more than a signature does, so each is made with a copy of this. */
    private static final Mac PROTOTYPE = prototype();

    private final String scope;
    private final byte[] key;

    /** @param scope {@code date/region/s3/aws4_request} */
    SigningKey(String secret, String scope) {
        byte[] derived = ("AWS4" + secret).getBytes(UTF_8);
        for (String step : Splitter.on('/').split(scope)) {
            derived = hmac(derived, step);
        }
        this.scope = scope;
        this.key = derived;
    }

    /** @param kind empty for a request, or the suffix that marks a chunk's or a trailer's signature */
    void verify(String kind, String timestamp, String subject, String signature) {
        String signed = "AWS4-HMAC-SHA256" + kind + "\n" + timestamp + "\n" + scope + "\n" + subject;
        if (!same(HexFormat.of().formatHex(hmac(key, signed)), signature)) {
            throw S3Error.SIGNATURE_DOES_NOT_MATCH.because("the signature does not match what was sent");
        }
    }

    /** @param text one character a byte, as headers are read */
    static String sha256Hex(String text) {
        return HexFormat.of().formatHex(Digests.SHA256.start().digest(text.getBytes(ISO_8859_1)));
    }

    /** Takes the same time wherever the two differ. */
    static boolean same(String expected, String given) {
        return MessageDigest.isEqual(expected.getBytes(UTF_8), given.getBytes(UTF_8));
    }

    private static byte[] hmac(byte[] key, String text) {
        try {
            Mac mac = (Mac) PROTOTYPE.clone();
            mac.init(new SecretKeySpec(key, ALGORITHM));
            return mac.doFinal(text.getBytes(UTF_8));
        } catch (CloneNotSupportedException | InvalidKeyException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    private static Mac prototype() {
        try {
            return Mac.getInstance(ALGORITHM);
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
