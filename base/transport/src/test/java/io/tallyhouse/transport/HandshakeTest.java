package io.tallyhouse.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.transport.wire.Challenge;
import io.tallyhouse.transport.wire.SignedGreeting;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class HandshakeTest {
    private static final ClusterSecret SECRET = new ClusterSecret("s".repeat(32));

    private final Handshake dialler = new Handshake(new Side.Credentials("a", 1, SECRET));
    private final Handshake acceptor = new Handshake(new Side.Credentials("b", 1, SECRET));

    @Test
    void aRecordedGreetingIsUselessOnAnotherConnection() throws IOException {
        ByteString greeting = dialler.greet(acceptor.challenge(), "b", Service.RAFT);
        assertThat(acceptor.checkGreeting(greeting).getFromNode()).isEqualTo("a");

        Handshake later = new Handshake(new Side.Credentials("b", 1, SECRET));
        later.challenge();
        assertThatThrownBy(() -> later.checkGreeting(greeting)).hasMessageContaining("secrets differ");
    }

    @Test
    void theDiallersOwnProofIsNoWelcome() throws IOException {
        ByteString greeting = dialler.greet(acceptor.challenge(), "b", Service.RAFT);
        assertThatThrownBy(() ->
                        dialler.checkWelcome(SignedGreeting.parseFrom(greeting).getProof()))
                .hasMessageContaining("secrets differ");
    }

    @Test
    void aPeerThatNamesNoLevelIsHeardOnlyUntilThisNodeRequiresTheNewOne() throws IOException {
        Side.Credentials own = new Side.Credentials("a", 1, SECRET);
        Handshake withOld = new Handshake(own);
        Handshake withNew = new Handshake(own);
        Challenge challenge = Challenge.parseFrom(acceptor.challenge());
        withOld.greet(challenge.toBuilder().clearHighestLevel().build().toByteString(), "b", Service.RAFT);
        withNew.greet(challenge.toByteString(), "b", Service.RAFT);
        withOld.checkLevel("b");

        own.requiredLevel = Level.SIX;

        withNew.checkLevel("b");
        assertThatThrownBy(() -> withOld.checkLevel("b")).hasMessageContaining("start b on release 0.6.0");
    }

    @Test
    void anUnknownVersionIsRefused() {
        ByteString future = Challenge.newBuilder()
                .setProtocolVersion(Handshake.PROTOCOL_VERSION + 1)
                .build()
                .toByteString();
        assertThatThrownBy(() -> dialler.greet(future, "b", Service.RAFT)).hasMessageContaining("version");
    }
}
