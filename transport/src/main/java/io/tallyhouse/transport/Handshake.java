package io.tallyhouse.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.transport.wire.Challenge;
import io.tallyhouse.transport.wire.Greeting;
import io.tallyhouse.transport.wire.SignedGreeting;
import java.io.IOException;
import java.net.ProtocolException;
import java.security.MessageDigest;
import java.security.SecureRandom;

/**
 * One connection's mutual proof of the cluster secret: challenge, signed greeting, welcome. The dialler proves itself
 * first, so a stranger who connects gets nothing to guess the secret against.
 */
final class Handshake {
    static final int PROTOCOL_VERSION = 2;
    static final int MAX_MESSAGE_BYTES = 1024;

    private static final int NONCE_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final String self;
    private final long run;
    private final HashFunction hmac;
    private ByteString challenge = ByteString.EMPTY;
    private ByteString greeting = ByteString.EMPTY;

    private long peerRun;

    Handshake(String self, long run, ClusterSecret secret) {
        this.run = run;
        this.self = self;
        this.hmac = Hashing.hmacSha256(secret.keyFor("node handshake"));
    }

    long peerRun() {
        return peerRun;
    }

    ByteString challenge() {
        challenge = Challenge.newBuilder()
                .setProtocolVersion(PROTOCOL_VERSION)
                .setNonce(nonce())
                .setRun(run)
                .build()
                .toByteString();
        return challenge;
    }

    ByteString greet(ByteString received, String peer, Service service) throws IOException {
        Challenge parsed = Challenge.parseFrom(received);
        checkVersion(parsed.getProtocolVersion());
        peerRun = parsed.getRun();
        challenge = received;
        greeting = Greeting.newBuilder()
                .setProtocolVersion(PROTOCOL_VERSION)
                .setFromNode(self)
                .setToNode(peer)
                .setService(service.wireId())
                .setRun(run)
                .setNonce(nonce())
                .build()
                .toByteString();
        return SignedGreeting.newBuilder()
                .setGreeting(greeting)
                .setProof(proof("dialler"))
                .build()
                .toByteString();
    }

    Greeting checkGreeting(ByteString received) throws IOException {
        SignedGreeting signed = SignedGreeting.parseFrom(received);
        greeting = signed.getGreeting();
        checkProof("dialler", signed.getProof());
        Greeting parsed = Greeting.parseFrom(greeting);
        checkVersion(parsed.getProtocolVersion());
        if (!parsed.getToNode().equals(self)) {
            throw new ProtocolException("this address belongs to %s, not %s".formatted(self, parsed.getToNode()));
        }
        peerRun = parsed.getRun();
        return parsed;
    }

    ByteString welcome() {
        return proof("acceptor");
    }

    void checkWelcome(ByteString received) throws ProtocolException {
        checkProof("acceptor", received);
    }

    private void checkProof(String side, ByteString received) throws ProtocolException {
        if (!MessageDigest.isEqual(proof(side).toByteArray(), received.toByteArray())) {
            throw new ProtocolException("the two nodes' cluster secrets differ");
        }
    }

    private ByteString proof(String side) {
        return ByteString.copyFrom(hmac.newHasher()
                .putString(side, UTF_8)
                .putInt(challenge.size())
                .putBytes(challenge.toByteArray())
                .putBytes(greeting.toByteArray())
                .hash()
                .asBytes());
    }

    private static void checkVersion(int version) throws ProtocolException {
        if (version != PROTOCOL_VERSION) {
            throw new ProtocolException("protocol version %d cannot talk to %d".formatted(PROTOCOL_VERSION, version));
        }
    }

    private static ByteString nonce() {
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        return ByteString.copyFrom(nonce);
    }
}
