package io.tallyhouse.model.store;

import java.time.Instant;

/** S3 credentials that reach one table's location. */
public record StorageCredentials(String accessKeyId, String secretAccessKey, String sessionToken, Instant expiresAt) {
    /** The store has no regions, but clients insist on one. */
    public static final String REGION = "us-east-1";

    @Override
    public String toString() {
        return "StorageCredentials[" + accessKeyId + "]";
    }
}
