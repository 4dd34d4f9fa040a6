package io.tallyhouse.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.HexFormat;

/** The secret that every node of a cluster is configured with. Each use derives a key of its own from it. */
public final class ClusterSecret {
    private static final int MIN_LENGTH = 32;

    private final byte[] secret;

    public ClusterSecret(String text) {
        if (text.length() < MIN_LENGTH) {
            throw new IllegalArgumentException("the cluster secret needs at least " + MIN_LENGTH + " characters");
        }
        this.secret = text.getBytes(UTF_8);
    }

    /** A secret of its own for one cluster, so that what it signs is worthless in another that has the same text. */
    public ClusterSecret within(String cluster) {
        return new ClusterSecret(HexFormat.of().formatHex(keyFor("cluster " + cluster)));
    }

    /** A 256-bit key that reveals nothing about the keys of other purposes. */
    public byte[] keyFor(String purpose) {
        return Hashing.hmacSha256(secret).hashString(purpose, UTF_8).asBytes();
    }
}
