package io.tallyhouse.query.flight;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.Failure;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The JDBC driver never refreshes the bearer token of its handshake, so an access token would end its connection after
 * an hour. These hold what the caller signed in with, sealed so that only the cluster's nodes can read it.
 */
public final class SignInTokens {
    private static final String PREFIX = "sealed1.";
    /** A provider's token is in base 64 three times over by now. Packed, the longest fits gRPC's 8 KiB of headers. */
    private static final String PACKED_PREFIX = "sealed2.";

    /** Shorter sign-ins fit as they are, in the form that nodes of earlier releases can open. */
    private static final int MAX_UNPACKED_CHARS = 5_000;

    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;

    private final SecureRandom random = new SecureRandom();
    private final SecretKeySpec key;
    private final Duration life;
    private final InstantSource clock;

    public SignInTokens(ClusterSecret secret, Duration life, InstantSource clock) {
        this.key = new SecretKeySpec(secret.keyFor("Flight sign-ins"), "AES");
        this.life = life;
        this.clock = clock;
    }

    static boolean isOne(String bearer) {
        return bearer.startsWith(PREFIX) || bearer.startsWith(PACKED_PREFIX);
    }

    String seal(String signIn) {
        byte[] nonce = new byte[NONCE_BYTES];
        random.nextBytes(nonce);
        boolean packs =
                signIn.length() > MAX_UNPACKED_CHARS && BaseEncoding.base64().canDecode(signIn);
        byte[] plain = Bytes.concat(
                Longs.toByteArray(clock.millis() + life.toMillis()), packs ? pack(signIn) : signIn.getBytes(UTF_8));
        try {
            byte[] sealed = cipher(Cipher.ENCRYPT_MODE, nonce).doFinal(plain);
            return (packs ? PACKED_PREFIX : PREFIX)
                    + Base64.getUrlEncoder().withoutPadding().encodeToString(Bytes.concat(nonce, sealed));
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException("the JDK cannot encrypt with AES", impossible);
        }
    }

    String open(String token) {
        ByteBuffer plain;
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(token.substring(PREFIX.length()));
            plain = ByteBuffer.wrap(cipher(Cipher.DECRYPT_MODE, Arrays.copyOf(bytes, NONCE_BYTES))
                    .doFinal(bytes, NONCE_BYTES, bytes.length - NONCE_BYTES));
        } catch (GeneralSecurityException | IllegalArgumentException altered) {
            throw Failure.UNAUTHENTICATED.because("the bearer token is not one of this cluster's", altered);
        }
        if (plain.getLong() <= clock.millis()) {
            throw Failure.UNAUTHENTICATED.because("the sign-in has expired; connect again");
        }
        return token.startsWith(PACKED_PREFIX)
                ? unpack(plain)
                : UTF_8.decode(plain).toString();
    }

    private static byte[] pack(String base64) {
        try (InputStream packed = new DeflaterInputStream(
                new ByteArrayInputStream(BaseEncoding.base64().decode(base64)))) {
            return packed.readAllBytes();
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    private static String unpack(ByteBuffer packed) {
        byte[] bytes = new byte[packed.remaining()];
        packed.get(bytes);
        try (InputStream plain = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
            return BaseEncoding.base64().encode(plain.readAllBytes());
        } catch (IOException relabelled) {
            throw Failure.UNAUTHENTICATED.because("the bearer token is not one of this cluster's", relabelled);
        }
    }

    private Cipher cipher(int mode, byte[] nonce) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce));
        return cipher;
    }
}
