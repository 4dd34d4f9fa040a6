package io.tallyhouse.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tallyhouse.model.ClusterSecret;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Makes tenants' secrets. */
public final class ClientSecrets {
    private static final int RANDOM_BYTES = 32;

    private final byte[] key;
    private final RandomGenerator random;

    public ClientSecrets(ClusterSecret secret, RandomGenerator random) {
        this.key = secret.keyFor("client secrets");
        this.random = random;
    }

    /** Every attempt with one request key gets the same secret, so neither it nor the key need be stored. */
    public String make(String purpose, Optional<String> requestKey) {
        return fromSeed(purpose, requestKey.map(text -> text.getBytes(UTF_8)).orElseGet(this::randomBytes));
    }

    public String fromSeed(String purpose, byte[] seed) {
        return Hashing.hmacSha256(key)
                .newHasher()
                .putString(purpose + '\0', UTF_8)
                .putBytes(seed)
                .hash()
                .toString();
    }

    private byte[] randomBytes() {
        byte[] bytes = new byte[RANDOM_BYTES];
        random.nextBytes(bytes);
        return bytes;
    }
}
