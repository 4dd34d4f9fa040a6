package io.tallyhouse.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.tallyhouse.model.upgrade.Level;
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
    /** Of the handshake and the frames alone. What the frames hold goes by the {@link Level}. */
    static final int PROTOCOL_VERSION = 5;

    static final int MAX_MESSAGE_BYTES = 1024;

    private static final int NONCE_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    record Signers(FrameSigner own, FrameSigner peer) {}

    private final Side.Credentials own;
    private final HashFunction hmac;
    private ByteString challenge = ByteString.EMPTY;
    private ByteString greeting = ByteString.EMPTY;

    private long peerRun;
    private int peerLevel;
    private String peerCluster = "";

    Handshake(Side.Credentials own) {
        this.own = own;
        this.hmac = Hashing.hmacSha256(own.secret.keyFor("node handshake"));
    }

    long peerRun() {
        return peerRun;
    }

    ByteString challenge() {
        challenge = Challenge.newBuilder()
                .setProtocolVersion(PROTOCOL_VERSION)
                .setHighestLevel(Level.NEWEST.number())
                .setNonce(nonce())
                .setRun(own.run)
                .setCluster(own.cluster)
                .build()
                .toByteString();
        return challenge;
    }

    ByteString greet(ByteString received, String peer, Service service) throws IOException {
        Challenge parsed = Challenge.parseFrom(received);
        checkVersion(parsed.getProtocolVersion());
        peerLevel = parsed.getHighestLevel();
        peerRun = parsed.getRun();
        peerCluster = parsed.getCluster();
        challenge = received;
        AddressBook addresses = own.addresses;
        greeting = Greeting.newBuilder()
                .setProtocolVersion(PROTOCOL_VERSION)
                .setHighestLevel(Level.NEWEST.number())
                .setFromNode(own.node)
                .setFromAddress(addresses.dialled().getOrDefault(own.node, ""))
                .setMayBeACopy(addresses.mayLeadToOriginal(own.node, peer))
                .setToUnconfirmedAddress(addresses.unconfirmed().contains(peer))
                .setCluster(own.cluster)
                .setToNode(peer)
                .setService(service.wireId())
                .setRun(own.run)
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
        if (!parsed.getToNode().equals(own.node)) {
            throw new ProtocolException("this address belongs to %s, not %s".formatted(own.node, parsed.getToNode()));
        }
        if (parsed.getMayBeACopy()
                && own.addresses.contradicts(
                        parsed.getFromNode(), parsed.getFromAddress(), parsed.getToUnconfirmedAddress())) {
            throw new ProtocolException(
                    "%s has no member %s at that address, and takes it for a copy; if it is none, name %1$s in its configuration"
                            .formatted(own.node, parsed.getFromNode()));
        }
        peerLevel = parsed.getHighestLevel();
        peerRun = parsed.getRun();
        peerCluster = parsed.getCluster();
        checkLevel(parsed.getFromNode());
        return parsed;
    }

    ByteString welcome() {
        return proof("acceptor");
    }

    void checkWelcome(ByteString received) throws ProtocolException {
        checkProof("acceptor", received);
    }

    /** The keys depend on both nonces, and unlike the proofs they are never sent. */
    Signers signers(Channel channel, boolean isDialler) {
        if (channel.pipeline().get(SslHandler.class) != null) {
            return new Signers(FrameSigner.UNDER_TLS, FrameSigner.UNDER_TLS);
        }
        FrameSigner dialler = new HmacSigner(proof("frames of the dialler"));
        FrameSigner acceptor = new HmacSigner(proof("frames of the acceptor"));
        return isDialler ? new Signers(dialler, acceptor) : new Signers(acceptor, dialler);
    }

    /** The peer has learnt its cluster since the connection was made. */
    void hearCluster(ByteString announced) {
        peerCluster = announced.toStringUtf8();
    }

    /** A node that knows no cluster yet may speak to any, and so get its first map. */
    boolean spansTwoClusters() {
        String cluster = own.cluster;
        return !cluster.equals(peerCluster) && !cluster.isEmpty() && !peerCluster.isEmpty();
    }

    /** Also true of two nodes of an earlier release's cluster that has no id yet. */
    boolean namesSameCluster() {
        return own.cluster.equals(peerCluster);
    }

    void checkCluster() throws ProtocolException {
        if (spansTwoClusters()) {
            throw new ProtocolException("its data directory belongs to cluster %s, and this node's to cluster %s"
                    .formatted(peerCluster, own.cluster));
        }
    }

    /** It can turn false while the connection is open. */
    boolean peerCanFollow() {
        return Math.max(peerLevel, Level.OLDEST.number()) >= own.requiredLevel.number();
    }

    void checkLevel(String peer) throws ProtocolException {
        if (!peerCanFollow()) {
            Level required = own.requiredLevel;
            throw new ProtocolException(
                    "%s has been upgraded to level %d, which the release of %s cannot follow; start %3$s on release %s"
                            .formatted(own.node, required.number(), peer, required.release()));
        }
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
