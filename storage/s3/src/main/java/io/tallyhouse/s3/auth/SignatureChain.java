package io.tallyhouse.s3.auth;

/** Verifies the signatures in a chunked body. Each covers the one before, starting from the request's own. */
public final class SignatureChain {
    private static final String NO_HEADERS = SigningKey.sha256Hex("");

    private final SigningKey key;
    private final String timestamp;
    private String previous;

    SignatureChain(SigningKey key, String timestamp, String requestSignature) {
        this.key = key;
        this.timestamp = timestamp;
        this.previous = requestSignature;
    }

    public void verifyChunk(String sha256Hex, String signature) {
        key.verify("-PAYLOAD", timestamp, previous + "\n" + NO_HEADERS + "\n" + sha256Hex, signature);
        previous = signature;
    }

    public void verifyTrailer(String lines, String signature) {
        key.verify("-TRAILER", timestamp, previous + "\n" + SigningKey.sha256Hex(lines), signature);
    }
}
